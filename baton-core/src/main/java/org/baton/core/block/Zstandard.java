package org.baton.core.block;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/**
 * Zstandard with pooled contexts. Creating one runs the CPUID instruction, which traps in a virtual
 * machine and then takes as long as decompressing a block.
 */
final class Zstandard {
  private static final int LEVEL = 1;

  // Each grows to the number of threads that use it at the same time.
  private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  private Zstandard() {}

  /** See {@link Compressors#loadLibraries}. */
  static void loadLibrary() {
    try {
      Native.load();
    } catch (LinkageError e) {
      String message =
          "cannot load the zstd library, which needs a writable java.io.tmpdir (%s) that has free space and is not mounted noexec: %s"
              .formatted(System.getProperty("java.io.tmpdir"), e.getMessage());
      throw new UncheckedIOException(message, new IOException(e));
    }
  }

  private static <T> T takeContext(Deque<T> pool, Supplier<T> factory) {
    T context = pool.poll();
    if (context != null) {
      return context;
    }
    loadLibrary();
    return factory.get();
  }

  static int compress(ByteBuffer source, ByteBuffer target) {
    ZstdCompressCtx context = takeContext(COMPRESSORS, () -> new ZstdCompressCtx().setLevel(LEVEL));
    try {
      return source.isDirect()
          ? context.compress(target, source)
          : context.compressByteArray(
              target.array(),
              target.arrayOffset() + target.position(),
              target.remaining(),
              source.array(),
              source.arrayOffset() + source.position(),
              source.remaining());
    } finally {
      COMPRESSORS.push(context);
    }
  }

  static int decompress(ByteBuffer source, ByteBuffer target) {
    ZstdDecompressCtx context = takeContext(DECOMPRESSORS, ZstdDecompressCtx::new);
    try {
      return source.isDirect()
          ? context.decompress(target, source)
          : context.decompressByteArray(
              target.array(),
              target.arrayOffset() + target.position(),
              target.remaining(),
              source.array(),
              source.arrayOffset() + source.position(),
              source.remaining());
    } finally {
      DECOMPRESSORS.push(context);
    }
  }
}
