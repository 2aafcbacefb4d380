package org.baton.core.stack;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.util.Objects.requireNonNull;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes the stub of a service interface, once per JVM. A call then needs no reflection and no
 * boxing (journal/decisions/wake-up-cost.md). For {@code Clock}, the result is equivalent to:
 *
 * <pre>{@code
 * public void schedule(long deadlineNanos, Listener listener) {
 *   checkArgument(listener, 1, "schedule");
 *   handle.submitCall("schedule", new Invocation() {
 *     void applyTo(Object target) { ((Clock) target).schedule(deadlineNanos, listener); }
 *     Object[] getReferenceArguments() { return new Object[] {listener}; }
 *   });
 * }
 *
 * public long getNanos() {
 *   Clock target = (Clock) handle.getQueryTarget();
 *   handle.beginQuery("getNanos");
 *   try {
 *     return target.getNanos();
 *   } catch (Throwable cause) {
 *     throw failQuery(cause, "getNanos");
 *   }
 * }
 * }</pre>
 *
 * <p>A jar's services run over a bridge, so no stub refers to the class loader of a swappable
 * module.
 */
final class HandleGenerator {
  private static final Map<Class<?>, Constructor<?>> STUB_CONSTRUCTORS = new ConcurrentHashMap<>();
  private static final ClassDesc HANDLE = describeClass(Handle.class);
  private static final Map<String, Method> HANDLE_METHODS =
      Arrays.stream(Handle.class.getDeclaredMethods())
          .collect(Collectors.toMap(Method::getName, method -> method));

  private final Class<?> type;
  private final ClassDesc stubClass;

  private HandleGenerator(Class<?> type) {
    this.type = type;
    this.stubClass = HANDLE.nested(type.getName().replace('.', '_'));
  }

  /** Returns an implementation of the public interface {@code type} that calls {@code handle}. */
  static <T> T createStub(Class<T> type, Handle handle) {
    Constructor<?> constructor =
        STUB_CONSTRUCTORS.computeIfAbsent(
            type, _ -> new HandleGenerator(type).defineStub().getDeclaredConstructors()[0]);
    try {
      return type.cast(constructor.newInstance(handle));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create the stub of " + type.getName(), e);
    }
  }

  private Class<?> defineStub() {
    return defineClass(
        stubClass,
        CD_Object,
        List.of(HANDLE),
        builder -> {
          builder.withInterfaceSymbols(describeClass(type));
          Method[] methods = type.getMethods();
          for (int index = 0; index < methods.length; index++) {
            if (!Modifier.isStatic(methods[index].getModifiers())) {
              addStubMethod(builder, methods[index], index);
            }
          }
        });
  }

  private void addStubMethod(ClassBuilder builder, Method method, int methodIndex) {
    Consumer<CodeBuilder> body = code -> emitArgumentChecks(code, method);
    if (method.getReturnType() == void.class) {
      ClassDesc invocationClass = stubClass.nested(method.getName() + methodIndex);
      defineInvocation(invocationClass, method);
      body = body.andThen(code -> emitCall(code, method, invocationClass));
    } else {
      body = body.andThen(code -> emitQuery(code, method));
    }
    builder.withMethodBody(method.getName(), describeMethod(method), ACC_PUBLIC, body);
  }

  private static void emitArgumentChecks(CodeBuilder code, Method method) {
    Class<?>[] parameterTypes = method.getParameterTypes();
    for (int index = 0; index < parameterTypes.length; index++) {
      int slot = code.parameterSlot(index);
      if (!parameterTypes[index].isPrimitive()) {
        emitHandleCall(code.aload(slot).loadConstant(index).ldc(method.getName()), "checkArgument");
      }
      if (parameterTypes[index] == List.class) {
        code.aload(slot)
            .ldc(describeClass(getElementType(method.getGenericParameterTypes()[index])));
        emitHandleCall(code, "copyList").astore(slot);
      }
    }
  }

  private static Class<?> getElementType(Type listType) {
    return listType instanceof ParameterizedType list
            && list.getActualTypeArguments()[0] instanceof Class<?> elementType
        ? elementType
        : Object.class;
  }

  private void emitCall(CodeBuilder code, Method method, ClassDesc invocationClass) {
    loadHandle(code).ldc(method.getName()).new_(invocationClass).dup();
    loadParameters(code, method).invokespecial(invocationClass, INIT_NAME, describeMethod(method));
    emitHandleCall(code, "submitCall").return_();
  }

  private void emitQuery(CodeBuilder code, Method method) {
    emitHandleCall(loadHandle(code), "getQueryTarget");
    emitHandleCall(loadHandle(code).ldc(method.getName()), "beginQuery");
    Label tryStart = code.newBoundLabel();
    emitServiceCall(loadParameters(code, method), method);
    code.return_(TypeKind.from(method.getReturnType()));
    Label catchStart = code.newBoundLabel();
    emitHandleCall(code.ldc(method.getName()), "failQuery").athrow();
    code.exceptionCatchAll(tryStart, catchStart, catchStart);
  }

  private void defineInvocation(ClassDesc name, Method method) {
    List<ClassDesc> fieldTypes = describeMethod(method).parameterList();
    int[] referenceIndexes =
        IntStream.range(0, fieldTypes.size())
            .filter(index -> !fieldTypes.get(index).isPrimitive())
            .toArray();
    Consumer<CodeBuilder> applyTo =
        code -> {
          code.aload(1); // The verifier needs no cast to an interface.
          for (int index = 0; index < fieldTypes.size(); index++) {
            loadField(code, name, fieldTypes, index);
          }
          emitServiceCall(code, method).return_();
        };
    Consumer<CodeBuilder> getReferenceArguments =
        code -> {
          code.loadConstant(referenceIndexes.length).anewarray(CD_Object);
          for (int index = 0; index < referenceIndexes.length; index++) {
            code.dup().loadConstant(index);
            loadField(code, name, fieldTypes, referenceIndexes[index]).aastore();
          }
          code.areturn();
        };
    defineClass(
        name,
        describeClass(Invocation.class),
        fieldTypes,
        builder ->
            builder
                .withMethodBody("applyTo", MethodTypeDesc.of(CD_void, CD_Object), 0, applyTo)
                .withMethodBody(
                    "getReferenceArguments",
                    MethodTypeDesc.of(CD_Object.arrayType()),
                    0,
                    getReferenceArguments));
  }

  /** Defines a class in this package whose constructor assigns one field per parameter. */
  private static Class<?> defineClass(
      ClassDesc name,
      ClassDesc superclass,
      List<ClassDesc> fieldTypes,
      Consumer<ClassBuilder> members) {
    Consumer<CodeBuilder> constructor =
        code -> {
          code.aload(0).invokespecial(superclass, INIT_NAME, MTD_void);
          for (int index = 0; index < fieldTypes.size(); index++) {
            ClassDesc fieldType = fieldTypes.get(index);
            code.aload(0).loadLocal(TypeKind.from(fieldType), code.parameterSlot(index));
            code.putfield(name, getFieldName(index), fieldType);
          }
          code.return_();
        };
    Consumer<ClassBuilder> state =
        builder -> {
          builder.withFlags(ACC_FINAL).withSuperclass(superclass);
          for (int index = 0; index < fieldTypes.size(); index++) {
            builder.withField(getFieldName(index), fieldTypes.get(index), ACC_PRIVATE | ACC_FINAL);
          }
          builder.withMethodBody(INIT_NAME, MethodTypeDesc.of(CD_void, fieldTypes), 0, constructor);
        };
    try {
      return MethodHandles.lookup().defineClass(ClassFile.of().build(name, state.andThen(members)));
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot define " + name.displayName(), e);
    }
  }

  private CodeBuilder loadHandle(CodeBuilder code) {
    return loadField(code, stubClass, List.of(HANDLE), 0);
  }

  private static CodeBuilder loadField(
      CodeBuilder code, ClassDesc owner, List<ClassDesc> fieldTypes, int index) {
    return code.aload(0).getfield(owner, getFieldName(index), fieldTypes.get(index));
  }

  private static CodeBuilder loadParameters(CodeBuilder code, Method method) {
    Class<?>[] parameterTypes = method.getParameterTypes();
    for (int index = 0; index < parameterTypes.length; index++) {
      code.loadLocal(TypeKind.from(parameterTypes[index]), code.parameterSlot(index));
    }
    return code;
  }

  private CodeBuilder emitServiceCall(CodeBuilder code, Method method) {
    return code.invokeinterface(describeClass(type), method.getName(), describeMethod(method));
  }

  private static CodeBuilder emitHandleCall(CodeBuilder code, String methodName) {
    Method method = requireNonNull(HANDLE_METHODS.get(methodName), methodName);
    Opcode opcode =
        Modifier.isStatic(method.getModifiers()) ? Opcode.INVOKESTATIC : Opcode.INVOKEVIRTUAL;
    return code.invoke(opcode, HANDLE, methodName, describeMethod(method), false);
  }

  private static String getFieldName(int index) {
    return "field" + index;
  }

  private static ClassDesc describeClass(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }

  private static MethodTypeDesc describeMethod(Method method) {
    return MethodType.methodType(method.getReturnType(), method.getParameterTypes())
        .describeConstable()
        .orElseThrow();
  }
}
