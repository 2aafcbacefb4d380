package org.baton.core.member;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.concurrent.atomic.AtomicLong;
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
    ByteBuffer payload = ByteBuffer.allocate(1);
    int maxResultCount = CAPACITY_BYTES / SendQueue.RESULT_BYTES;
    for (int sequence = 1; sequence <= maxResultCount; sequence++) {
      assertThat(slowQueue.multicast(payload)).isNotDone();
      slowQueue.acceptUpTo(slowQueue.pollRun(100).getLastSequence());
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longDelayLimitsTheQueueUntilRefusalsEnd(boolean becomesIdle) {
    var clock = new AtomicLong();
    var timed =
        new SendQueue(
            SENDER_ID, CAPACITY_BYTES, clock::get, Runnable::run, () -> ThreadRole.OTHER, () -> {});
    timed.open();
    for (long timeNanos :
        List.of(0L, QueueDelayLimit.MAX_DELAY_NANOS, QueueDelayLimit.MAX_DELAY_NANOS + 1)) {
      clock.set(timeNanos);
      for (int count = 0; count < QueueDelayLimit.SAMPLE_STRIDE; count++) {
        assertThat(timed.offer(ByteBuffer.allocate(1))).isPositive();
      }
    }
    assertThat(timed.offer(ByteBuffer.allocate(1))).isEqualTo(Refusal.BACKPRESSURE.code());

    timed.acceptUpTo(3 * QueueDelayLimit.SAMPLE_STRIDE);
    assertThat(countAdmitted(timed, 1000)).isEqualTo(4 * QueueDelayLimit.SAMPLE_STRIDE);

    if (becomesIdle) {
      timed.acceptUpTo(timed.peekLastSequence());
      clock.addAndGet(QueueDelayLimit.WINDOW_NANOS);
    } else {
      for (int window = 0; window < 2; window++) {
        clock.addAndGet(QueueDelayLimit.WINDOW_NANOS);
        timed.acceptUpTo(timed.peekLastSequence());
      }
    }
    assertThat(countAdmitted(timed, 1000)).isEqualTo(1000);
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

    assertThat(
            Stream.generate(() -> queue.pollRun(SealedRun.MAX_BYTES)).takeWhile(Objects::nonNull))
        .map(run -> List.of(run.getFirstSequence(), run.getLastSequence()))
        .containsExactly(List.of(1L, 2L), List.of(3L, 3L), List.of(4L, 4L), List.of(5L, 5L));
  }

  @Test
  void smallLimitSplitsAChunkBetweenMessages() {
    queue.open();
    IntStream.of(46, 46, 46, 200, 46).forEach(this::offerBytes);

    assertThat(Stream.generate(() -> queue.pollRun(100)).takeWhile(Objects::nonNull))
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
        int maxBytes = step % 3 == 0 ? step : SealedRun.MAX_BYTES;
        Stream.ofNullable(queue.pollRun(maxBytes)).forEach(unacceptedRuns::add);
      }
      if (unacceptedRuns.size() > (step / 500 % 2) * 50) {
        acceptRun(unacceptedRuns.remove(), actual);
      }
    }
    Stream.generate(() -> queue.pollRun(SealedRun.MAX_BYTES))
        .takeWhile(Objects::nonNull)
        .forEach(unacceptedRuns::add);
    unacceptedRuns.forEach(run -> acceptRun(run, actual));

    assertThat(ByteBufUtil.getBytes(actual)).isEqualTo(ByteBufUtil.getBytes(expected));
  }

  private void acceptRun(SealedRun run, ByteBuf output) {
    output.writeBytes(RunBytes.getMessages(run));
    queue.acceptUpTo(run.getLastSequence());
  }

  @Test
  void wakesTheConsumerOnlyAfterAnEmptyPoll() {
    queue.open();
    offerBytes(1);
    offerBytes(1);
    queue.pollRun(SealedRun.MAX_BYTES);
    offerBytes(1);
    queue.pollRun(SealedRun.MAX_BYTES);
    assertThat(wakeCount).hasValue(1);

    assertThat(queue.pollRun(SealedRun.MAX_BYTES)).isNull();
    offerBytes(1);
    assertThat(wakeCount).hasValue(2);
  }

  @Test
  void resultsAreAcceptedOrUnknown() {
    queue.open();
    var first = queue.multicast(ByteBuffer.allocate(8));
    queue.pollRun(SealedRun.MAX_BYTES);
    var second = queue.multicast(ByteBuffer.allocate(8));
    queue.acceptUpTo(1);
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
    queue.pollRun(SealedRun.MAX_BYTES);
    assertThat(queue.awaitCapacity(Member.MAX_MESSAGE_BYTES, Duration.ofMillis(1))).isFalse();
    FutureTask<Boolean> waiter =
        new FutureTask<>(
            () -> queue.awaitCapacity(Member.MAX_MESSAGE_BYTES, ChronoUnit.FOREVER.getDuration()));
    Thread thread = Thread.ofPlatform().start(waiter);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }

    switch (event) {
      case "accept" -> queue.acceptUpTo(1);
      case "lose majority" -> queue.setMajority(false);
      default -> queue.close();
    }
    assertThat(waiter.get()).isTrue();
  }
}
