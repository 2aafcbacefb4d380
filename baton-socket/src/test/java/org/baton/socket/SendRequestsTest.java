package org.baton.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.baton.api.Member;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The frames of named senders that the Python client's own checks would prevent. */
class SendRequestsTest extends SocketTestBase {
  private static final String NAME = "gateway";

  @BeforeEach
  void openName() throws IOException {
    version = LocalSocketServer.PROTOCOL_VERSION;
    startFounderSession();
    client.writeFrames(new FrameBuilder(FrameType.OPEN_NAME).putLong(1).putString(NAME));
    assertThat(client.skipTo(FrameType.NAME_OPENED).getString()).isEqualTo(NAME);
  }

  @Test
  void numbersBehindARefusalMustBeRepeatedOrDiscarded() throws IOException {
    send(2, 1, NAME, Member.MAX_MESSAGE_BYTES + 1);
    send(3, 2, NAME, 1);
    assertRefused(2, "TOO_LARGE");
    send(2, 1, NAME, 1);
    send(3, 3, NAME, 1);
    assertRefused(3, "OUT_OF_ORDER");

    client.writeFrames(new FrameBuilder(FrameType.DISCARD_REFUSED));
    send(3, 3, NAME, 1);

    long number = 0;
    while (number < 3) {
      Frame accepted = client.skipTo(FrameType.NAME_ACCEPTED);
      assertThat(accepted.getString()).isEqualTo(NAME);
      number = accepted.getLong();
    }
    assertThat(member.getSenderNames()).containsEntry(NAME, 3L);
  }

  @Test
  void badRequestsAreNamed() throws IOException {
    send(2, 1, "other", 1);
    assertRefused(2, "NAME_NOT_OPEN");
    client.writeFrames(new FrameBuilder(FrameType.RETIRE_NAME).putLong(2).putString("other"));
    assertRefused(2, "NAME_NOT_OPEN");
    byte[] invalidUtf8 = {(byte) 0xff};
    client.writeFrames(new FrameBuilder(FrameType.OPEN_NAME).putLong(2).putString(invalidUtf8));
    assertRefused(2, "INVALID_NAME");

    send(2, 0, NAME, 1);
    client.assertClosedWith(ErrorCode.PROTOCOL_VIOLATION, "number 0, expected 1 to");
  }

  private void send(long sequence, long number, String name, int payloadBytes) throws IOException {
    var frame = new FrameBuilder(FrameType.SEND_NAMED).putLong(sequence).putLong(number);
    client.writeFrames(frame.putString(name).putBytes(ByteBuffer.allocate(payloadBytes)));
  }

  private void assertRefused(long sequence, String reason) throws IOException {
    Frame refusal = client.skipTo(FrameType.REFUSED);
    assertThat(refusal.getLong()).isEqualTo(sequence);
    assertThat(refusal.getString()).isEqualTo(reason);
  }
}
