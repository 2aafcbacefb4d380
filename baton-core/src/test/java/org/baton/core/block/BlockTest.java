package org.baton.core.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.baton.api.Compression;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.service.BlockId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BlockTest {
  private static final ByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false);

  private final Block block =
      Block.merge(new BlockId(9, 3), List.of(wrap(1, 5, "first"), wrap(2, 8, "second")), ALLOCATOR);

  @Test
  void receivedBlockHasTheRunsOfItsParts() {
    Block received =
        Block.parse(Unpooled.buffer().writeInt(0).writeBytes(block.getBytes().copy()).skipBytes(4));

    assertThat(received.getId()).isEqualTo(new BlockId(9, 3));
    assertThat(received.getRunCount()).isEqualTo(2);
    assertThat(received.getSenderId(1)).isEqualTo(2);
    assertThat(received.getFirstSequence(1)).isEqualTo(8);
    assertThat(readText(new BlockReader(), received, 1)).isEqualTo("second");
  }

  @ParameterizedTest
  @CsvSource({"LZ4,false", "LZ4,true", "ZSTD,false", "ZSTD,true"})
  void runsOfCompressedBlocksAreReadInAnyOrder(Compression compression, boolean direct) {
    var allocator = new UnpooledByteBufAllocator(direct);
    List<Block> blocks = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      List<Block> runs =
          List.of(wrap(1, 1, ("a" + index).repeat(900)), wrap(2, 1, ("b" + index).repeat(900)));
      Block written =
          new CompressionPolicy(compression, allocator)
              .compressIfSmaller(Block.merge(new BlockId(9, index), runs, allocator));
      assertThat(written.getByteCount()).isLessThan(200);
      blocks.add(Block.parse(written.getBytes()));
      written.release();
    }

    try (BlockReader reader = new BlockReader()) {
      for (int index = 0; index < 40; index++) {
        assertThat(readText(reader, blocks.get(index), 1)).isEqualTo(("b" + index).repeat(900));
      }
      for (int index = 39; index >= 0; index--) {
        assertThat(readText(reader, blocks.get(index), 0)).isEqualTo(("a" + index).repeat(900));
      }
    }

    blocks.forEach(Block::release);
    assertThat(allocator.metric().usedHeapMemory() + allocator.metric().usedDirectMemory())
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"LZ4,999", "LZ4,1001", "ZSTD,999", "ZSTD,1001"})
  void compressedDataOfAnotherSizeIsRefused(Compression compression, int claimedBytes) {
    ByteBuffer compressed = ByteBuffer.allocate(Compressors.getMaxCompressedBytes(1000));
    compressed.limit(
        Compressors.compress(compression, ByteBuffer.allocate(1000), compressed.duplicate()));

    assertThatThrownBy(
            () ->
                Compressors.decompress(compression, compressed, ByteBuffer.allocate(claimedBytes)))
        .isInstanceOf(MalformedMessageException.class);
  }

  @ParameterizedTest
  @EnumSource
  void sharedBlockKeepsTheFormThatItHadOnTheWire(Compression compression) {
    Block plain = wrap(1, 1, "a".repeat(4000));
    Block sent =
        new CompressionPolicy(compression, ALLOCATOR).compressIfSmaller(plain.retainSmallestForm());
    ByteBuffer memory = ByteBuffer.allocate(sent.getSharedByteCount());
    sent.writeShared(memory);
    ByteBuf entry = Unpooled.wrappedBuffer(memory);

    Block shared = Block.adopt(entry);
    Block retained = shared.retainSmallestForm();
    assertThat(shared.sliceBytes()).isEqualTo(plain.sliceBytes());
    shared.release();
    assertThat(entry.refCnt()).isOne();
    assertThat(retained.sliceBytes()).isEqualTo(sent.sliceBytes());
    retained.release();
    assertThat(entry.refCnt()).isZero();
  }

  /** A member maps its node's log read-only, and the simulator has it on the heap. */
  @ParameterizedTest
  @CsvSource({"LZ4, true", "LZ4, false", "ZSTD, true", "ZSTD, false"})
  void compactRecordIsReadableInPlace(Compression compression, boolean isMapped) {
    Block plain = wrap(1, 1, "a".repeat(4000));
    Block sent =
        new CompressionPolicy(compression, ALLOCATOR).compressIfSmaller(plain.retainSmallestForm());
    int byteCount = sent.getCompactByteCount();
    ByteBuffer memory =
        isMapped ? ByteBuffer.allocateDirect(byteCount) : ByteBuffer.allocate(byteCount);
    sent.writeCompact(memory);

    Block borrowed =
        Block.borrow(
            isMapped ? memory.asReadOnlyBuffer() : memory, new UnpooledByteBufAllocator(true));

    assertThat(Block.peekIsCompressed(memory)).isTrue();
    assertThat(borrowed.sliceSmallestForm()).isEqualTo(sent.sliceBytes());
    try (var reader = new BlockReader()) {
      assertThat(reader.readRun(borrowed, 0)).isEqualTo(plain.sliceMessages());
    }
  }

  @Test
  void compressedRunKeepsItsContentUnderANewId() {
    Block run =
        new CompressionPolicy(Compression.ZSTD, ALLOCATOR)
            .compressIfSmaller(wrap(1, 1, "a".repeat(4000)));

    Block block = Block.parseCopy(run.copyWithId(new BlockId(7, 3), ALLOCATOR).sliceBytes());

    assertThat(block.getId()).isEqualTo(new BlockId(7, 3));
    assertThat(block.isCompressed()).isTrue();
    assertThat(block.getSenderId(0)).isEqualTo(1);
    assertThat(block.decompressMessages()).isEqualTo(run.decompressMessages());
  }

  @Test
  void compressionStopsForRandomBytesAndResumesAfterThem() {
    var policy = new CompressionPolicy(Compression.ZSTD, ALLOCATOR);
    byte[] randomBytes = new byte[4000];
    new Random(1).nextBytes(randomBytes);
    for (int count = 0; count < 300; count++) {
      Block incompressible =
          Block.wrap(
              1, List.of(new SealedRun(1, 1, 1, ByteBuffer.wrap(randomBytes))), 0, ALLOCATOR);
      assertThat(policy.compressIfSmaller(incompressible)).isSameAs(incompressible);
    }

    List<Boolean> outcomes =
        Stream.generate(() -> policy.compressIfSmaller(wrap(1, 1, "a".repeat(4000))).isCompressed())
            .limit(130)
            .toList();

    assertThat(outcomes).startsWith(false).endsWith(true, true).isSorted();
  }

  @Test
  void everyFlippedBitAndEveryTruncationIsDetected() {
    for (int bit = 0; bit < 8 * block.getByteCount(); bit++) {
      ByteBuf flipped = block.getBytes().copy();
      flipped.setByte(bit / 8, flipped.getByte(bit / 8) ^ (1 << (bit % 8)));
      ByteBuf truncated = block.getBytes().copy(0, bit / 8);

      assertThatThrownBy(() -> Block.parse(flipped)).isInstanceOf(MalformedMessageException.class);
      assertThatThrownBy(() -> Block.parse(truncated))
          .isInstanceOf(MalformedMessageException.class);
    }
  }

  @Test
  void compressesAHeapCopyWithADirectAllocator() {
    String text = "a".repeat(5000);
    Block compressed =
        new CompressionPolicy(Compression.ZSTD, new UnpooledByteBufAllocator(true))
            .compressIfSmaller(Block.parseCopy(wrap(1, 1, text).sliceBytes()));

    assertThat(compressed.isCompressed()).isTrue();
    assertThat(readText(new BlockReader(), compressed, 0)).isEqualTo(text);
  }

  private static String readText(BlockReader reader, Block block, int runIndex) {
    ByteBuffer messages = reader.readRun(block, runIndex);
    assertThat(messages.getInt()).isEqualTo(messages.remaining());
    return StandardCharsets.UTF_8.decode(messages).toString();
  }

  private static Block wrap(long senderId, long sequence, String text) {
    byte[] payload = text.getBytes(StandardCharsets.UTF_8);
    byte[] message =
        ByteBuffer.allocate(4 + payload.length).putInt(payload.length).put(payload).array();
    return Block.wrap(
        senderId,
        List.of(new SealedRun(senderId, sequence, 1, ByteBuffer.wrap(message))),
        0,
        ALLOCATOR);
  }
}
