package org.baton.runtime.schema;

import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Creates one reproducible value of any encodable type, in which neighboring fields differ. */
final class Samples {
  private Samples() {}

  static <T> T createRecord(Class<T> type) {
    RecordComponent[] components = type.getRecordComponents();
    Object[] values = new Object[components.length];
    Class<?>[] types = new Class<?>[components.length];
    Arrays.setAll(values, index -> createValue(components[index].getGenericType(), index + 1));
    Arrays.setAll(types, index -> components[index].getType());
    try {
      Constructor<T> constructor = type.getDeclaredConstructor(types);
      constructor.setAccessible(true);
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type + " rejects " + Arrays.toString(values), e);
    }
  }

  private static Object createValue(Type type, int number) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      Object first = createValue(arguments[0], number);
      if (generic.getRawType().equals(Map.class)) {
        return Map.of(first, createValue(arguments[1], number + 1));
      }
      return generic.getRawType().equals(List.class) ? List.of(first) : Optional.of(first);
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isRecord()) {
      return createRecord(plain);
    }
    if (plain.isEnum()) {
      return plain.getEnumConstants()[Math.min(1, plain.getEnumConstants().length - 1)];
    }
    if (plain.isSealed()) {
      List<Class<?>> variants = List.of(plain.getPermittedSubclasses());
      return createRecord(Collections.min(variants, Comparator.comparing(Class::getSimpleName)));
    }
    return switch (plain.getSimpleName()) {
      case "boolean", "Boolean" -> number % 2 == 1;
      case "int", "Integer" -> number;
      case "long", "Long" -> 100L * number;
      case "double", "Double" -> number + 0.5;
      case "byte[]" -> new byte[] {(byte) number};
      case "String" -> Integer.toString(number);
      default -> throw new IllegalArgumentException("there is no sample of " + plain);
    };
  }
}
