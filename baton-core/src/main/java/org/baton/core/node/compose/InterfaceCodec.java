package org.baton.core.node.compose;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Proxy;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.baton.spi.ContractViolation;
import org.baton.spi.Listener;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.service.BlockHeader;
import org.jspecify.annotations.Nullable;

/**
 * Turns the calls of one interface of a jar's service into {@link Bridge} calls, and back. Copies
 * of the interface with equal {@link #listSignatures} understand each other.
 */
final class InterfaceCodec {
  /** Immutable, and the same class for all modules, so they pass by reference. */
  private static final Set<Type> SHARED_TYPES = Set.of(BlockHeader.class, Roster.class);

  private static final ClassValue<InterfaceCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected InterfaceCodec computeValue(Class<?> type) {
          return new InterfaceCodec(type);
        }
      };

  private record Parameter(UnaryOperator<Object> encoder, UnaryOperator<Object> decoder) {}

  private record Operation(Method method, List<Parameter> parameters, String signature) {}

  private final Class<?> type;
  private final List<Operation> operations;
  private final Map<Method, Integer> indexesByMethod = new HashMap<>();

  private InterfaceCodec(Class<?> type) {
    if (!type.isInterface()) {
      throw new IllegalArgumentException(type.getName() + " is not an interface");
    }
    this.type = type;
    this.operations =
        Arrays.stream(type.getMethods())
            .filter(method -> !Modifier.isStatic(method.getModifiers()))
            .map(InterfaceCodec::createOperation)
            .sorted(Comparator.comparing(Operation::signature))
            .toList();
    for (int index = 0; index < operations.size(); index++) {
      indexesByMethod.put(operations.get(index).method(), index);
    }
    // Generates the proxy's class on the thread that loads the module.
    var _ = createStub((_, _) -> {});
  }

  /** Throws {@link IllegalArgumentException} if no bridge can carry a method of {@code type}. */
  static InterfaceCodec of(Class<?> type) {
    return CODECS.get(type);
  }

  /** Describes each method, with the structure of its parameters. */
  List<String> listSignatures() {
    return operations.stream().map(Operation::signature).toList();
  }

  /** Returns an implementation of the interface that calls {@code bridge}. */
  Object createStub(Bridge bridge) {
    return Proxy.newProxyInstance(
        type.getClassLoader(),
        new Class<?>[] {type},
        (_, method, arguments) -> {
          Integer index = indexesByMethod.get(method);
          if (index == null) {
            return method.invoke(bridge, arguments);
          }
          bridge.call(index, encodeArguments(operations.get(index), arguments));
          return null;
        });
  }

  /** Returns a bridge that calls {@code handler}, which must implement the interface. */
  Bridge createDispatcher(@Nullable Object handler) {
    if (!type.isInstance(handler)) {
      throw new ContractViolation("it registered " + handler + " as a " + type.getName());
    }
    return (methodIndex, encodedArguments) -> {
      Operation operation = operations.get(methodIndex);
      try {
        operation.method().invoke(handler, decodeArguments(operation, encodedArguments));
      } catch (InvocationTargetException e) {
        switch (requireNonNull(e.getCause())) {
          case RuntimeException unchecked -> throw unchecked;
          case Error error -> throw error;
          case Throwable checked -> throw new IllegalStateException(checked);
        }
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot call " + operation.method(), e);
      }
    };
  }

  private static Object[] encodeArguments(Operation operation, Object[] arguments) {
    Object[] encoded = new Object[operation.parameters().size()];
    for (int index = 0; index < encoded.length; index++) {
      if (arguments[index] == null) {
        throw new ContractViolation(
            "argument " + index + " of " + operation.method().getName() + " is null");
      }
      encoded[index] = operation.parameters().get(index).encoder().apply(arguments[index]);
    }
    return encoded;
  }

  private static Object[] decodeArguments(Operation operation, Object[] encoded) {
    Object[] arguments = new Object[encoded.length];
    try {
      Arrays.setAll(
          arguments, index -> operation.parameters().get(index).decoder().apply(encoded[index]));
    } catch (MalformedMessageException e) {
      // The stack would drop the call silently, as it drops a corrupt frame.
      throw new IllegalArgumentException(
          "it rejects an argument of " + operation.method().getName() + ": " + e.getMessage(), e);
    }
    return arguments;
  }

  private static Operation createOperation(Method method) {
    if (method.getReturnType() != void.class) {
      throw new IllegalArgumentException(
          "the method "
              + method.getName()
              + " must be void; answer with a reply or a notification");
    }
    method.setAccessible(true);
    List<Type> types = List.of(method.getGenericParameterTypes());
    return new Operation(
        method,
        types.stream().map(InterfaceCodec::createParameter).toList(),
        types.stream()
            .map(InterfaceCodec::describeType)
            .collect(joining(", ", method.getName() + "(", ")")));
  }

  private static Parameter createParameter(Type type) {
    if (SHARED_TYPES.contains(type)) {
      return new Parameter(value -> value, value -> value);
    }
    if (type instanceof ParameterizedType list
        && list.getRawType().equals(List.class)
        && SHARED_TYPES.contains(list.getActualTypeArguments()[0])) {
      return new Parameter(value -> List.copyOf((List<?>) value), value -> value);
    }
    Codec<Object> codec = Codec.ofComponent(type);
    return new Parameter(codec::encode, bytes -> codec.decode((byte[]) bytes));
  }

  /** Omits packages, so a jar may relocate its copy. */
  private static String describeType(Type type) {
    if (type instanceof ParameterizedType generic) {
      String name = ((Class<?>) generic.getRawType()).getSimpleName();
      return generic.getRawType().equals(Listener.class)
          ? name
          : Arrays.stream(generic.getActualTypeArguments())
              .map(InterfaceCodec::describeType)
              .collect(joining(", ", name + "<", ">"));
    }
    Class<?> plain = (Class<?>) type;
    String name = plain.getSimpleName();
    if (plain.isRecord()) {
      return Arrays.stream(plain.getRecordComponents())
          .map(it -> describeType(it.getGenericType()) + " " + it.getName())
          .collect(joining(", ", name + "(", ")"));
    }
    if (plain.isEnum()) {
      return name
          + Arrays.stream(plain.getEnumConstants()).map(it -> ((Enum<?>) it).name()).toList();
    }
    if (plain.isSealed()) {
      return name
          + Arrays.stream(plain.getPermittedSubclasses())
              .map(InterfaceCodec::describeType)
              .sorted()
              .toList();
    }
    return name;
  }
}
