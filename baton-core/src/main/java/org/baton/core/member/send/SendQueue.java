package org.baton.core.member.send;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedList;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.baton.api.Member;
import org.baton.api.MessageId;
import org.baton.api.Refusal;
import org.baton.api.SendResult;
import org.baton.core.block.NamedRuns;
import org.baton.core.block.SealedRun;
import org.baton.core.credit.CostLedger;
import org.baton.core.credit.SendCredit;
import org.baton.core.latency.MessageTracer;
import org.baton.core.memory.MessageRing;
import org.baton.core.platform.Platform.ThreadRole;
import org.baton.core.service.SendPort;
import org.baton.core.state.Command;
import org.jspecify.annotations.Nullable;

/**
 * Numbers this member's messages, and holds them until they are accepted. The node gets them in
 * runs.
 *
 * <p>A send runs on a thread of the application, which may catch an {@link Error} and continue. So
 * a send that throws has either changed nothing, or has failed the queue: see {@link
 * #throwIfFailed}.
 */
public final class SendQueue implements SendPort {
  /**
   * What a future counts in the buffer while its result waits for the result thread. Before that,
   * it counts towards a separate limit of the same size.
   */
  static final int RESULT_BYTES = 128;

  private static final int RESULTS_PER_WAKEUP = 1024;

  private record PendingResult(MessageId id, CompletableFuture<SendResult> future) {}

  private final long senderId;
  private final int capacityBytes;
  private final LongSupplier clock;
  private final Executor resultExecutor;
  private final Supplier<ThreadRole> threadRole;
  private final GuardedFuture.Guard waitGuard = this::prepareWait;
  private final Queue<PendingResult> queuedResults = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedResultCount = new AtomicLong();
  private final Runnable wakeConsumer;
  private final SendCredit credit = new SendCredit();
  private final CallbackWaits callbackWaits;
  private final RunBuffer runs;
  private final OwnedNames names;

  @SuppressWarnings("JdkObsolete") // An ArrayDeque that fails to grow loses all its elements.
  private final Queue<PendingResult> pendingResults = new LinkedList<>();

  private final long[] refusalCounts = new long[Refusal.values().length];

  private final SendLatencyRecorder latencies;

  /** Its open message is the last run that was taken. */
  private @Nullable MessageRing openRing;

  /**
   * Set by a call that throws after it may have had an effect. With a full heap or stack, only an
   * assignment is certain to succeed, so this has no setter.
   */
  volatile @Nullable Throwable failure;

  private CompletableFuture<String> deadlock = new CompletableFuture<>();
  private long bufferedBytes;
  private long lastSequence;
  private long takenSequence;
  private long lastQueuedResultSequence;
  private long lastScheduledResultSequence;
  private volatile long acceptedSequence;
  private volatile Runnable resultListener = () -> {};
  private @Nullable Runnable acceptanceListener;
  private MessageTracer tracer;
  private boolean consumerIdle = true;
  private boolean isWaitingForCredit;
  private boolean opened;
  private boolean closed;
  private boolean hasMajority = true;
  private boolean lacksSecondCopy;

  /** {@code wakeConsumer} runs when there is a run again after an empty {@link #pollRun}. */
  public SendQueue(
      long senderId,
      int capacityBytes,
      LongSupplier clock,
      Executor resultExecutor,
      Supplier<ThreadRole> threadRole,
      Runnable wakeConsumer) {
    this.senderId = senderId;
    this.capacityBytes = capacityBytes;
    this.clock = clock;
    this.runs = new RunBuffer(senderId, clock.getAsLong());
    this.names = new OwnedNames(senderId, this);
    this.callbackWaits = new CallbackWaits(credit, clock);
    this.latencies = new SendLatencyRecorder(clock);
    this.resultExecutor = resultExecutor;
    this.threadRole = threadRole;
    this.wakeConsumer = wakeConsumer;
    this.tracer = new MessageTracer(senderId, clock);
  }

  public OwnedNames getNames() {
    return names;
  }

  public synchronized void setTracer(MessageTracer memberTracer) {
    tracer = memberTracer;
  }

  /** See {@link CallbackWaits#watchCallbacks}. */
  public synchronized void watchCallbacks(
      LongSupplier positionSource, DoubleSupplier usageSource, long retentionBytes) {
    callbackWaits.watchCallbacks(positionSource, usageSource, retentionBytes);
  }

  /** {@code listener} runs on the result thread before the actions of each future. */
  public void setResultListener(Runnable listener) {
    resultListener = listener;
  }

  public synchronized PipelinedSender createPipelinedSender(Runnable onAccepted) {
    acceptanceListener = onAccepted;
    return new PipelinedSender(this, clock);
  }

  public long offer(ByteBuffer payload) {
    return enqueue(NamedRuns.UNNAMED, null, payload, null, false);
  }

  public CompletableFuture<SendResult> multicast(ByteBuffer payload) {
    CompletableFuture<SendResult> future = createFuture();
    long result = enqueue(NamedRuns.UNNAMED, null, payload, future, false);
    if (result < 0) {
      future.complete(new SendResult.Refused(Refusal.fromCode(result)));
    }
    return future;
  }

  CompletableFuture<SendResult> createFuture() {
    return new GuardedFuture<>(waitGuard);
  }

  /**
   * Returns the message's sequence, or the code of a refusal, which leaves {@code future} alone.
   *
   * @param tag see {@link NamedRuns}, which also has the layout of {@code prefix}
   */
  long enqueue(
      long tag,
      @Nullable ByteBuffer prefix,
      ByteBuffer payload,
      @Nullable CompletableFuture<SendResult> future,
      boolean ignoresOverload) {
    int length = (prefix == null ? 0 : prefix.limit()) + payload.remaining();
    long sequence;
    boolean wasIdle;
    ThreadRole role = threadRole.get();
    synchronized (this) {
      Refusal refusal = findRefusal(payload.remaining(), length, role, ignoresOverload);
      if (refusal != null) {
        return recordRefusal(refusal);
      }
      sequence = lastSequence + 1;
      PendingResult result =
          future == null ? null : new PendingResult(new MessageId(senderId, sequence), future);
      runs.prepareAppend(length);
      tracer.recordSend(sequence);
      try {
        runs.setTag(sequence, tag);
        runs.appendMessage(prefix, payload);
        credit.recordQueued(SealedRun.LENGTH_BYTES + length);
        if (result != null) {
          pendingResults.add(result);
          callbackWaits.recordFuture(sequence);
        }
        if (role == ThreadRole.DELIVERY) {
          callbackWaits.recordCallbackSend(sequence);
        }
        boolean isTaken = tryExtendOpenRun(sequence, SealedRun.LENGTH_BYTES + length);
        wasIdle = consumerIdle && !isTaken;
        consumerIdle &= isTaken;
        latencies.recordSend(sequence, wasIdle);
      } catch (Throwable thrown) {
        failure = thrown;
        throw thrown;
      }
      lastSequence = sequence;
      bufferedBytes += SealedRun.LENGTH_BYTES + length;
    }
    if (wasIdle) {
      try {
        wakeConsumer.run();
      } catch (Throwable thrown) {
        failure = thrown;
        throw thrown;
      }
    }
    return sequence;
  }

  /**
   * Runs all steps of an application's call that have an effect. If {@code steps} throws, the
   * member terminates, because the caller cannot know which of them have happened.
   */
  public void runOrFail(Runnable steps) {
    try {
      steps.run();
    } catch (Throwable thrown) {
      failure = thrown;
      throw thrown;
    }
  }

  /** Returns the code of {@code refusal}. */
  synchronized long recordRefusal(Refusal refusal) {
    refusalCounts[refusal.ordinal()]++;
    return refusal.code();
  }

  /** A message that is sampled, or that needs more than the plain credit, starts a run. */
  private boolean tryExtendOpenRun(long sequence, int byteCount) {
    if (openRing == null
        || credit.isPaceStalled()
        || credit.getAvailableCost() < CostLedger.computeCost(1, byteCount)
        || tracer.hasSampleIn(sequence, sequence)
        || !runs.tryExtendLastRun(openRing)) {
      return false;
    }
    takenSequence = sequence;
    credit.recordExtension(sequence, byteCount);
    return true;
  }

  /**
   * The last result of {@link #pollRun} is the open message of {@code ring}, which sends extend.
   */
  synchronized void setOpenRing(@Nullable MessageRing ring) {
    openRing = ring;
  }

  /** Thread-safe. */
  public SendLatencyRecorder getLatencyRecorder() {
    return latencies;
  }

  /**
   * Throws if a call has failed after it may have had an effect. The queue then refuses sends and
   * yields no run. The protocol thread calls it in each turn, and so terminates the member.
   */
  public void throwIfFailed() {
    Throwable cause = failure;
    if (cause != null) {
      throw new IllegalStateException("a call failed after it may have queued its request", cause);
    }
  }

  private @Nullable CompletableFuture<String> prepareWait() {
    ThreadRole role = threadRole.get();
    if (role == ThreadRole.RESULT) {
      throw GuardedFuture.createDeadlockError("multicast");
    }
    boolean isExempt = true;
    CompletableFuture<String> nextDeadlock = null;
    synchronized (this) {
      if (role == ThreadRole.DELIVERY) {
        callbackWaits.recordCallbackWait(lastSequence);
      } else {
        isExempt = callbackWaits.recordForeignWait(takenSequence, lastSequence);
        nextDeadlock = deadlock;
      }
    }
    if (isExempt) {
      try {
        wakeConsumer.run();
      } catch (Throwable thrown) {
        failure = thrown;
        throw thrown;
      }
    }
    return nextDeadlock;
  }

  private @Nullable Refusal findRefusal(
      int payloadBytes, int length, ThreadRole role, boolean ignoresOverload) {
    if (payloadBytes > Member.MAX_MESSAGE_BYTES) {
      return Refusal.TOO_LARGE;
    }
    if (closed || failure != null) {
      return Refusal.TERMINATED;
    }
    if (!opened) {
      return Refusal.NOT_JOINED;
    }
    if (!hasMajority || lacksSecondCopy) {
      return Refusal.NO_MAJORITY;
    }
    // An action that waited for the queued results would wait for itself.
    long resultBytes = role == ThreadRole.RESULT ? 0 : queuedResultCount.get() * RESULT_BYTES;
    boolean fits =
        bufferedBytes + resultBytes + SealedRun.LENGTH_BYTES + length <= capacityBytes
            && pendingResults.size() < capacityBytes / RESULT_BYTES;
    boolean isOverloaded =
        credit.isQueueFull()
            || (role != ThreadRole.DELIVERY && callbackWaits.refusesOtherThreads(length));
    if (fits && (ignoresOverload || !isOverloaded)) {
      return null;
    }
    if (role == ThreadRole.DELIVERY) {
      callbackWaits.recordCallbackRefusal(lastSequence);
    }
    return Refusal.BACKPRESSURE;
  }

  public synchronized boolean awaitCapacity(int payloadBytes, Duration timeout)
      throws InterruptedException {
    long remainingNanos = NANOSECONDS.convert(timeout);
    long deadlineNanos = clock.getAsLong() + remainingNanos;
    int length = payloadBytes + names.getMaxPrefixBytes();
    while (findRefusal(payloadBytes, length, threadRole.get(), false) == Refusal.BACKPRESSURE) {
      if (remainingNanos <= 0) {
        return false;
      }
      NANOSECONDS.timedWait(this, remainingNanos);
      remainingNanos = deadlineNanos - clock.getAsLong();
    }
    return true;
  }

  @Override
  public synchronized @Nullable SealedRun pollRun() {
    if (failure != null) {
      return null;
    }
    SealedRun repeatedRun = runs.pollRepeatedRun();
    if (repeatedRun != null) {
      return repeatedRun;
    }
    long maxCost = getSendableCost();
    SealedRun run = maxCost > 0 ? runs.pollRun(maxCost) : null;
    if (run == null) {
      consumerIdle = takenSequence == lastSequence;
      isWaitingForCredit = !consumerIdle;
    } else {
      run.setSampled(tracer.hasSampleIn(run.getFirstSequence(), run.getLastSequence()));
      openRing = null;
      callbackWaits.recordRun(run);
      takenSequence = run.getLastSequence();
      credit.recordSent(run);
    }
    return run;
  }

  /** Makes {@link #pollRun} return the unaccepted runs again, for the delegate of a new term. */
  public synchronized void repeatUnacceptedRuns() {
    openRing = null;
    runs.repeatTakenRuns();
  }

  private long getSendableCost() {
    return callbackWaits.isExempt(takenSequence)
        ? credit.getExemptCost()
        : credit.getAvailableCost();
  }

  /**
   * The messages up to {@code releasedSequence} are ordered. No delegate needs them again, so they
   * leave the buffer, although their acceptance waits until this node has executed them.
   */
  public void applyCredit(Command.Credit newCredit, long releasedSequence) {
    boolean resumes;
    synchronized (this) {
      boolean wasFull = credit.isQueueFull() || callbackWaits.mayRefuseOtherThreads();
      long releasedBytes = runs.releaseRuns(releasedSequence);
      bufferedBytes -= releasedBytes;
      credit.applyCredit(newCredit, releasedSequence);
      callbackWaits.detectBlockedCallback(takenSequence, lastSequence);
      if (callbackWaits.isDeadlocked(takenSequence, lastSequence)) {
        deadlock.complete(CallbackWaits.DEADLOCK_MESSAGE);
        deadlock = new CompletableFuture<>();
      }
      resumes = pollResumption();
      if (wasFull || releasedBytes > 0) {
        notifyAll();
      }
    }
    if (resumes) {
      wakeConsumer.run();
    }
  }

  /** See {@link SendCredit#confirmDemand}. */
  public synchronized void confirmDemand(long orderedSequence) {
    credit.confirmDemand(orderedSequence);
  }

  private synchronized boolean pollResumption() {
    boolean resumes = isWaitingForCredit && getSendableCost() > 0;
    isWaitingForCredit &= !resumes;
    return resumes;
  }

  public synchronized Command.Credit getCredit() {
    return credit.getCredit();
  }

  public synchronized long getDemand() {
    return credit.getDemand();
  }

  public synchronized boolean isWaitingForCredit() {
    return isWaitingForCredit;
  }

  /** The newly accepted messages are among those from {@code firstIndex} to {@code lastIndex}. */
  public void acceptUpTo(long sequence, long firstIndex, long lastIndex) {
    boolean resumes;
    synchronized (this) {
      recordAccepted(sequence, firstIndex, lastIndex);
      resumes = callbackWaits.isExempt(takenSequence) && pollResumption();
    }
    if (resumes) {
      wakeConsumer.run();
    }
  }

  private void recordAccepted(long sequence, long firstIndex, long lastIndex) {
    callbackWaits.recordAcceptance(acceptedSequence);
    acceptedSequence = sequence;
    latencies.recordAccepted(sequence);
    bufferedBytes -= runs.releaseRuns(sequence);
    credit.recordAccepted(sequence, firstIndex, lastIndex);
    runs.trimFreeChunks(clock.getAsLong());
    queueResults(sequence);
    if (acceptanceListener != null) {
      resultExecutor.execute(acceptanceListener);
    }
    notifyAll();
  }

  /** Closes the queue, and reports every message that is not accepted as unknown. */
  public synchronized void terminate() {
    close();
    runs.discardAll();
    queueResults(Long.MAX_VALUE);
  }

  /** If an allocation fails, no future is lost, and the next call continues. */
  private void queueResults(long sequence) {
    PendingResult result;
    while ((result = pendingResults.peek()) != null && result.id().sequence() <= sequence) {
      queuedResults.add(result);
      pendingResults.remove();
      queuedResultCount.incrementAndGet();
      lastQueuedResultSequence = result.id().sequence();
    }
    long lastQueuedSequence = lastQueuedResultSequence;
    if (lastQueuedSequence > lastScheduledResultSequence) {
      resultExecutor.execute(() -> completeResults(lastQueuedSequence));
      lastScheduledResultSequence = lastQueuedSequence;
    }
  }

  /** Runs on the result thread, and completes the queued futures up to {@code sequence}. */
  private void completeResults(long sequence) {
    PendingResult result = queuedResults.peek();
    if (result == null || result.id().sequence() > sequence) {
      return;
    }
    if (result.id().sequence() < sequence) {
      // If an action blocks, the thread that takes over finds this task.
      resultExecutor.execute(() -> completeResults(sequence));
    }
    long completedSequence = 0;
    ThreadRole role = threadRole.get();
    // A thread that was replaced loses its role, and must not run actions beside its successor.
    while (completedSequence < sequence
        && threadRole.get() == role
        && (result = queuedResults.poll()) != null) {
      MessageId id = result.id();
      completedSequence = id.sequence();
      releaseResultCapacity();
      resultListener.run();
      boolean accepted = completedSequence <= acceptedSequence;
      result.future().complete(accepted ? new SendResult.Accepted(id) : new SendResult.Unknown(id));
    }
  }

  private void releaseResultCapacity() {
    if (queuedResultCount.decrementAndGet() % RESULTS_PER_WAKEUP == 0) {
      synchronized (this) {
        notifyAll();
      }
    }
  }

  public synchronized void open() {
    opened = true;
  }

  /** Refuses new sends. Earlier ones can still be taken and accepted. */
  public synchronized void close() {
    closed = true;
    notifyAll();
  }

  public synchronized void setLacksSecondCopy(boolean value) {
    lacksSecondCopy = value;
    notifyAll();
  }

  /** See {@link SendCredit#setLeaseOverdue}. */
  public synchronized void setLeaseOverdue(boolean isOverdue) {
    credit.setLeaseOverdue(isOverdue);
    notifyAll();
  }

  public synchronized void setMajority(boolean value) {
    hasMajority = value;
    notifyAll();
  }

  public synchronized boolean isFullyAccepted() {
    return acceptedSequence == lastSequence;
  }

  /** Takes no lock, so the value may be slightly out of date. */
  public long peekLastSequence() {
    return lastSequence;
  }

  public synchronized long getRefusalCount(Refusal reason) {
    return refusalCounts[reason.ordinal()];
  }

  public long getAcceptedSequence() {
    return acceptedSequence;
  }
}
