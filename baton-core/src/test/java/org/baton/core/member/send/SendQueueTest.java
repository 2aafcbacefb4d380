package org.baton.core.member.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.core.credit.CostLedger.computeCost;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.Member;
import org.baton.api.MessageId;
import org.baton.api.Refusal;
import org.baton.api.SendResult;
import org.baton.core.block.RunBytes;
import org.baton.core.block.SealedRun;
import org.baton.core.platform.Platform.ThreadRole;
import org.baton.core.state.Command.Credit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SendQueueTest {
  private static final int CAPACITY_BYTES = 2 * Member.MAX_MESSAGE_BYTES;
  private static final long SENDER_ID = 7;

  private final AtomicInteger wakeCount = new AtomicInteger();
  private final SendQueue queue =
      new SendQueue(
          SENDER_ID,
          CAPACITY_BYTES,
          System::nanoTime,
          Runnable::run,
          () -> ThreadRole.OTHER,
          wakeCount::incrementAndGet);

  private long offerBytes(int length) {
    return queue.offer(ByteBuffer.allocate(length));
  }

  @Test
  void queuedResultsCauseBackpressureExceptOnTheResultThread() {
    List<Runnable> resultTasks = new ArrayList<>();
    var role = new AtomicReference<>(ThreadRole.OTHER);
    var slowQueue =
        new SendQueue(SENDER_ID, CAPACITY_BYTES, () -> 0, resultTasks::add, role::get, () -> {});
    slowQueue.open();
    slowQueue.applyCredit(new Credit(1, 0, 0, 1, 1, 1, Long.MAX_VALUE, Credit.Load.LIGHT), 0);
    ByteBuffer payload = ByteBuffer.allocate(1);
    int maxResultCount = CAPACITY_BYTES / SendQueue.RESULT_BYTES;
    for (int sequence = 1; sequence <= maxResultCount; sequence++) {
      assertThat(slowQueue.multicast(payload)).isNotDone();
      slowQueue.acceptUpTo(slowQueue.pollRun().getLastSequence(), 1, 1);
    }

    assertThat(slowQueue.offer(payload)).isEqualTo(Refusal.BACKPRESSURE.code());
    role.set(ThreadRole.RESULT);
    assertThat(slowQueue.offer(payload)).isPositive();
    role.set(ThreadRole.OTHER);
    resultTasks.forEach(Runnable::run);
    assertThat(slowQueue.offer(payload)).isPositive();
  }

  @Test
  void refusalsConsumeNoSequenceNumber() {
    assertThat(offerBytes(1)).isEqualTo(Refusal.NOT_JOINED.code());
    queue.open();
    assertThat(offerBytes(Member.MAX_MESSAGE_BYTES + 1)).isEqualTo(Refusal.TOO_LARGE.code());
    assertThat(offerBytes(Member.MAX_MESSAGE_BYTES)).isEqualTo(1);
    assertThat(offerBytes(Member.MAX_MESSAGE_BYTES)).isEqualTo(Refusal.BACKPRESSURE.code());
    queue.setMajority(false);
    assertThat(offerBytes(1)).isEqualTo(Refusal.NO_MAJORITY.code());
    queue.setMajority(true);
    assertThat(offerBytes(0)).isEqualTo(2);
    queue.close();
    assertThat(queue.multicast(ByteBuffer.allocate(1)))
        .isCompletedWithValue(new SendResult.Refused(Refusal.TERMINATED));
  }

  private void grantCredit(long paceIndex, long share, long maxQueuedCost) {
    queue.applyCredit(
        new Credit(paceIndex, 0, 0, 1, share, share, maxQueuedCost, Credit.Load.SATURATED), 0);
  }

  @BeforeEach
  void grantAmpleCredit() {
    grantCredit(0, Integer.MAX_VALUE, Long.MAX_VALUE);
  }

  @Test
  void creditLimitsTheQueueUntilTheOverloadEnds() {
    queue.open();
    grantCredit(0, 1, 100 * computeCost(1, SealedRun.LENGTH_BYTES + 1));
    assertThat(countAdmitted(queue, 1000)).isEqualTo(100);

    grantCredit(0, 1, Long.MAX_VALUE);
    assertThat(countAdmitted(queue, 1000)).isEqualTo(1000);
  }

  @Test
  void acceptedMessagesUseCreditUntilThePacePassesThem() {
    queue.open();
    grantCredit(0, computeCost(2, 100), Long.MAX_VALUE);
    IntStream.of(46, 46, 46, 46).forEach(this::offerBytes);
    queue.acceptUpTo(queue.pollRun().getLastSequence(), 11, 20);
    assertThat(queue.pollRun()).isNull();
    assertThat(queue.getDemand()).isEqualTo(computeCost(4, 200));
    assertThat(queue.isWaitingForCredit()).isTrue();

    wakeCount.set(0);
    grantCredit(15, computeCost(2, 100), Long.MAX_VALUE);
    assertThat(wakeCount).hasValue(1);
    assertThat(queue.pollRun().getLastSequence()).isEqualTo(3);
  }

  @Test
  void repeatsOnlyUnacceptedRunsWithTheirBoundaries() {
    queue.open();
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      offerBytes(1);
      offerBytes(1);
      queue.pollRun();
    }
    offerBytes(1);
    queue.repeatUnacceptedRuns();
    queue.acceptUpTo(2, 1, 2);

    assertThat(Stream.generate(queue::pollRun).takeWhile(Objects::nonNull))
        .map(SealedRun::getFirstSequence)
        .containsExactly(3L, 5L, 7L);
  }

  private static long countAdmitted(SendQueue queue, int offerCount) {
    return IntStream.range(0, offerCount)
        .filter(_ -> queue.offer(ByteBuffer.allocate(1)) > 0)
        .count();
  }

  @Test
  void runsRespectMaxBytesButHoldAtLeastOneMessage() {
    queue.open();
    int half = SealedRun.MAX_BYTES / 2 - SealedRun.LENGTH_BYTES;
    IntStream.of(half, half, half, SealedRun.MAX_BYTES, half).forEach(this::offerBytes);

    assertThat(Stream.generate(queue::pollRun).takeWhile(Objects::nonNull))
        .map(run -> List.of(run.getFirstSequence(), run.getLastSequence()))
        .containsExactly(List.of(1L, 2L), List.of(3L, 3L), List.of(4L, 4L), List.of(5L, 5L));
  }

  @Test
  void smallLimitSplitsAChunkBetweenMessages() {
    queue.open();
    IntStream.of(46, 46, 46, 200, 46).forEach(this::offerBytes);

    grantCredit(1, computeCost(2, 100), Long.MAX_VALUE);

    assertThat(
            Stream.generate(queue::pollRun)
                .takeWhile(Objects::nonNull)
                .peek(run -> queue.acceptUpTo(run.getLastSequence(), 1, 1)))
        .map(SealedRun::getByteCount)
        .containsExactly(100, 50, 204, 50);
  }

  @Test
  void runsKeepTheirPayloadsUntilAccepted() {
    queue.open();
    Random random = new Random(1);
    ByteBuf expected = Unpooled.buffer();
    ByteBuf actual = Unpooled.buffer();
    var unacceptedRuns = new ArrayDeque<SealedRun>();
    for (int step = 0; step < 5000; step++) {
      byte[] bytes = new byte[3 + random.nextInt(step % 100 == 0 ? 300_000 : 4000)];
      random.nextBytes(bytes);
      ByteBuffer payload = ByteBuffer.wrap(bytes).position(3);
      assertThat(queue.offer(payload)).isEqualTo(step + 1);
      assertThat(payload.position()).isEqualTo(3);
      expected.writeInt(payload.remaining()).writeBytes(payload);
      if (random.nextInt(4) == 0) {
        grantCredit(1, queue.getDemand() - (step % 3 == 0 ? step : 0), Long.MAX_VALUE);
        Stream.ofNullable(queue.pollRun()).forEach(unacceptedRuns::add);
      }
      if (unacceptedRuns.size() > (step / 500 % 2) * 50) {
        acceptRun(unacceptedRuns.remove(), actual);
      }
    }
    grantAmpleCredit();
    Stream.generate(queue::pollRun).takeWhile(Objects::nonNull).forEach(unacceptedRuns::add);
    unacceptedRuns.forEach(run -> acceptRun(run, actual));

    assertThat(ByteBufUtil.getBytes(actual)).isEqualTo(ByteBufUtil.getBytes(expected));
  }

  private void acceptRun(SealedRun run, ByteBuf output) {
    output.writeBytes(RunBytes.getMessages(run));
    queue.acceptUpTo(run.getLastSequence(), 1, 1);
  }

  @Test
  void wakesTheConsumerOnlyAfterAnEmptyPoll() {
    queue.open();
    offerBytes(1);
    offerBytes(1);
    queue.pollRun();
    offerBytes(1);
    queue.pollRun();
    assertThat(wakeCount).hasValue(1);

    assertThat(queue.pollRun()).isNull();
    offerBytes(1);
    assertThat(wakeCount).hasValue(2);
  }

  @Test
  void resultsAreAcceptedOrUnknown() {
    queue.open();
    var first = queue.multicast(ByteBuffer.allocate(8));
    queue.pollRun();
    var second = queue.multicast(ByteBuffer.allocate(8));
    queue.acceptUpTo(1, 1, 1);
    assertThat(first).isCompletedWithValue(new SendResult.Accepted(new MessageId(SENDER_ID, 1)));
    assertThat(second).isNotDone();
    assertThat(queue.isFullyAccepted()).isFalse();

    queue.terminate();
    assertThat(second).isCompletedWithValue(new SendResult.Unknown(new MessageId(SENDER_ID, 2)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"accept", "lose majority", "close"})
  @Timeout(30)
  void awaitCapacityReturnsWhenBackpressureEnds(String event) throws Exception {
    queue.open();
    offerBytes(Member.MAX_MESSAGE_BYTES);
    queue.pollRun();
    assertThat(queue.awaitCapacity(Member.MAX_MESSAGE_BYTES, Duration.ofMillis(1))).isFalse();
    FutureTask<Boolean> waiter =
        new FutureTask<>(
            () -> queue.awaitCapacity(Member.MAX_MESSAGE_BYTES, ChronoUnit.FOREVER.getDuration()));
    Thread thread = Thread.ofPlatform().start(waiter);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }

    switch (event) {
      case "accept" -> queue.acceptUpTo(1, 1, 1);
      case "lose majority" -> queue.setMajority(false);
      default -> queue.close();
    }
    assertThat(waiter.get()).isTrue();
  }

  @Test
  void sendThatThrowsAfterQueuingItsMessageFailsTheQueue() {
    var error = new OutOfMemoryError("test");
    Runnable failingWakeUp =
        () -> {
          throw error;
        };
    var failing =
        new SendQueue(
            SENDER_ID,
            CAPACITY_BYTES,
            () -> 0,
            Runnable::run,
            () -> ThreadRole.OTHER,
            failingWakeUp);
    failing.open();

    assertThatThrownBy(() -> failing.offer(ByteBuffer.allocate(1))).isSameAs(error);

    assertThat(failing.offer(ByteBuffer.allocate(1))).isEqualTo(Refusal.TERMINATED.code());
    assertThat(failing.pollRun()).isNull();
    assertThatThrownBy(failing::throwIfFailed).hasCause(error);
  }
}
