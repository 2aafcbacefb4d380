package org.baton.core.member.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.baton.api.Refusal;
import org.baton.api.SendResult;
import org.baton.core.block.SealedRun;
import org.baton.core.platform.Platform.ThreadRole;
import org.baton.core.state.Command.Credit;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One of two senders, without credit, in a group whose applications consume nothing. */
class StalledSendQueueTest {
  private static final int CAPACITY_BYTES = 2 << 20;
  private static final long RETENTION_BYTES = 8 << 20;
  private static final Credit STALLED = new Credit(0, 0, 0, 1000, 0, 1000, 0, Credit.Load.STALLED);

  private static final SendResult REFUSED = new SendResult.Refused(Refusal.BACKPRESSURE);

  private final ByteBuffer payload = ByteBuffer.allocate(1000);
  private final ArrayDeque<Runnable> resultTasks = new ArrayDeque<>();
  private ThreadRole role = ThreadRole.OTHER;
  private long callbackPosition;
  private double backlogUsage;
  private long nowNanos;
  private int wakeupCount;
  private final SendQueue queue =
      new SendQueue(
          7, CAPACITY_BYTES, () -> nowNanos, resultTasks::add, () -> role, () -> wakeupCount++);

  @BeforeEach
  void exhaustCredit() {
    queue.watchCallbacks(() -> callbackPosition, () -> backlogUsage, RETENTION_BYTES);
    queue.open();
    queue.offer(payload);
    runGroup(100);
  }

  @Test
  void refusedCallbackGetsCapacityThatOtherThreadsCannotTake() {
    long lastSequence = fillQueue();
    role = ThreadRole.DELIVERY;
    assertThat(queue.offer(payload)).isEqualTo(Refusal.BACKPRESSURE.code());

    runGroup(100);

    assertThat(queue.offer(payload)).isPositive();
    role = ThreadRole.OTHER;
    assertThat(queue.offer(payload)).isEqualTo(Refusal.BACKPRESSURE.code());
    queue.applyCredit(createLightCredit(lastSequence), 0);
    assertThat(queue.offer(payload)).isPositive();
  }

  @Test
  void slowCallbacksThatSendMakeNoRoomForOtherThreads() {
    long foreignCount = 0;
    for (; callbackPosition < 100; callbackPosition++) {
      role = ThreadRole.OTHER;
      for (int i = 0; i < 10; i++) {
        foreignCount += queue.offer(payload) > 0 ? 1 : 0;
      }
      role = ThreadRole.DELIVERY;
      assertThat(queue.offer(payload)).isPositive();
      runGroup(200);
      assertThat(queue.isFullyAccepted()).isTrue();
    }

    assertThat(foreignCount).isLessThan(100);
  }

  @Test
  void exemptMessagesDoNotAllLeaveAtOnce() {
    queue.applyCredit(createLightCredit(0), 0);
    payload.limit(100);
    role = ThreadRole.DELIVERY;
    long lastSequence = fillQueue();
    queue.applyCredit(STALLED, 0);

    List<SealedRun> runs = Stream.generate(queue::pollRun).takeWhile(Objects::nonNull).toList();
    assertThat(runs.getLast().getLastSequence()).isLessThan(lastSequence / 2);

    queue.acceptUpTo(runs.getLast().getLastSequence(), 2, lastSequence);
    runGroup(100);
    assertThat(queue.isFullyAccepted()).isTrue();
  }

  /** Slow callbacks shrink the window to a few messages, and credits are rare during a stall. */
  @Test
  void exemptMessagesDependNeitherOnTheWindowNorOnTheNextCredit() {
    queue.applyCredit(createLightCredit(0), 0);
    role = ThreadRole.DELIVERY;
    fillQueue();
    queue.applyCredit(STALLED, 0);

    long takenSequence =
        Stream.generate(queue::pollRun)
            .takeWhile(Objects::nonNull)
            .toList()
            .getLast()
            .getLastSequence();
    wakeupCount = 0;
    queue.acceptUpTo(takenSequence, 2, takenSequence);

    assertThat(takenSequence).isGreaterThan(300);
    assertThat(wakeupCount).isOne();
  }

  @Test
  void callbacksThatWaitForAnotherThreadAreDelayedOnlyOnce() {
    CompletableFuture<SendResult> first = sendAndWait();
    runGroup(500);
    assertThat(first).isNotDone();
    runGroup(600);
    assertThat(first).isDone();

    for (callbackPosition = 1; callbackPosition < 100; callbackPosition++) {
      CompletableFuture<SendResult> next = sendAndWait();
      acceptRuns();
      assertThat(next).isDone();
    }
  }

  @Test
  void exemptionsEndWhenCallbacksReturnWithoutTheResult() {
    var _ = sendAndWait();
    runGroup(1100);
    var _ = sendAndWait();
    callbackPosition++;
    acceptRuns();

    CompletableFuture<SendResult> result = sendAndWait();
    runGroup(500);

    assertThat(result).isNotDone();
  }

  @Test
  @KnownIssue(
      value = "H13: a second queue leaves after 10 s, because a callback may wait for its results",
      failure = "expected: 65L but was: 129L")
  void hungCallbackStopsASenderAfterOneQueue() {
    assertSecondQueueStaysPending();
  }

  @Test
  void hungCallbackStopsASenderAfterOneQueueIfTheBacklogIsLarge() {
    backlogUsage = 0.75;
    assertSecondQueueStaysPending();
  }

  private void assertSecondQueueStaysPending() {
    long lastSequence = fillQueue();
    runGroup(2000);
    assertThat(fillQueue()).isGreaterThan(lastSequence);
    runGroup(60_000);

    assertThat(queue.getAcceptedSequence()).isEqualTo(lastSequence);
  }

  @Test
  void hungCallbackStopsASenderAfterTwoQueues() {
    long firstEnd = fillQueue();
    runGroup(2000);
    long secondEnd = fillQueue();
    runGroup(8000);
    assertThat(queue.getAcceptedSequence()).isEqualTo(firstEnd).isLessThan(secondEnd);
    runGroup(60_000);

    assertThat(queue.getAcceptedSequence()).isEqualTo(secondEnd);
    assertThat(queue.offer(payload)).isEqualTo(Refusal.BACKPRESSURE.code());
  }

  @Test
  void hungCallbackStopsASenderThatWaitsForEachResult() {
    for (int i = 0; i < 50; i++) {
      sendAndWaitUnlessRefused();
      runGroup(2000);
    }

    assertThat(queue.getAcceptedSequence())
        .isEqualTo(1 + CallbackWaits.MAX_EXEMPTIONS_PER_CALLBACK);
  }

  @Test
  void slowCallbacksExemptOnlyAShareOfTheRetention() {
    assertThat(sendForSlowCallbacks() * payload.remaining())
        .isBetween(RETENTION_BYTES / 16, RETENTION_BYTES / 8);
  }

  @Test
  void idleApplicationExemptsNothing() {
    callbackPosition = CallbackWaits.NO_CALLBACK;
    CompletableFuture<SendResult> result = sendAndWait();
    runGroup(60_000);

    assertThat(result).isNotDone();
  }

  @Test
  void everySendThatACallbackWaitsForGetsAResult() {
    assertThat(sendForSlowCallbacks()).isEqualTo(queue.peekLastSequence());
  }

  @Test
  @KnownIssue(
      value = "H13: beyond the exemptions, a send that a callback waits for is refused",
      failure = "expected: 0L but was: \\d+L")
  void everySendThatACallbackWaitsForIsAccepted() {
    assertThat(sendForSlowCallbacks()).isEqualTo(queue.peekLastSequence());
    assertThat(queue.getRefusalCount(Refusal.BACKPRESSURE)).isZero();
  }

  @Test
  void sendsAfterTheLastExemptionAreRefusedUntilTheCallbackReturns() {
    for (int i = 0; i < CallbackWaits.MAX_EXEMPTIONS_PER_CALLBACK; i++) {
      CompletableFuture<SendResult> result = sendAndWait();
      runGroup(3100);
      assertThat(result.getNow(null)).isInstanceOf(SendResult.Accepted.class);
    }

    assertThat(queue.multicast(payload)).isCompletedWithValue(REFUSED);
    callbackPosition++;
    assertThat(sendAndWait()).isNotDone();
  }

  @Test
  void everySendThatACallbackWaitsForIndirectlyGetsAResult() {
    for (int i = 0; i < 2; i++) {
      CompletableFuture<SendResult> result = queue.multicast(payload);
      runGroup(3100);
      assertThat(result.getNow(null)).isInstanceOf(SendResult.Accepted.class);
    }

    assertThat(queue.multicast(payload)).isCompletedWithValue(REFUSED);
  }

  @Test
  void callbackOfThreeSecondsCausesNoRefusal() {
    CompletableFuture<SendResult> result = sendAndWait();
    for (int i = 0; i < 30; i++) {
      runGroup(100);
      result = result.isDone() ? sendAndWait() : result;
    }

    assertThat(queue.getRefusalCount(Refusal.BACKPRESSURE)).isZero();
  }

  @Test
  @Timeout(30)
  void waitBehindAQueueThatExceedsTheMemoryThrows() {
    backlogUsage = 0.75;
    CompletableFuture<SendResult> result = sendBehindOversizedQueue();
    var wait = new FutureTask<>(result.thenApply(Object::toString)::join);
    Thread worker = Thread.ofPlatform().daemon().start(wait);
    while (LockSupport.getBlocker(worker) == null && worker.isAlive()) {
      Thread.onSpinWait();
    }

    runGroup(9000);
    assertThatThrownBy(() -> wait.get(100, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    runGroup(1200);

    assertThat(wait)
        .failsWithin(Duration.ofSeconds(10))
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(IllegalStateException.class)
        .withMessageContaining("stays pending");
    while (!result.isDone()) {
      queue.applyCredit(createLightCredit(queue.getAcceptedSequence()), 0);
      acceptRuns();
    }
    assertThat(result.join()).isInstanceOf(SendResult.Accepted.class);
  }

  @Test
  void sendBehindAQueueThatExceedsEveryExemptionGetsAResult() {
    CompletableFuture<SendResult> result = sendBehindOversizedQueue();

    runGroup(60_000);

    assertThat(result).isDone();
  }

  @Test
  @KnownIssue(
      value = "H13: a wait on a latch never ends if the queue before it exceeds the group's memory",
      failure = "Expecting <GuardedFuture\\[Incomplete\\]> to be done.*")
  void sendBehindAQueueThatExceedsTheMemoryGetsAResult() {
    backlogUsage = 0.75;
    CompletableFuture<SendResult> result = sendBehindOversizedQueue();

    runGroup(60_000);

    assertThat(result).isDone();
  }

  @Test
  void pipelinedSenderIsRefusedOnlyAfterASendHasWaited() {
    var reportedSequence = new AtomicLong();
    PipelinedSender sender =
        queue.createPipelinedSender(() -> reportedSequence.set(queue.getAcceptedSequence()));
    for (long sequence = 2; sequence < 1000; sequence++) {
      assertThat(sender.offer(payload)).isEqualTo(sequence);
    }
    nowNanos += PipelinedSender.MAX_WAIT_NANOS - 1;
    assertThat(sender.offer(payload)).isEqualTo(1000);
    nowNanos++;
    assertThat(sender.offer(payload)).isEqualTo(Refusal.BACKPRESSURE.code());

    queue.applyCredit(createLightCredit(1000), 0);
    acceptRuns();

    assertThat(reportedSequence).hasValue(1000);
  }

  @Test
  void futuresOfTinyMessagesAreLimited() {
    queue.applyCredit(createLightCredit(0), 0);

    long pendingCount =
        Stream.generate(() -> queue.multicast(ByteBuffer.allocate(1)))
            .takeWhile(result -> !result.isDone())
            .count();

    assertThat(pendingCount).isEqualTo(CAPACITY_BYTES / SendQueue.RESULT_BYTES);
  }

  @Test
  void replacedResultThreadLeavesTheLaterFuturesToItsSuccessor() {
    queue.applyCredit(createLightCredit(1), 0);
    var _ = queue.multicast(payload).thenRun(() -> role = ThreadRole.OTHER);
    CompletableFuture<SendResult> second = queue.multicast(payload);
    queue.acceptUpTo(queue.pollRun().getLastSequence(), 2, 3);

    role = ThreadRole.RESULT;
    resultTasks.remove().run();
    assertThat(second).isNotDone();

    role = ThreadRole.RESULT;
    resultTasks.remove().run();
    assertThat(second).isDone();
  }

  private static Credit createLightCredit(long paceIndex) {
    return new Credit(paceIndex, 0, 0, 10_000, 10_000, 10_000, Long.MAX_VALUE, Credit.Load.LIGHT);
  }

  /** Sends once for each callback, until a send gets no result. Returns the accepted count. */
  private long sendForSlowCallbacks() {
    for (; callbackPosition < 5000 && queue.isFullyAccepted(); callbackPosition++) {
      sendAndWaitUnlessRefused();
      runGroup(2000);
    }
    return queue.getAcceptedSequence();
  }

  private CompletableFuture<SendResult> sendBehindOversizedQueue() {
    queue.applyCredit(createLightCredit(0), 0);
    for (int i = 0; i < 1500; i++) {
      assertThat(queue.offer(payload)).isPositive();
    }
    return queue.multicast(payload);
  }

  /** Returns the last sequence number. */
  private long fillQueue() {
    return LongStream.generate(() -> queue.offer(payload))
        .takeWhile(it -> it > 0)
        .max()
        .orElseThrow();
  }

  private CompletableFuture<SendResult> sendAndWait() {
    CompletableFuture<SendResult> result = queue.multicast(payload);
    assertWaitTimesOut(result);
    return result;
  }

  private void sendAndWaitUnlessRefused() {
    CompletableFuture<SendResult> result = queue.multicast(payload);
    if (!REFUSED.equals(result.getNow(null))) {
      assertWaitTimesOut(result);
    }
  }

  private static void assertWaitTimesOut(CompletableFuture<SendResult> result) {
    assertThatThrownBy(() -> result.get(0, MILLISECONDS)).isInstanceOf(TimeoutException.class);
  }

  private void runGroup(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      nowNanos += MILLISECONDS.toNanos(100);
      queue.applyCredit(STALLED, 0);
      acceptRuns();
    }
  }

  private void acceptRuns() {
    for (SealedRun run = queue.pollRun(); run != null; run = queue.pollRun()) {
      queue.acceptUpTo(run.getLastSequence(), run.getFirstSequence(), run.getLastSequence());
    }
    while (!resultTasks.isEmpty()) {
      resultTasks.remove().run();
    }
  }
}
