package org.baton.core.block;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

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

  static int compress(ByteBuffer source, ByteBuffer target) {
    ZstdCompressCtx context =
        Objects.requireNonNullElseGet(
            COMPRESSORS.poll(), () -> new ZstdCompressCtx().setLevel(LEVEL));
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
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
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
