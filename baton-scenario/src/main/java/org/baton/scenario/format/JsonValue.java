package org.baton.scenario.format;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A JSON value that knows its path and line, so that every accessor's error can name them. */
final class JsonValue {
  private static final double MAX_TIME = 1e9;

  private final String source;
  private final String path;
  private final int line;
  private final JsonToken token;
  private final String text;
  private final Map<String, JsonValue> fields = new LinkedHashMap<>();
  private final List<JsonValue> elements = new ArrayList<>();

  /** Consumes the value that starts at the current token of {@code parser}. */
  JsonValue(String source, String path, JsonParser parser) {
    this.source = source;
    this.path = path;
    line = parser.currentTokenLocation().getLineNr();
    token = parser.currentToken();
    text = parser.getString();
    while (token == JsonToken.START_OBJECT && parser.nextToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      parser.nextToken();
      JsonValue field = new JsonValue(source, path.isEmpty() ? name : path + "." + name, parser);
      if (fields.put(name, field) != null) {
        throw field.createError("duplicate field");
      }
    }
    while (token == JsonToken.START_ARRAY && parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(new JsonValue(source, path + "[" + elements.size() + "]", parser));
    }
  }

  ScenarioFormatException createError(String problem) {
    return new ScenarioFormatException(
        source + ", line " + line + ": " + (path.isEmpty() ? "" : path + ": ") + problem);
  }

  void require(boolean condition, String problem) {
    if (!condition) {
      throw createError(problem);
    }
  }

  private void expect(boolean condition, String expected) {
    String actual =
        switch (token) {
          case START_OBJECT -> "an object";
          case START_ARRAY -> "a list";
          case VALUE_STRING -> '"' + text + '"';
          default -> text;
        };
    require(condition, "expected " + expected + ", but found " + actual);
  }

  Map<String, JsonValue> getFields() {
    expect(token == JsonToken.START_OBJECT, "an object");
    return fields;
  }

  /** Rejects every field that is not among the space-separated {@code names}. */
  JsonValue allowFields(String names) {
    List<String> allowed = List.of(names.strip().split(" +"));
    getFields()
        .forEach(
            (name, value) ->
                value.require(
                    allowed.contains(name),
                    "unknown field; expected one of " + String.join(", ", allowed)));
    return this;
  }

  Optional<JsonValue> find(String name) {
    return Optional.ofNullable(getFields().get(name));
  }

  JsonValue get(String name) {
    return find(name).orElseThrow(() -> createError("required field " + name + " is missing"));
  }

  /** Rejects an object that has more than one of {@code names}. */
  void requireAtMostOne(String... names) {
    List<String> present = Stream.of(names).filter(getFields()::containsKey).toList();
    require(present.size() <= 1, "fields " + String.join(" and ", present) + " exclude each other");
  }

  boolean isNull() {
    return token == JsonToken.VALUE_NULL;
  }

  boolean isNumber() {
    return token.isNumeric();
  }

  List<JsonValue> asList() {
    expect(token == JsonToken.START_ARRAY, "a list");
    return elements;
  }

  List<JsonValue> asNonEmptyList() {
    require(!asList().isEmpty(), "the list is empty");
    return elements;
  }

  /** Treats a value that is not a list as a list of one element. */
  List<JsonValue> asOneOrMore() {
    return token == JsonToken.START_ARRAY ? asNonEmptyList() : List.of(this);
  }

  String asString() {
    expect(token == JsonToken.VALUE_STRING && !text.isBlank(), "a non-empty string");
    return text;
  }

  String asScalarText() {
    expect(token.isScalarValue() && !isNull(), "a string, number or boolean");
    return text;
  }

  boolean asBoolean() {
    expect(token.isBoolean(), "true or false");
    return token == JsonToken.VALUE_TRUE;
  }

  double asDouble(double min, double max) {
    double value = isNumber() ? Double.parseDouble(text) : Double.NaN;
    expect(
        value >= min && value <= max,
        "a number from " + formatNumber(min) + " to " + formatNumber(max));
    return value;
  }

  double asNonNegative() {
    return asDouble(0, MAX_TIME);
  }

  double asPositive() {
    expect(asNonNegative() > 0, "a number above 0");
    return asNonNegative();
  }

  double asFraction() {
    return asDouble(0, 1);
  }

  long asLong(long min, long max) {
    String expected = "an integer from " + min + " to " + max;
    expect(isNumber(), expected);
    try {
      long value = new BigDecimal(text).longValueExact();
      expect(value >= min && value <= max, expected);
      return value;
    } catch (ArithmeticException | NumberFormatException e) {
      throw createError("expected " + expected + ", but found " + text);
    }
  }

  int asInt(int min, int max) {
    return (int) asLong(min, max);
  }

  Duration asSeconds() {
    return Duration.ofNanos(Math.round(asNonNegative() * 1e9));
  }

  Duration asMilliseconds() {
    return Duration.ofNanos(Math.round(asNonNegative() * 1e6));
  }

  /** Returns the one of {@code choices} that equals this string, ignoring letter case. */
  String asChoice(String... choices) {
    String value = token == JsonToken.VALUE_STRING ? text.toLowerCase(Locale.ROOT) : "";
    expect(List.of(choices).contains(value), "one of " + String.join(", ", choices));
    return value;
  }

  <E extends Enum<E>> E asEnum(Class<E> type) {
    return Enum.valueOf(type, asChoice(listNames(type)).toUpperCase(Locale.ROOT));
  }

  /** Reads the fields that are named after the constants of {@code type}. */
  <E extends Enum<E>, V> Map<E, V> readEnumFields(Class<E> type, Function<JsonValue, V> reader) {
    Map<E, V> values = new EnumMap<>(type);
    for (E key : type.getEnumConstants()) {
      find(key.name().toLowerCase(Locale.ROOT)).ifPresent(v -> values.put(key, reader.apply(v)));
    }
    return Collections.unmodifiableMap(values);
  }

  static String[] listNames(Class<? extends Enum<?>> type) {
    return Stream.of(type.getEnumConstants())
        .map(constant -> constant.name().toLowerCase(Locale.ROOT))
        .toArray(String[]::new);
  }

  static String joinNames(Class<? extends Enum<?>> type) {
    return String.join(" ", listNames(type));
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
