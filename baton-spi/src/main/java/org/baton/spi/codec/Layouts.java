package org.baton.spi.codec;

import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.baton.spi.Listener;

/**
 * Derives layouts from type declarations. As a ClassValue, it caches them without pinning the class
 * loader of a retired module.
 */
final class Layouts extends ClassValue<Layout> {
  static final Layouts EXTENSIBLE = new Layouts(true);
  static final Layouts FIXED = new Layouts(false);

  private static final Layout BOOLEAN =
      createLayout((out, value) -> out.write((boolean) value), WireReader::readBoolean);
  private static final Layout INT =
      createLayout((out, value) -> out.write((int) value), WireReader::readInt);
  private static final Layout LONG =
      createLayout((out, value) -> out.write((long) value), WireReader::readLong);
  private static final Layout DOUBLE =
      createLayout((out, value) -> out.write((double) value), WireReader::readDouble);
  private static final Layout BYTES =
      createLayout((out, value) -> out.write((byte[]) value), WireReader::readBytes);
  private static final Layout STRING =
      createLayout(
          (out, value) -> out.write(((String) value).getBytes(StandardCharsets.UTF_8)),
          WireReader::readString);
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

  private final boolean extensible;

  private Layouts(boolean extensible) {
    this.extensible = extensible;
  }

  @Override
  protected Layout computeValue(Class<?> type) {
    if (type.isRecord()) {
      return RecordLayoutGenerator.generateLayout(type, this);
    }
    if (type.isEnum()) {
      return deriveEnum(type);
    }
    if (type.isSealed()) {
      return deriveSealed(type);
    }
    throw new IllegalArgumentException("a message cannot contain " + type.getTypeName());
  }

  /** Tells whether each record starts with its length in bytes. */
  boolean isExtensible() {
    return extensible;
  }

  Layout deriveComponent(Type type) {
    if (type instanceof Class<?> plain) {
      Layout scalar = SCALARS.get(plain);
      return scalar != null ? scalar : get(plain);
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(List.class)) {
        return deriveList(deriveComponent(arguments[0]));
      }
      if (generic.getRawType().equals(Map.class)) {
        return deriveMap(deriveComponent(arguments[0]), deriveComponent(arguments[1]));
      }
      if (generic.getRawType().equals(Listener.class)) {
        return get(Listener.class);
      }
      if (generic.getRawType().equals(Optional.class)) {
        return deriveOptional(deriveComponent(arguments[0]));
      }
    }
    throw new IllegalArgumentException("a message cannot contain " + type.getTypeName());
  }

  private static Layout deriveEnum(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    int[] levels = new int[constants.length];
    List<String> names = Stream.of(constants).map(it -> ((Enum<?>) it).name()).toList();
    for (Field field : type.getDeclaredFields()) {
      if (field.isEnumConstant()) {
        levels[names.indexOf(field.getName())] = Layout.readLevel(field);
      }
    }
    return createLayout(
            (out, value) -> {
              int ordinal = Arrays.asList(constants).indexOf(value);
              out.requireLevel(levels[ordinal]);
              out.write(ordinal);
            },
            in -> constants[in.readInt(0, constants.length - 1)])
        .includeLevel(Arrays.stream(levels).max().orElse(0));
  }

  private static Layout deriveList(Layout element) {
    return createLayout(
            (out, value) -> {
              Object[] items = ((List<?>) value).toArray();
              if (!out.includesLevel(element.getLevel())) {
                items = Stream.of(items).filter(item -> element.isWritable(out, item)).toArray();
              }
              out.write(items.length);
              for (Object item : items) {
                element.write(out, item);
              }
            },
            in -> {
              Object[] items = new Object[in.readCount()];
              for (int index = 0; index < items.length; index++) {
                items[index] = element.read(in);
              }
              return List.of(items);
            })
        .includeLevel(element.getLevel());
  }

  private static Map<?, ?> sortEntries(Map<?, ?> map, Layout key, WireWriter out) {
    Map<byte[], Map.Entry<?, ?>> entries = new TreeMap<>(Arrays::compareUnsigned);
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      WireWriter keyWriter = out.createSibling();
      key.write(keyWriter, entry.getKey());
      entries.put(keyWriter.toByteArray(), entry);
    }
    Map<Object, Object> sorted = new LinkedHashMap<>();
    entries.values().forEach(entry -> sorted.put(entry.getKey(), entry.getValue()));
    return sorted;
  }

  private static Layout deriveMap(Layout key, Layout mapped) {
    int level = Math.max(key.getLevel(), mapped.getLevel());
    return createLayout(
            (out, value) -> {
              Map<?, ?> map = (Map<?, ?>) value;
              if (!out.includesLevel(level)) {
                map = new LinkedHashMap<>(map);
                map.entrySet()
                    .removeIf(
                        it ->
                            !key.isWritable(out, it.getKey())
                                || !mapped.isWritable(out, it.getValue()));
              }
              if (out.sortsMaps()) {
                map = sortEntries(map, key, out);
              }
              out.write(map.size());
              map.forEach(
                  (entryKey, entryValue) -> {
                    key.write(out, entryKey);
                    mapped.write(out, entryValue);
                  });
            },
            in -> {
              Map<Object, Object> map = new LinkedHashMap<>();
              for (int remaining = in.readCount(); remaining > 0; remaining--) {
                map.put(key.read(in), mapped.read(in));
              }
              return Collections.unmodifiableMap(map);
            })
        .includeLevel(level);
  }

  private static Layout deriveOptional(Layout element) {
    return createLayout(
            (out, value) -> {
              Optional<?> optional =
                  ((Optional<?>) value).filter(item -> element.isWritable(out, item));
              out.write(optional.isPresent() ? 1 : 0);
              optional.ifPresent(item -> element.write(out, item));
            },
            in -> in.readInt(0, 1) == 1 ? Optional.of(element.read(in)) : Optional.empty())
        .includeLevel(element.getLevel());
  }

  /** The tag is a hash of the subtype's simple name, so adding a subtype changes no other tag. */
  private Layout deriveSealed(Class<?> type) {
    Class<?>[] subtypes = type.getPermittedSubclasses();
    int[] tags = new int[subtypes.length];
    Layout[] layouts = new Layout[subtypes.length];
    int[] levels = new int[subtypes.length];
    int maxLevel = 0;
    Set<Integer> usedTags = new HashSet<>();
    for (int index = 0; index < subtypes.length; index++) {
      Class<?> subtype = subtypes[index];
      tags[index] = subtype.getSimpleName().hashCode() % (1 << 20);
      if (!subtype.isRecord() || !usedTags.add(tags[index])) {
        throw new IllegalArgumentException(
            subtype.getName() + " is not a record, or its name hashes like another subtype's");
      }
      layouts[index] = get(subtype);
      levels[index] = Layout.readLevel(subtype);
      maxLevel = Math.max(maxLevel, Math.max(levels[index], layouts[index].getLevel()));
    }
    return createLayout(
            (out, value) -> {
              int index = 0;
              while (subtypes[index] != value.getClass()) {
                index++;
              }
              out.requireLevel(levels[index]);
              out.write(tags[index]);
              layouts[index].write(out, value);
            },
            in -> {
              long tag = in.readLong();
              for (int index = 0; index < tags.length; index++) {
                if (tags[index] == tag) {
                  return layouts[index].read(in);
                }
              }
              throw new MalformedMessageException("tag " + tag + " is no " + type.getSimpleName());
            })
        .includeLevel(maxLevel);
  }

  private static Layout createLayout(
      BiConsumer<WireWriter, Object> writer, Function<WireReader, Object> reader) {
    return new Layout() {
      @Override
      void write(WireWriter out, Object value) {
        writer.accept(out, value);
      }

      @Override
      Object read(WireReader in) {
        return reader.apply(in);
      }
    };
  }
}
