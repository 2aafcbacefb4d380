package org.baton.scenario.control;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/**
 * Encodes the records of a sealed interface as lines: the record's name, a space, and its JSON. The
 * runner and a member may be of two releases, so the records only gain fields.
 */
public final class LineCodec<T> {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          // Otherwise Jackson inspects each class of list when a value first has one.
          .enable(MapperFeature.USE_STATIC_TYPING)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .withConfigOverride(
              List.class, it -> it.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)))
          .build();

  private final Class<T> type;
  private final Map<String, ObjectReader> readers = new HashMap<>();

  public LineCodec(Class<T> type) {
    this.type = type;
    // Jackson inspects a class on first use, which would delay a trigger by milliseconds.
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      readers.put(subtype.getSimpleName(), MAPPER.readerFor(subtype));
      MAPPER.writerFor(subtype);
    }
  }

  /** Returns the line, with its terminator. */
  public String encode(T value) {
    String json = MAPPER.writeValueAsString(value);
    return value.getClass().getSimpleName() + " " + json + "\n";
  }

  /** Returns empty for a line that names no record, such as a message from the JVM itself. */
  public Optional<T> decode(String line) {
    String[] parts = line.split(" ", 2);
    return Optional.ofNullable(parts.length == 2 ? readers.get(parts[0]) : null)
        .map(reader -> type.cast(reader.readValue(parts[1])));
  }
}
