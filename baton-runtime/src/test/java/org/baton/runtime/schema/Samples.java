package org.baton.runtime.schema;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.api.SinceLevel;
import org.baton.core.platform.Release;
import org.baton.spi.codec.Since;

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

  static boolean existsAt(AnnotatedElement element, int level) {
    SinceLevel apiSince = element.getAnnotation(SinceLevel.class);
    if (apiSince != null) {
      return apiSince.value() <= level;
    }
    Since since = element.getAnnotation(Since.class);
    return since == null || since.value() <= level;
  }

  static List<Class<?>> listVariants(Class<?> type, int level) {
    return Stream.of(type.getPermittedSubclasses()).filter(it -> existsAt(it, level)).toList();
  }

  static List<Enum<?>> listConstants(Class<?> type, int level) {
    List<String> names =
        Stream.of(type.getDeclaredFields())
            .filter(it -> existsAt(it, level))
            .map(Field::getName)
            .toList();
    return Stream.of(type.getEnumConstants())
        .<Enum<?>>map(it -> (Enum<?>) it)
        .filter(it -> names.contains(it.name()))
        .toList();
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
      return listConstants(plain, Release.FIRST_LEVEL).stream().limit(2).toList().getLast();
    }
    if (plain.isSealed()) {
      List<Class<?>> variants = listVariants(plain, Release.FIRST_LEVEL);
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
