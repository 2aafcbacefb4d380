package org.baton.spi.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Type;
import java.util.Optional;

/**
 * Encodes a message type as bytes, with a layout derived from its declaration.
 *
 * <p>A type is a record, or a sealed interface of records. A component is one of those, a {@code
 * boolean}, {@code int}, {@code long}, {@code double}, {@code String}, {@code byte[]} or enum, or a
 * {@code Listener}, or a {@code List}, {@code Map} or {@code Optional} of supported types. Types
 * cannot be recursive.
 *
 * <p>A record can gain components at its end. A reader skips the components that it does not know,
 * and gives those that the writer did not know their default: zero, false, empty, the first enum
 * constant, or a record of defaults. A sealed interface has no default. An enum can gain constants
 * at its end, and a sealed interface can gain records; a reader rejects a message with one that it
 * does not know.
 */
public final class Codec<T> {
  private final Type type;
  private final Layout layout;

  private Codec(Type type, Layouts layouts) {
    this.type = type;
    this.layout = layouts.deriveComponent(type);
  }

  /**
   * Returns the codec for {@code type}.
   *
   * @throws IllegalArgumentException if the type is not supported
   */
  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type, Layouts.EXTENSIBLE);
  }

  /** Like {@link #of}, for any type that a record's component can have. */
  public static Codec<Object> ofComponent(Type type) {
    return new Codec<>(type, Layouts.EXTENSIBLE);
  }

  /**
   * Returns a codec that omits the length of each record, so {@code type} can never change. It is
   * for frozen formats, such as signed data.
   */
  public static <T> Codec<T> ofFixedLayout(Class<T> type) {
    return new Codec<>(type, Layouts.FIXED);
  }

  public byte[] encode(T value) {
    return writeValue(value, new WireWriter(Integer.MAX_VALUE, false));
  }

  /**
   * Returns the same bytes in every process and release that has the feature level {@code level}.
   * They omit the components whose {@link Since} is higher, and the elements of lists, maps and
   * optionals that need a later record or constant. Maps are sorted.
   *
   * @throws IllegalArgumentException if {@code value} itself needs a later record or constant
   */
  public byte[] encodeAtLevel(T value, int level) {
    return writeValue(value, new WireWriter(level, true));
  }

  /**
   * Returns {@code value} without the parts that {@link #encodeAtLevel} omits, or empty if it does
   * not exist at {@code level}. This costs nothing unless the type has a part above that level.
   */
  public Optional<T> restrictToLevel(T value, int level) {
    if (layout.getLevel() <= level) {
      return Optional.of(value);
    }
    WireWriter writer = new WireWriter(level, false);
    layout.write(writer, value);
    return writer.isInvalid() ? Optional.empty() : Optional.of(decode(writer.toByteArray()));
  }

  private byte[] writeValue(T value, WireWriter writer) {
    layout.write(writer, requireNonNull(value));
    if (writer.isInvalid()) {
      throw new IllegalArgumentException(value + " needs a higher feature level");
    }
    return writer.toByteArray();
  }

  /**
   * Decodes all of {@code bytes}.
   *
   * @throws MalformedMessageException if they are not the encoding of a value
   */
  @SuppressWarnings("unchecked") // The layout was derived from T.
  public T decode(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    Object value;
    try {
      value = layout.read(reader);
    } catch (MalformedMessageException e) {
      throw e;
    } catch (RuntimeException e) {
      // A record's constructor has rejected its components.
      throw new MalformedMessageException("invalid " + getTypeName(), e);
    }
    if (reader.getRemainingBytes() > 0) {
      throw new MalformedMessageException(
          reader.getRemainingBytes() + " bytes follow the " + getTypeName());
    }
    return (T) value;
  }

  private String getTypeName() {
    return type instanceof Class<?> plain ? plain.getSimpleName() : type.getTypeName();
  }
}
