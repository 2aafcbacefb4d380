package org.baton.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.baton.api.Application;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.Snapshot;
import org.junit.jupiter.api.Test;

/**
 * Clients that read nothing because a snapshot occupies them, outside of the member's callbacks.
 */
class BusyClientTest extends SocketTestBase {
  private final Semaphore takenSnapshots = new Semaphore(0);

  private final class Donor implements Application {
    @Override
    public void onMessage(Message message) {}

    @Override
    public Snapshot takeSnapshot() {
      takenSnapshots.release();
      return output -> output.write(1);
    }

    @Override
    public void restore(long index, InputStream snapshot) {}
  }

  private record Joiner(TestClient client, ClientSession session, Member member) {}

  /** The cases share one group, because an eviction takes 10 s. */
  @Test
  void onlyTheClientWithoutSnapshotWorkIsEvicted() throws Exception {
    Member founder = addResource(foundGroup(new Donor()));
    for (int i = 0; i < 4; i++) {
      addResource(joinGroup(founder, new Donor())).whenJoined().get();
    }
    Joiner hung = startJoiner(founder);
    Joiner writing = startJoiner(founder);
    for (Joiner joiner : List.of(hung, writing)) {
      finishJoin(joiner);
    }
    for (int i = 0; i < 5; i++) { // Shows that their restores have ended.
      founder.multicast(new byte[Member.MAX_MESSAGE_BYTES]).get();
      for (Joiner joiner : List.of(hung, writing)) {
        joiner.client().skipTo(FrameType.MESSAGE);
      }
    }

    Thread.ofPlatform().daemon().start(writing.session()::takeSnapshot);
    long requestId = writing.client().skipTo(FrameType.SNAPSHOT_REQUEST).getLong();

    for (int roundsAfterEviction = 0; roundsAfterEviction < 15; ) {
      writing.client().writeFrames(new FrameBuilder(FrameType.SNAPSHOT_CHUNK).putLong(requestId));
      founder.offer(ByteBuffer.allocate(200_000));
      Thread.sleep(100);
      roundsAfterEviction += founder.getStatus().departures().isEmpty() ? 0 : 1;
    }

    assertThat(founder.getStatus().departures())
        .map(it -> it.member())
        .containsExactly(hung.member().getSelf());
  }

  /** The joiner has its donor, and is no donor itself before {@link #finishJoin}. */
  private Joiner startJoiner(Member seed) throws Exception {
    path = Files.createTempDirectory(directory, "").resolve("member.sock");
    server = addResource(new LocalSocketServer(path, Set.of(), createConfig()));
    client = connectClient();
    session = server.acceptSession().join();
    takenSnapshots.drainPermits();
    member = addResource(joinGroup(seed, session));
    takenSnapshots.acquire();
    return new Joiner(client, session, member);
  }

  private static void finishJoin(Joiner joiner) throws Exception {
    joiner.session().attach(joiner.member());
    joiner.client().skipTo(FrameType.RESTORE_END);
    joiner.client().writeFrames(new FrameBuilder(FrameType.RESTORED));
    joiner.member().whenJoined().get();
  }
}
