package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import org.baton.transport.Handshake.PeerAbsentException;
import org.baton.transport.Handshake.Purpose;
import org.baton.transport.TestNode.Frame;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Without TLS, the transport's own checksums must reject what a path has damaged. */
class DamagedFrameTest {
  private static final byte[] CONTENT = {1, 2, 3};

  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  void everyFlippedBitOfAFrameClosesItsConnection() throws Exception {
    TestNode server = cluster.addNode();
    ByteBuf frame = RawClient.encodeFrames(List.of(CONTENT));
    int bitCount = frame.readableBytes() * Byte.SIZE;

    for (int bitIndex = 0; bitIndex < bitCount; bitIndex++) {
      writeUntilRejected(server, frame.copy().writeBytes(flipBit(frame, bitIndex)));
    }

    assertThat(server.frames).map(Frame::content).hasSize(bitCount).containsOnly(CONTENT);
  }

  @Test
  void cutFrameIsNotCompletedByTheNextOne() throws Exception {
    TestNode server = cluster.addNode();
    ByteBuf stream = RawClient.encodeFrames(List.of(new byte[100])).writerIndex(50);

    writeUntilRejected(server, stream.writeBytes(RawClient.encodeFrames(List.of(new byte[100]))));

    assertThat(server.frames).isEmpty();
  }

  @Test
  void noDamagedHelloIsDecodedOrRefused() {
    ByteBuf hello = RawClient.createHello(Purpose.CONTROL).skipBytes(FrameDecoder.PREFIX_BYTES);
    for (int bitIndex = 0; bitIndex < hello.readableBytes() * Byte.SIZE; bitIndex++) {
      ByteBuf damaged = flipBit(hello, bitIndex);
      assertThatThrownBy(() -> Handshake.decodeHello(damaged))
          .isExactlyInstanceOf(IOException.class);
    }
  }

  @Test
  void noDamagedReplyIsDecoded() {
    for (ByteBuf reply :
        List.of(
            Handshake.encodeAcceptance(RawClient.PEER),
            Handshake.encodeRejection(new PeerAbsentException("absent")))) {
      reply.skipBytes(FrameDecoder.PREFIX_BYTES);
      for (int bitIndex = 0; bitIndex < reply.readableBytes() * Byte.SIZE; bitIndex++) {
        ByteBuf damaged = flipBit(reply, bitIndex);
        assertThatThrownBy(() -> Handshake.decodeReply(damaged))
            .isExactlyInstanceOf(IOException.class);
      }
    }
  }

  private void writeUntilRejected(TestNode server, ByteBuf stream) throws Exception {
    long expectedCount = server.getCounter("malformed_frames") + 1;
    try (RawClient client = RawClient.connect(server)) {
      cluster.pollDuring(() -> client.exchangeHandshake(RawClient.createHello(Purpose.CONTROL)));
      client.writeBytes(stream);
      cluster.pollUntil(() -> server.getCounter("malformed_frames") == expectedCount);
    }
  }

  private static ByteBuf flipBit(ByteBuf original, int bitIndex) {
    ByteBuf copy = original.copy();
    int byteIndex = bitIndex / Byte.SIZE;
    return copy.setByte(byteIndex, copy.getByte(byteIndex) ^ (1 << (bitIndex % Byte.SIZE)));
  }
}
