package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.ReadBarrierException;
import org.baton.api.Refusal;
import org.baton.api.Snapshot;
import org.baton.api.SubscriberConfig;
import org.baton.api.SubscriptionStart;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the samples of docs/time-and-reads.md. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimeAndReadsTest {
  @TempDir Path directory;

  /** A message is an order's lifetime in microseconds. */
  static class Orders implements Application {
    final Map<Long, Long> deadlinesByIndex = new ConcurrentHashMap<>();
    final List<String> expiries = new CopyOnWriteArrayList<>();

    @Override
    public void onMessage(Message message) {
      long lifetimeMicros = message.payload().getLong();
      deadlinesByIndex.put(message.index(), message.timestampMicros() + lifetimeMicros);
    }

    @Override
    public void onTick(long timestampMicros) {
      if (deadlinesByIndex.values().removeIf(deadline -> deadline <= timestampMicros)) {
        expiries.add(timestampMicros + " " + deadlinesByIndex);
      }
    }

    @Override
    public Snapshot takeSnapshot() {
      Map<Long, Long> copy = Map.copyOf(deadlinesByIndex);
      return output -> {
        var data = new DataOutputStream(output);
        data.writeInt(copy.size());
        for (Map.Entry<Long, Long> entry : copy.entrySet()) {
          data.writeLong(entry.getKey());
          data.writeLong(entry.getValue());
        }
      };
    }

    @Override
    public void restore(long index, InputStream snapshot) throws IOException {
      var data = new DataInputStream(snapshot);
      for (int remaining = data.readInt(); remaining > 0; remaining--) {
        deadlinesByIndex.put(data.readLong(), data.readLong());
      }
    }
  }

  @BeforeEach
  void installGroup() {
    Baton.createCredentials(directory, "orders");
    Baton.authorizeFounding(directory.resolve("first"));
  }

  private MemberConfig createConfig(String name, List<String> seeds) {
    return MemberConfig.builder("orders", "127.0.0.1:0")
        .credentials(Credentials.inDirectory(directory, "member"))
        .dataDirectory(directory.resolve(name))
        .archiveMembers(1)
        .seeds(seeds)
        .build();
  }

  private Member foundGroup(Application application) {
    Member founder = Baton.found(createConfig("first", List.of()), application);
    founder.whenJoined().join();
    return founder;
  }

  private static void sendOrder(Member member, long lifetimeMicros) {
    member.multicast(ByteBuffer.allocate(8).putLong(0, lifetimeMicros)).join();
  }

  @Test
  void orderExpiresAtOneTickOnAJoinerASubscriberAndAfterARestart() throws Exception {
    Orders ofFounder = new Orders();
    Orders orders = new Orders();
    Orders ofSubscriber = new Orders();
    try (Member founder = foundGroup(ofFounder)) {
      long startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
      sendOrder(founder, 3_600_000_000L);
      List<String> seeds = List.of(founder.getSelf().address());
      try (Member member = Baton.join(createConfig("second", seeds), orders)) {
        member.whenJoined().get();

        member.readBarrier().get();
        int openCount = orders.deadlinesByIndex.size();

        assertThat(openCount).isOne();
        assertThat(orders.deadlinesByIndex.get(1L) - 3_600_000_000L)
            .isBetween(startMicros - 1_000_000, startMicros + 60_000_000);
        sendOrder(member, 1);
        waitUntil(() -> !orders.expiries.isEmpty());
        member.leave().get();
      }
      Credentials readOnly = Credentials.inDirectory(directory, "subscriber");
      var config = new SubscriberConfig("orders", "audit", seeds, readOnly);
      try (var _ = Baton.subscribe(config, SubscriptionStart.oldest(), ofSubscriber)) {
        waitUntil(() -> !ofSubscriber.expiries.isEmpty());
      }
      founder.shutDownGroup().get();
      founder.whenTerminated().get();
    }
    Orders afterRestart = new Orders();
    foundGroup(afterRestart).close();

    assertThat(orders.expiries).hasSize(1);
    assertThat(List.of(ofFounder, ofSubscriber, afterRestart))
        .allSatisfy(other -> assertThat(other.expiries).isEqualTo(orders.expiries));
  }

  @Test
  void waitForABarrierInACallbackThrows() {
    var self = new CompletableFuture<Member>();
    var failure = new CompletableFuture<Throwable>();
    try (Member member =
        foundGroup(_ -> failure.complete(catchThrowable(self.join().readBarrier()::join)))) {
      self.complete(member);
      sendOrder(member, 0);

      assertThat(failure.join())
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContaining("must not wait for the future of readBarrier");
      assertThat(member.readBarrier().join()).isOne();
    }
  }

  @Test
  void closeFailsABarrierThatWaitsForACallback() {
    var release = new CompletableFuture<Boolean>();
    Member member = foundGroup(_ -> release.join());
    sendOrder(member, 0);
    CompletableFuture<Long> barrier = member.readBarrier();
    member.close();

    assertThatThrownBy(barrier::join)
        .cause()
        .isInstanceOfSatisfying(
            ReadBarrierException.class,
            error -> assertThat(error.getReason()).isEqualTo(Refusal.TERMINATED));
    release.complete(true);
  }

  @Test
  void invalidTickIntervalThrowsAndReleasesTheDataDirectory() {
    var orders =
        new Orders() {
          @Override
          public Optional<Duration> getTickInterval() {
            return Optional.of(Duration.ofMillis(1));
          }
        };

    assertThatThrownBy(() -> foundGroup(orders))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessage("the tick interval must be from 100 ms to 1 h, but is 1 ms");
    foundGroup(new Orders()).close();
  }
}
