package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.transport.Handshake.Hello;
import org.baton.transport.Handshake.Purpose;

/** A blocking socket to a test node, for input that a network never sends. */
record RawClient(Socket socket) implements AutoCloseable {
  static final Peer PEER = new Peer(99, "raw", "localhost", "127.0.0.1:0");

  static RawClient connect(TestNode node) throws IOException {
    var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), node.network.getPort());
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    return new RawClient(socket);
  }

  static ByteBuf createHello(Purpose purpose) {
    return Handshake.encodeHello(new Hello(purpose, Network.ANY_ID, TestCluster.GROUP, PEER));
  }

  /** Returns {@code frames} as a connection without TLS carries them. */
  static ByteBuf encodeFrames(List<byte[]> frames) {
    ByteBuf stream = Unpooled.buffer();
    frames.forEach(
        frame -> stream.writeBytes(FrameEncoder.wrapFrame(Unpooled.wrappedBuffer(frame), true)));
    return stream;
  }

  void writeBytes(ByteBuf bytes) throws IOException {
    socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
  }

  /** Returns the accepting peer, or throws the node's reason for a refusal. */
  Peer exchangeHandshake(ByteBuf hello) throws IOException {
    writeBytes(hello);
    var input = new DataInputStream(socket.getInputStream());
    return Handshake.decodeReply(Unpooled.wrappedBuffer(input.readNBytes(input.readInt())));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
