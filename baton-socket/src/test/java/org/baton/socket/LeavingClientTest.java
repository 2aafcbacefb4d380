package org.baton.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Departure;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.Snapshot;
import org.baton.runtime.BatonRuntime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that has shut down its sending side reports no consumption, and reads 4 kB/s. */
class LeavingClientTest extends SocketTestBase {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int RETENTION_BYTES = 8 << 20;
  private static final int PAYLOAD_BYTES = 1 << 10;

  private Member founder;

  private static final class EmptyState implements Application {
    @Override
    public void onMessage(Message message) {}

    @Override
    public Snapshot takeSnapshot() {
      return _ -> {};
    }

    @Override
    public void restore(long index, InputStream snapshot) {}
  }

  @BeforeEach
  void startGroup() throws IOException {
    founder =
        addResource(
            BatonRuntime.foundTemporaryGroup(createArchiveConfig("founder"), new EmptyState()));
    founder.whenJoined().join();
    String seed = founder.getSelf().address();
    addResource(Baton.join(createArchiveConfig("second", seed), new EmptyState()))
        .whenJoined()
        .join();
    startSession(application -> Baton.join(createArchiveConfig("leaver", seed), application));
    client.skipTo(FrameType.RESTORE_END);
    client.writeFrames(new FrameBuilder(FrameType.RESTORED));
    member.whenJoined().join();
  }

  @Test
  void slowLeaverWithABacklogInMemoryIsNotEvicted() throws Exception {
    sendBacklog(RETENTION_BYTES / 4);

    assertSlowLeaverIsNotEvicted();

    assertThat(client.skipTo(FrameType.TERMINATED).getString()).isEqualTo("LEFT");
  }

  @Test
  void slowLeaverWithABacklogInTheArchivesIsNotEvicted() throws Exception {
    sendBacklog(RETENTION_BYTES);

    assertSlowLeaverIsNotEvicted();
  }

  private void assertSlowLeaverIsNotEvicted() throws Exception {
    client.channel.shutdownOutput();
    session.whenInputEnded().join();
    var _ = member.leave();

    for (int i = 0; i < 120 && founder.getStatus().departures().isEmpty(); i++) {
      client.skipTo(FrameType.MESSAGE);
      Thread.sleep(250);
    }

    assertThat(founder.getStatus().departures()).allMatch(Departure::voluntary);
  }

  private MemberConfig createArchiveConfig(String name, String... seeds) {
    return MemberConfig.builder(TestClient.GROUP, "127.0.0.1:0")
        .disableSecurity()
        .dataDirectory(directory.resolve(name))
        .sendBufferBytes(RETENTION_BYTES / 4)
        .retentionBytes(RETENTION_BYTES)
        .seeds(List.of(seeds))
        .build();
  }

  private void sendBacklog(int byteCount) throws InterruptedException {
    var random = new Random(1);
    byte[] payload = new byte[PAYLOAD_BYTES];
    int messageCount = byteCount / PAYLOAD_BYTES;
    for (int i = 0; i < messageCount; i++) {
      random.nextBytes(payload);
      while (founder.offer(ByteBuffer.wrap(payload)) < 0) {
        founder.awaitCapacity(PAYLOAD_BYTES, TIMEOUT);
      }
    }
    await().atMost(TIMEOUT).until(() -> member.getStatus().orderedIndex() == messageCount);
  }
}
