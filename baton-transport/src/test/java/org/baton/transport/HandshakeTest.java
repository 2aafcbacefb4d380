package org.baton.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.transport.Handshake.Purpose;
import org.baton.transport.Handshake.RefusedException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  private static final int VERSION_OFFSET = 8;

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final TestNode server = cluster.addNode();

  @Test
  void refusesAnotherGroupWithOneLineReason() {
    cluster.group = "other\ngroup";
    TestNode client = cluster.addNode();
    client.sendText(server.getSeedPeer(), "join");
    cluster.pollUntil(() -> !client.refusals.isEmpty());

    assertThat(client.refusals)
        .containsExactly("group 'other group' differs from the member's group, 'orders'");
    assertThat(client.downPeers).isEmpty();
    assertThat(server.frames).isEmpty();
    assertThat(server.getCounter("handshakes_refused")).isOne();
    assertThat(server.getCounter("other_group_handshakes")).isOne();
  }

  @Test
  void refusesAnotherWireVersion() throws IOException {
    assertRefused(
        updateChecksum(RawClient.createHello(Purpose.CONTROL).setShort(VERSION_OFFSET, 999)),
        "wire version 999 differs from the member's, " + Handshake.WIRE_VERSION);
  }

  @Test
  void skipsTheFieldsOfALaterRelease() throws IOException {
    ByteBuf hello = RawClient.createHello(Purpose.CONTROL);
    ByteBuf extended = updateChecksum(hello.copy().writeLong(7));

    assertThat(Handshake.decodeHello(extended.skipBytes(FrameDecoder.PREFIX_BYTES)))
        .isEqualTo(Handshake.decodeHello(hello.skipBytes(FrameDecoder.PREFIX_BYTES)));
    ByteBuf reply = updateChecksum(Handshake.encodeAcceptance(server.peer).writeLong(7));
    assertThat(Handshake.decodeReply(reply.skipBytes(FrameDecoder.PREFIX_BYTES)))
        .isEqualTo(server.peer);
  }

  @Test
  void refusesAnotherProtocol() throws IOException {
    assertRefused(
        Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n", US_ASCII), "no plaintext Baton handshake");
  }

  @Test
  void refusesTruncatedHello() throws IOException {
    assertRefused(
        updateChecksum(RawClient.createHello(Purpose.CONTROL).setInt(0, 14).writerIndex(18)),
        "the handshake is malformed");
  }

  @Test
  void ignoresFrameThatFollowsRefusedHello() throws IOException {
    ByteBuf hello =
        updateChecksum(RawClient.createHello(Purpose.CONTROL).setShort(VERSION_OFFSET, 999));
    assertRefused(hello.writeBytes(RawClient.createHello(Purpose.CONTROL)), "wire version 999");
    assertThat(server.getCounter("connections_established")).isZero();
  }

  @Test
  void refusesNamesThatExceedHandshakeFrame() {
    MemberConfig config =
        MemberConfig.builder("g", "127.0.0.1:0").memoryOnly().disableSecurity().build();
    try (TcpNetwork network = TcpNetwork.bind(config)) {
      assertThatThrownBy(() -> network.start(new Peer(1, "n".repeat(5000), "", ""), server))
          .hasMessageContaining("5001 characters together; the limit is 4096");
    }
  }

  @Test
  void acceptsNoConnectionThatClosesDuringReply() {
    List<Object> outcomes = new ArrayList<>();
    var listener =
        new ServerHandshake.Listener() {
          @Override
          public void onAccepted(Channel channel, Handshake.Hello hello) {
            outcomes.add(hello);
          }

          @Override
          public void onRefused(Channel channel, String reason, boolean isOtherGroup) {
            outcomes.add(reason);
          }
        };
    var resetOnFlush =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {
            context.close();
          }
        };
    var channel =
        new EmbeddedChannel(
            resetOnFlush, new ServerHandshake(server.peer, TestCluster.GROUP, null, listener));

    channel.writeInbound(RawClient.createHello(Purpose.BULK).skipBytes(FrameDecoder.PREFIX_BYTES));

    assertThat(channel.isOpen()).isFalse();
    assertThat(outcomes).isEmpty();
  }

  @Test
  void exchangesRefusalsWithWireVersion6() throws IOException {
    ByteBuf hello = RawClient.createHello(Purpose.CONTROL).setShort(VERSION_OFFSET, 6);
    assertRefused(removeChecksum(hello), "wire version 6 differs");

    ByteBuf reply = removeChecksum(Handshake.encodeRejection(new RefusedException("version 7")));
    assertThatThrownBy(() -> Handshake.decodeReply(reply.skipBytes(FrameDecoder.PREFIX_BYTES)))
        .isInstanceOf(RefusedException.class)
        .hasMessage("version 7");
  }

  private static ByteBuf removeChecksum(ByteBuf frame) {
    frame.writerIndex(frame.writerIndex() - FrameChecksum.BYTES);
    return frame.setInt(0, frame.writerIndex() - FrameDecoder.PREFIX_BYTES);
  }

  private static ByteBuf updateChecksum(ByteBuf frame) {
    int start = FrameDecoder.PREFIX_BYTES;
    int end = frame.writerIndex() - FrameChecksum.BYTES;
    return frame.setInt(end, FrameChecksum.computeChecksum(frame.nioBuffer(start, end - start)));
  }

  private void assertRefused(ByteBuf hello, String reason) throws IOException {
    try (RawClient client = RawClient.connect(server)) {
      assertThatThrownBy(() -> cluster.pollDuring(() -> client.exchangeHandshake(hello)))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining(reason);
      assertThat(client.socket().getInputStream().read()).isEqualTo(-1);
    }
    assertThat(server.getCounter("handshakes_refused")).isOne();
    assertThat(server.frames).isEmpty();
  }
}
