package org.baton.core.member.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.core.state.Deployment;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;

/** Virtual time, and frames between {@link FakeMember}s with seeded faults. */
final class FakeNetwork {
  static final long DELAY_NANOS = MILLISECONDS.toNanos(1);

  private record Event(long nanos, long sequence, Runnable action) {}

  final Random random;
  final Map<Peer, FakeMember> members = new LinkedHashMap<>();

  /** The probability of each of loss, duplication, reordering and, for chunks, corruption. */
  double faultProbability;

  /** The rate at which each member receives chunks. */
  long bulkBytesPerSecond = Long.MAX_VALUE;

  private final Map<Peer, Long> linkIdleNanos = new LinkedHashMap<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long lastSequence;

  FakeNetwork(long seed) {
    random = new Random(seed);
  }

  long getNanos() {
    return nowNanos;
  }

  boolean drawFault() {
    return random.nextDouble() < faultProbability;
  }

  void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, ++lastSequence, action));
  }

  void transmitBulk(Peer destination, long byteCount, Consumer<FakeMember> delivery) {
    long idleNanos =
        Math.max(linkIdleNanos.getOrDefault(destination, 0L), nowNanos)
            + SECONDS.toNanos(byteCount) / bulkBytesPerSecond;
    linkIdleNanos.put(destination, idleNanos);
    schedule(idleNanos - nowNanos, () -> transmit(destination, delivery));
  }

  void transmit(Peer destination, Consumer<FakeMember> delivery) {
    FakeMember member = members.get(destination);
    int copyCount = drawFault() ? 0 : drawFault() ? 2 : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      long delayNanos = drawFault() ? random.nextLong(500 * DELAY_NANOS) : DELAY_NANOS;
      member.schedule(delayNanos, () -> delivery.accept(member));
    }
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineNanos = nowNanos + SECONDS.toNanos(600);
    while (!condition.getAsBoolean()) {
      assertThat(events).as("pending events").isNotEmpty();
      assertThat(nowNanos).as("virtual time").isLessThan(deadlineNanos);
      Event event = events.poll();
      nowNanos = event.nanos();
      event.action().run();
    }
  }

  void runFor(Duration duration) {
    AtomicBoolean elapsed = new AtomicBoolean();
    schedule(duration.toNanos(), () -> elapsed.set(true));
    runUntil(elapsed::get);
  }

  /** Returns a state in which the first voter is the only coordinator. */
  static GroupState createState(List<Peer> voters, List<Peer> learners, Deployment deployment) {
    Roles roles = new Roles(voters.subList(0, 1), List.of());
    return new GroupState(
        new Membership(1, voters, learners, roles, List.of(), List.of()),
        deployment,
        Optional.empty());
  }
}
