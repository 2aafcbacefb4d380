package org.baton.core.block;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.baton.api.Compression;
import org.baton.spi.codec.MalformedMessageException;

/**
 * The compression libraries behind one signature. Each method takes two buffers of the same kind,
 * heap or direct, and uses them from position to limit.
 */
public final class Compressors {

  private Compressors() {}

  /**
   * Loads every native library, because other members choose the compression of their blocks. LZ4
   * falls back to Java code.
   *
   * @throws java.io.UncheckedIOException if zstd cannot load
   */
  public static void loadLibraries() {
    Zstandard.loadLibrary();
    var _ = LZ4Factory.fastestInstance();
    deleteExtractedLz4Library();
  }

  /** LZ4 deletes its copy only in a shutdown hook, and tells nobody its name. */
  private static void deleteExtractedLz4Library() {
    try {
      String mappings = Files.readString(Path.of("/proc/self/maps"), ISO_8859_1);
      Matcher name = Pattern.compile("liblz4-java-\\d+\\.so").matcher(mappings);
      if (name.find()) {
        Path directory = Path.of(System.getProperty("java.io.tmpdir"));
        Files.deleteIfExists(directory.resolve(name.group()));
        Files.deleteIfExists(directory.resolve(name.group() + ".lck"));
      }
    } catch (IOException _) {
      // The shutdown hook remains, as on a system without /proc.
    }
  }

  /** Returns a capacity that holds the compressed form of any {@code byteCount} bytes. */
  public static int getMaxCompressedBytes(int byteCount) {
    return byteCount + byteCount / 128 + 128;
  }

  /** Returns the number of bytes written to {@code target}. */
  public static int compress(Compression compression, ByteBuffer source, ByteBuffer target) {
    return switch (compression) {
      case NONE -> copy(source, target);
      case LZ4 ->
          LZ4Factory.fastestInstance()
              .fastCompressor()
              .compress(
                  source,
                  source.position(),
                  source.remaining(),
                  target,
                  target.position(),
                  target.remaining());
      case ZSTD -> Zstandard.compress(source, target);
    };
  }

  /** Fills {@code target}, or throws if {@code source} does not decompress to exactly that size. */
  public static void decompress(Compression compression, ByteBuffer source, ByteBuffer target) {
    int expectedBytes = target.remaining();
    int actualBytes;
    try {
      actualBytes =
          switch (compression) {
            case NONE -> copy(source, target);
            case LZ4 ->
                LZ4Factory.fastestInstance()
                    .safeDecompressor()
                    .decompress(
                        source,
                        source.position(),
                        source.remaining(),
                        target,
                        target.position(),
                        expectedBytes);
            case ZSTD -> Zstandard.decompress(source, target);
          };
    } catch (LZ4Exception | ZstdException e) {
      throw new MalformedMessageException(compression + " data is corrupt: " + e.getMessage());
    }
    if (actualBytes != expectedBytes) {
      throw new MalformedMessageException(
          compression + " data has " + actualBytes + " bytes; expected " + expectedBytes);
    }
  }

  private static int copy(ByteBuffer source, ByteBuffer target) {
    int byteCount = source.remaining();
    target.put(source);
    return byteCount;
  }
}
