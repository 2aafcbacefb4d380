package org.baton.spi.codec;

import static java.util.Objects.requireNonNull;

/**
 * Encodes a message type as bytes, with a layout derived from its declaration.
 *
 * <p>A type is a record, or a sealed interface of records. A component is one of those, a {@code
 * boolean}, {@code int}, {@code long}, {@code double}, {@code String}, {@code byte[]} or enum, or a
 * {@code List}, {@code Map} or {@code Optional} of supported types. Types cannot be recursive.
 */
public final class Codec<T> {
  /** A ClassValue does not pin the class loader of a retired module. */
  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return Layouts.derive(type);
        }
      };

  private final Class<T> type;
  private final Layout layout;

  private Codec(Class<T> type) {
    this.type = type;
    this.layout = getLayout(type);
  }

  /**
   * Returns the codec for {@code type}.
   *
   * @throws IllegalArgumentException if the type is not supported
   */
  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type);
  }

  static Layout getLayout(Class<?> type) {
    return LAYOUTS.get(type);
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
  public T decode(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    Object value;
    try {
      value = layout.read(reader);
    } catch (MalformedMessageException e) {
      throw e;
    } catch (RuntimeException e) {
      // A record's constructor has rejected its components.
      throw new MalformedMessageException("invalid " + type.getSimpleName(), e);
    }
    if (reader.getRemainingBytes() > 0) {
      throw new MalformedMessageException(
          reader.getRemainingBytes() + " bytes follow the " + type.getSimpleName());
    }
    return type.cast(value);
  }
}
