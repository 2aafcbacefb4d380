package org.baton.spi.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Derives layouts by reflection. */
final class Layouts {
  private static final Layout BOOLEAN =
      new Layout(
          (out, value) -> out.writeLong((Boolean) value ? 1 : 0), in -> in.readInt(0, 1) == 1);
  private static final Layout INT =
      new Layout(
          (out, value) -> out.writeLong((Integer) value),
          in -> in.readInt(Integer.MIN_VALUE, Integer.MAX_VALUE));
  private static final Layout LONG =
      new Layout((out, value) -> out.writeLong((Long) value), WireReader::readLong);
  private static final Layout DOUBLE =
      new Layout(
          (out, value) -> out.writeLong(Double.doubleToLongBits((Double) value)),
          in -> Double.longBitsToDouble(in.readLong()));
  private static final Layout BYTES =
      new Layout((out, value) -> out.writeBytes((byte[]) value), WireReader::readBytes);
  private static final Layout STRING =
      new Layout(
          (out, value) -> out.writeBytes(((String) value).getBytes(StandardCharsets.UTF_8)),
          in -> new String(in.readBytes(), StandardCharsets.UTF_8));
  private static final Map<Class<?>, Layout> SCALARS =
      Map.of(
          boolean.class, BOOLEAN,
          Boolean.class, BOOLEAN,
          int.class, INT,
          Integer.class, INT,
          long.class, LONG,
          Long.class, LONG,
          double.class, DOUBLE,
          Double.class, DOUBLE,
          byte[].class, BYTES,
          String.class, STRING);

  private Layouts() {}

  static Layout derive(Class<?> type) {
    if (type.isRecord()) {
      return deriveRecord(type);
    }
    if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      List<Object> constantList = List.of(constants);
      return new Layout(
          (out, value) -> out.writeLong(constantList.indexOf(value)),
          in -> constants[in.readInt(0, constants.length - 1)]);
    }
    if (type.isSealed()) {
      return deriveSealed(type);
    }
    throw new IllegalArgumentException("a message cannot contain " + type.getTypeName());
  }

  private static Layout deriveComponent(Type type) {
    if (type instanceof Class<?> plain) {
      Layout scalar = SCALARS.get(plain);
      return scalar != null ? scalar : Codec.getLayout(plain);
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(List.class)) {
        return deriveList(deriveComponent(arguments[0]));
      }
      if (generic.getRawType().equals(Map.class)) {
        return deriveMap(deriveComponent(arguments[0]), deriveComponent(arguments[1]));
      }
      if (generic.getRawType().equals(Optional.class)) {
        return deriveOptional(deriveComponent(arguments[0]));
      }
    }
    throw new IllegalArgumentException("a message cannot contain " + type.getTypeName());
  }

  private static Layout deriveList(Layout element) {
    return new Layout(
        (out, value) -> {
          List<?> list = (List<?>) value;
          out.writeLong(list.size());
          list.forEach(item -> element.writer().accept(out, item));
        },
        in -> {
          Object[] items = new Object[in.readCount()];
          Arrays.setAll(items, _ -> element.reader().apply(in));
          return List.of(items);
        });
  }

  private static Layout deriveMap(Layout key, Layout mapped) {
    return new Layout(
        (out, value) -> {
          Map<?, ?> map = (Map<?, ?>) value;
          out.writeLong(map.size());
          map.forEach(
              (entryKey, entryValue) -> {
                key.writer().accept(out, entryKey);
                mapped.writer().accept(out, entryValue);
              });
        },
        in -> {
          Map<Object, Object> map = new LinkedHashMap<>();
          for (int remaining = in.readCount(); remaining > 0; remaining--) {
            map.put(key.reader().apply(in), mapped.reader().apply(in));
          }
          return Collections.unmodifiableMap(map);
        });
  }

  private static Layout deriveOptional(Layout element) {
    return new Layout(
        (out, value) -> {
          Optional<?> optional = (Optional<?>) value;
          out.writeLong(optional.isPresent() ? 1 : 0);
          optional.ifPresent(item -> element.writer().accept(out, item));
        },
        in -> in.readInt(0, 1) == 1 ? Optional.of(element.reader().apply(in)) : Optional.empty());
  }

  /** The tag is a hash of the subtype's simple name, so adding a subtype changes no other tag. */
  private static Layout deriveSealed(Class<?> type) {
    Map<Long, Layout> layoutsByTag = new HashMap<>();
    Map<Class<?>, Long> tags = new HashMap<>();
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      long tag = subtype.getSimpleName().hashCode() % (1 << 20);
      if (!subtype.isRecord() || layoutsByTag.put(tag, Codec.getLayout(subtype)) != null) {
        throw new IllegalArgumentException(
            subtype.getName() + " is not a record, or its name hashes like another subtype's");
      }
      tags.put(subtype, tag);
    }
    return new Layout(
        (out, value) -> {
          out.writeLong(requireNonNull(tags.get(value.getClass())));
          Codec.getLayout(value.getClass()).writer().accept(out, value);
        },
        in -> {
          long tag = in.readLong();
          Layout layout = layoutsByTag.get(tag);
          if (layout == null) {
            throw new MalformedMessageException("tag " + tag + " is no " + type.getSimpleName());
          }
          return layout.reader().apply(in);
        });
  }

  private static Layout deriveRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Method[] accessors = new Method[components.length];
    Class<?>[] componentTypes = new Class<?>[components.length];
    Layout[] layouts = new Layout[components.length];
    for (int i = 0; i < components.length; i++) {
      accessors[i] = components[i].getAccessor();
      accessors[i].setAccessible(true);
      componentTypes[i] = components[i].getType();
      layouts[i] = deriveComponent(components[i].getGenericType());
    }
    Constructor<?> constructor;
    try {
      constructor = type.getDeclaredConstructor(componentTypes);
    } catch (NoSuchMethodException e) {
      throw new LinkageError(type.getName() + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
    return new Layout(
        (out, value) -> {
          try {
            for (int i = 0; i < layouts.length; i++) {
              layouts[i].writer().accept(out, accessors[i].invoke(value));
            }
          } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot read a " + type.getSimpleName(), e);
          }
        },
        in -> {
          Object[] values = new Object[layouts.length];
          for (int i = 0; i < layouts.length; i++) {
            values[i] = layouts[i].reader().apply(in);
          }
          try {
            return constructor.newInstance(values);
          } catch (ReflectiveOperationException e) {
            throw new MalformedMessageException("invalid " + type.getSimpleName(), e);
          }
        });
  }
}
