package org.baton.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class TickAndBarrierTest extends SocketTestBase {
  private TestClient connectWithTicks(int intervalMillis) throws IOException {
    TestClient connected = addResource(new TestClient(path));
    connected.writeFrames(
        TestClient.createHello(LocalSocketServer.PROTOCOL_VERSION, TestClient.GROUP)
            .putInt(intervalMillis));
    return connected;
  }

  @Test
  void barrierReplyFollowsTheMessagesThatItCovers() throws IOException {
    startFounderSession();
    client.writeFrames(TestClient.createSend(1, "order"));
    client.skipTo(FrameType.MESSAGE);
    client.writeFrames(new FrameBuilder(FrameType.READ_BARRIER).putLong(7));

    Frame reply = client.skipTo(FrameType.BARRIER_PASSED);
    assertThat(reply.getLong()).isEqualTo(7);
    assertThat(reply.getLong()).isEqualTo(1);
  }

  @Test
  void barrierWithoutARequestIdIsAViolation() throws IOException {
    startFounderSession();
    client.writeFrames(new FrameBuilder(FrameType.READ_BARRIER));

    client.assertClosedWith(ErrorCode.PROTOCOL_VIOLATION, "READ_BARRIER");
  }

  @Test
  void clientWithAnIntervalReceivesTicks() throws IOException {
    TestClient ticking = connectWithTicks(100);
    ClientSession first = server.acceptSession().join();
    first.attach(addResource(foundGroup(first)));

    long firstMicros = ticking.skipTo(FrameType.TICK).getLong();
    assertThat(ticking.skipTo(FrameType.TICK).getLong()).isGreaterThan(firstMicros);
  }

  @Test
  void clientWithoutAnIntervalReceivesNoTick() throws IOException {
    startFounderSession();
    session.onTick(1);
    client.writeFrames(new FrameBuilder(FrameType.GET_STATUS));

    for (Frame frame = client.readFrame();
        frame.type() != FrameType.STATUS;
        frame = client.readFrame()) {
      assertThat(frame.type()).isNotEqualTo(FrameType.TICK);
    }
  }

  @Test
  void invalidTickIntervalIsAViolation() throws IOException {
    connectWithTicks(99)
        .assertClosedWith(ErrorCode.PROTOCOL_VIOLATION, "from 100 ms to 1 h, but is 99 ms");
    connectWithTicks(-1).assertClosedWith(ErrorCode.PROTOCOL_VIOLATION, "but is 4294967295 ms");
  }
}
