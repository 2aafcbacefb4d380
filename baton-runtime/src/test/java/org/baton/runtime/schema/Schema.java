package org.baton.runtime.schema;

import static java.util.stream.Collectors.joining;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;

/** Everything that determines encoded bytes, as lines of the form {@code NAME KIND: ITEM, ITEM}. */
final class Schema {
  private final Map<String, List<String>> entries = new TreeMap<>();
  private final Map<String, Class<?>> types = new HashMap<>();

  private final int level;

  /** Creates a schema with the parts of every level. */
  Schema() {
    this(Integer.MAX_VALUE);
  }

  /** Omits the parts of later feature levels. */
  Schema(int level) {
    this.level = level;
  }

  void addUse(CodecUse use) {
    String name = addType(use.type(), use.kind() == CodecUse.Kind.FIXED_LAYOUT);
    if (use.kind() == CodecUse.Kind.CHANNEL) {
      use.channelId().ifPresent(id -> addConstant(name + " channel", id));
    }
  }

  void addConstant(String key, Object value) {
    entries.put(key, List.of(value.toString()));
  }

  String toText() {
    return entries.entrySet().stream()
        .map(entry -> (entry.getKey() + ": " + String.join(", ", entry.getValue())).strip() + "\n")
        .collect(joining());
  }

  /** Returns the lines of an earlier {@link #toText} that this schema is incompatible with. */
  List<String> listBrokenLines(String recordedText) {
    boolean hasSameDeclarations = removeSamples(recordedText).equals(removeSamples(toText()));
    List<String> brokenLines = new ArrayList<>();
    for (String line : recordedText.lines().toList()) {
      String[] parts = line.split(":? |:", 3);
      List<String> recorded = parts[2].isEmpty() ? List.of() : List.of(parts[2].split(", "));
      List<String> current = entries.get(parts[0] + " " + parts[1]);
      boolean compatible =
          current != null
              && switch (parts[1]) {
                case "record", "enum" ->
                    current.stream().limit(recorded.size()).toList().equals(recorded);
                case "sealed" -> current.containsAll(recorded);
                case "sample" ->
                    isDecodable(types.get(parts[0]), parts[2])
                        && (!hasSameDeclarations || current.equals(recorded));
                default -> current.equals(recorded);
              };
      if (!compatible) {
        brokenLines.add(line);
      }
    }
    return brokenLines;
  }

  /** Returns the lines of a released level that are not exactly the same here. */
  List<String> listChangedLines(String releasedText) {
    Set<String> lines = Set.copyOf(toText().lines().toList());
    return releasedText.lines().filter(line -> !lines.contains(line)).toList();
  }

  /** Adds {@code type} and the types that it contains, and returns its name. */
  private String addType(Type type, boolean fixed) {
    if (type instanceof ParameterizedType generic) {
      return Stream.of(generic.getActualTypeArguments())
          .map(argument -> addType(argument, fixed))
          .collect(joining(",", ((Class<?>) generic.getRawType()).getSimpleName() + "<", ">"));
    }
    Class<?> plain = (Class<?>) type;
    String name = plain.getCanonicalName().replace(plain.getPackageName() + ".", "");
    if (types.getOrDefault(name, plain) != plain) {
      name = plain.getCanonicalName();
    }
    types.put(name, plain);
    String prefix = name + (fixed ? " fixed-" : " ");
    if (plain.isRecord()) {
      entries.put(
          prefix + "record",
          Stream.of(plain.getRecordComponents())
              .filter(it -> Samples.existsAt(it, level))
              .map(it -> addType(it.getGenericType(), fixed) + " " + it.getName())
              .toList());
      addConstant(prefix + "sample", encodeSample(plain, fixed));
    } else if (plain.isEnum()) {
      entries.put(
          prefix + "enum", Samples.listConstants(plain, level).stream().map(Enum::name).toList());
    } else if (plain.isSealed()) {
      entries.put(
          prefix + "sealed",
          Samples.listVariants(plain, level).stream()
              .map(it -> addType(it, fixed))
              .sorted()
              .toList());
    }
    return name;
  }

  private <T> String encodeSample(Class<T> type, boolean fixed) {
    Codec<T> codec = fixed ? Codec.ofFixedLayout(type) : Codec.of(type);
    return HexFormat.of().formatHex(codec.encodeAtLevel(Samples.createRecord(type), level));
  }

  private static boolean isDecodable(Class<?> type, String hex) {
    try {
      Codec.of(type).decode(HexFormat.of().parseHex(hex));
      return true;
    } catch (MalformedMessageException _) {
      return false;
    }
  }

  private static List<String> removeSamples(String text) {
    return text.lines().filter(line -> !line.contains(" sample:")).toList();
  }
}
