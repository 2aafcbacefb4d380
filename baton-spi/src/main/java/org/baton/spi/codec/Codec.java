package org.baton.spi.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Type;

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
    WireWriter writer = new WireWriter();
    layout.write(writer, requireNonNull(value));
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
