package org.baton.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.baton.core.member.history.HistoryCursor;
import org.baton.subscriber.SubscriberLink;
import org.baton.subscriber.SubscriberServer;
import org.baton.subscriber.SubscriptionMessage.Fetch;
import org.junit.jupiter.api.Test;

/** A subscriber sends continuations, and its link sends a reply only when the test says so. */
final class SubscriberServerTest {
  private static final Duration REPLY_TIME = Duration.ofSeconds(1);

  private static final class BlockedLink implements SubscriberLink {
    final SubscriberLink.Listener session;
    final ArrayDeque<Runnable> sendCompletions = new ArrayDeque<>();
    boolean closed;

    BlockedLink(SubscriberLink.Listener session) {
      this.session = session;
    }

    void receiveFetches(int fetchCount, boolean continuesReply) {
      for (int index = 0; index < fetchCount; index++) {
        session.onFrame(new Fetch("test", HistoryCursor.LIVE, 0, 0, continuesReply).encode());
      }
    }

    @Override
    public void send(ByteBuf frame, Runnable onSent) {
      frame.release();
      sendCompletions.add(onSent);
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  @Test
  void memberHoldsOneReplyForAStoppedSubscriber() {
    runScript(
        (cluster, link) -> {
          link.receiveFetches(1, false);
          link.receiveFetches(3, true);
          for (int index = 0; index < 4; index++) {
            cluster.runFor(REPLY_TIME);
            assertThat(link.sendCompletions).hasSize(1);
            link.sendCompletions.remove().run();
          }

          cluster.runFor(REPLY_TIME);
          assertThat(link.sendCompletions).isEmpty();
          assertThat(link.closed).isFalse();
        });
  }

  @Test
  void ninthWaitingContinuationClosesTheLink() {
    runScript(
        (_, link) -> {
          link.receiveFetches(1, false);
          link.receiveFetches(8, true);
          assertThat(link.closed).isFalse();

          link.receiveFetches(1, true);

          assertThat(link.closed).isTrue();
        });
  }

  @Test
  void continuationAsTheFirstRequestClosesTheLink() {
    runScript(
        (_, link) -> {
          link.receiveFetches(1, true);

          assertThat(link.closed).isTrue();
        });
  }

  private static void runScript(BiConsumer<Cluster, BlockedLink> script) {
    ClusterSettings settings =
        ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 8 << 20));
    Outcome outcome =
        new Simulation(1, settings, null)
            .run(
                Cluster::startInitialMembers,
                cluster -> {
                  cluster.runFor(Duration.ofSeconds(3));
                  SimulatedMember member = cluster.listActive().getFirst();
                  var server =
                      new SubscriberServer(
                          member.getSelf(),
                          member.getHistoryFeed(),
                          new SubscriberNetwork(cluster, cluster.getWorld().splitRandom())
                              .createScheduler(Runnable::run),
                          member.getProcess().getDiskExecutor(),
                          SubscriberNetwork.ALLOCATOR);
                  var link = new BlockedLink(server.createSession());
                  link.session.onOpened(link);
                  script.accept(cluster, link);
                });

    assertThat(outcome.violations()).isEmpty();
  }
}
