package org.baton.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;

/** A blocking client that works with raw frames. */
final class TestClient implements AutoCloseable {
  static final String GROUP = "test";

  final SocketChannel channel;
  private final InputStream input;

  TestClient(Path path) throws IOException {
    channel = SocketChannel.open(UnixDomainSocketAddress.of(path));
    input = new BufferedInputStream(Channels.newInputStream(channel), 256 << 10);
  }

  static FrameBuilder createHello(int version, String group) {
    return new FrameBuilder(FrameType.HELLO).putInt(version).putString(group).putBoolean(true);
  }

  static FrameBuilder createSend(long sequence, String payload) {
    return new FrameBuilder(FrameType.SEND).putLong(sequence).putBytes(UTF_8.encode(payload));
  }

  void writeFrames(FrameBuilder frames) throws IOException {
    writeBytes(frames.toBuffer());
  }

  void writeBytes(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes);
    }
  }

  /** Returns null at the end of the stream. */
  Frame readFrame() throws IOException {
    try {
      return Frame.readFrom(input, Integer.MAX_VALUE);
    } catch (SocketException _) {
      // The server closed the connection with unread input.
      return null;
    }
  }

  Frame skipTo(FrameType type) throws IOException {
    while (true) {
      Frame frame = readFrame();
      assertThat(frame).as("a frame of type %s", type).isNotNull();
      if (frame.type() == type) {
        return frame;
      }
    }
  }

  void assertClosedWith(ErrorCode code, String detail) throws IOException {
    Frame error = skipTo(FrameType.ERROR);
    assertThat(error.getString()).isEqualTo(code.name());
    assertThat(error.getString()).contains(detail);
    assertThat(readFrame()).isNull();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
