package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.transport.RawClient.encodeFrames;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.baton.core.platform.Network;
import org.baton.transport.Handshake.Purpose;
import org.baton.transport.TestNode.Frame;

class MalformedInputTest {
  @Property(tries = 60, seed = "1")
  void invalidLengthClosesOnlyItsConnection(
      @ForAll @Size(max = 5) List<byte[]> validFrames, @ForAll int length, @ForAll byte[] trailer)
      throws Exception {
    boolean isValid = length >= FrameDecoder.ACKNOWLEDGEMENT && length <= Network.MAX_FRAME_BYTES;
    int invalidLength = isValid ? length + Network.MAX_FRAME_BYTES + 3 : length;
    ByteBuf input = encodeFrames(validFrames).writeInt(invalidLength).writeBytes(trailer);
    try (var cluster = new TestCluster()) {
      TestNode server = cluster.addNode();
      TestNode other = cluster.addNode();
      cluster.exchangeFrame(server, other);
      try (RawClient client = RawClient.connect(server)) {
        cluster.pollDuring(() -> client.exchangeHandshake(RawClient.createHello(Purpose.BULK)));
        client.writeBytes(input);
        cluster.pollUntil(() -> server.getCounter("malformed_frames") == 1);
      }

      assertThat(server.frames).map(Frame::content).containsExactlyElementsOf(validFrames);
      assertThat(server.getCounter("open_connections")).isOne();
      cluster.exchangeFrame(other, server);
      assertThat(other.getCounter("connections_established")).isOne();
    }
  }

  @Property(tries = 500, seed = "2")
  void corruptedHelloIsNeverDecoded(@ForAll Random random) {
    ByteBuf hello = RawClient.createHello(Purpose.CONTROL).skipBytes(FrameDecoder.PREFIX_BYTES);
    int corruptedIndex = random.nextInt(hello.readerIndex(), hello.writerIndex());
    hello.setByte(corruptedIndex, hello.getByte(corruptedIndex) ^ random.nextInt(1, 256));
    assertThatThrownBy(() -> Handshake.decodeHello(hello))
        .satisfiesAnyOf(
            error -> assertThat(error).isInstanceOf(Handshake.RefusedException.class),
            error ->
                assertThat(error).isInstanceOf(IOException.class).hasMessageContaining("checksum"));
  }

  @Property(tries = 200, seed = "3")
  void framesSurviveAnySplitIntoReads(@ForAll Random random) {
    assertFramesSurviveSplit(random, false);
    assertFramesSurviveSplit(random, true);
  }

  @SuppressWarnings("deprecation") // The type that Netty's own read loop uses.
  private static void assertFramesSurviveSplit(Random random, boolean hasChecksums) {
    List<byte[]> frames = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      frames.add(new byte[random.nextBoolean() ? random.nextInt(3) : random.nextInt(70_000)]);
      random.nextBytes(frames.getLast());
    }
    ByteBuf stream = Unpooled.buffer();
    frames.forEach(
        frame ->
            stream.writeBytes(FrameEncoder.wrapFrame(Unpooled.wrappedBuffer(frame), hasChecksums)));
    var allocator = new UnpooledByteBufAllocator(true);
    var decoder = new FrameDecoder(Network.MAX_FRAME_BYTES);
    if (hasChecksums) {
      decoder.requireChecksums();
    }
    var channel = new EmbeddedChannel(decoder);
    channel.config().setAllocator(allocator);
    ByteBuf sharedBuffer = allocator.directBuffer(128 << 10);
    var selector = new ReadBufferSelector(decoder, sharedBuffer);
    selector.setMode(ReadBufferSelector.Mode.PLAINTEXT);
    RecvByteBufAllocator.Handle reads = selector.newHandle();

    while (stream.isReadable()) {
      ByteBuf buffer = reads.allocate(allocator);
      int available = Math.min(stream.readableBytes(), buffer.writableBytes());
      int[] readSizes = {1, available - random.nextInt(6), random.nextInt(available)};
      int readSize = Math.clamp(readSizes[random.nextInt(readSizes.length)], 1, available);
      channel.writeInbound(buffer.writeBytes(stream, readSize));
    }

    for (byte[] expected : frames) {
      ByteBuf frame = channel.readInbound();
      assertThat(frame).isEqualTo(Unpooled.wrappedBuffer(expected));
      frame.release();
    }
    assertThat(channel.finish()).as("has further frames").isFalse();
    sharedBuffer.release();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }
}
