package org.baton.core.system;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;

/**
 * Puts a version byte, which only an incompatible change raises, before a {@link Codec}'s bytes.
 */
public record VersionedCodec<T>(String formatName, byte version, Codec<T> codec) {
  public byte[] encode(T value) {
    byte[] body = codec.encode(value);
    return ByteBuffer.allocate(1 + body.length).put(version).put(body).array();
  }

  /**
   * Decodes all of {@code bytes}.
   *
   * @throws MalformedMessageException if they have another version or an invalid encoding
   */
  public T decode(byte[] bytes) {
    if (bytes.length == 0 || bytes[0] != version) {
      throw new MalformedMessageException(
          "%s version %s is not supported; expected %d"
              .formatted(formatName, bytes.length == 0 ? "none" : bytes[0], version));
    }
    return codec.decode(Arrays.copyOfRange(bytes, 1, bytes.length));
  }
}
