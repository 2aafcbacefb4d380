package org.baton.core.member.delivery;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Peer;
import org.baton.api.View;
import org.baton.core.member.transfer.SnapshotDelay;
import org.junit.jupiter.api.Test;

class SnapshotAllowanceTest implements DeliveryQueue.Observer {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Long> delaySeconds = new ArrayList<>();
  private long nowNanos;
  private final DeliveryQueue queue =
      new DeliveryQueue(
          new Peer(1, "a", "host", "127.0.0.1:1", 0),
          _ -> {},
          tasks::add,
          new SnapshotDelay(() -> nowNanos),
          this);

  @Test
  void delayStartsAgainOnceTheApplicationHasCaughtUp() {
    takeSnapshots(42);
    takeSnapshots(42);

    assertThat(delaySeconds).containsExactly(42L, 42L);
  }

  @Test
  void eachOfConsecutiveSnapshotsIsExcusedUpToTheLimit() {
    takeSnapshots(42, 42, 100);

    assertThat(delaySeconds).containsExactly(42L, 84L, 144L);
  }

  private void takeSnapshots(long... durationsSeconds) {
    queue.skipRestore();
    for (long seconds : durationsSeconds) {
      queue.runBetweenSlots(
          0,
          (_, _) -> {
            nowNanos += SECONDS.toNanos(seconds);
            delaySeconds.add(NANOSECONDS.toSeconds(queue.getSnapshotDelayNanos()));
          });
    }
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Override
  public void onJoining() {}

  @Override
  public void onJoined(View view) {}

  @Override
  public void onCallbackFailed(Throwable cause) {
    throw new AssertionError(cause);
  }
}
