package org.baton.scenario.member;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.baton.api.Member;
import org.baton.api.Refusal;
import org.baton.checker.history.HistoryRecorder;
import org.baton.scenario.workload.ArrivalProcess;
import org.baton.scenario.workload.PayloadGenerator;
import org.jspecify.annotations.Nullable;

/** Sends one stream of the open-loop load. A late message keeps its scheduled time. */
final class Sender {
  /** How long after the end of the load a sender may still work off its backlog. */
  private static final long BACKLOG_TIMEOUT_NANOS = 1_000_000_000;

  private static final Duration CAPACITY_TIMEOUT = Duration.ofMillis(100);

  private final ArrivalProcess arrivals;
  private final PayloadGenerator payloads;
  private final HistoryRecorder recorder;
  private final Supplier<BitSet> view;
  private final long clockOffsetNanos;
  private final long sendIntervalNanos;
  private final ReentrantLock lock = new ReentrantLock();
  private final AtomicLong refusalCount = new AtomicLong();

  private long startNanos;
  private boolean hasArrival;
  private volatile @Nullable ByteBuffer refusedPayload;
  private volatile long dueNanos = Long.MAX_VALUE;
  private volatile long endNanos = Long.MAX_VALUE;
  private volatile long lastSequence;
  private volatile long unsentCount;
  private volatile boolean stopped;

  Sender(
      ArrivalProcess arrivals,
      PayloadGenerator payloads,
      HistoryRecorder recorder,
      Supplier<BitSet> view,
      long clockOffsetNanos,
      long sendIntervalNanos) {
    this.arrivals = arrivals;
    this.payloads = payloads;
    this.recorder = recorder;
    this.view = view;
    this.clockOffsetNanos = clockOffsetNanos;
    this.sendIntervalNanos = sendIntervalNanos;
  }

  /**
   * Sends until the load ends.
   *
   * @param lagNanos how long each message is left to other callers of {@link #sendDueMessages}
   */
  void sendUntilStopped(Member member, long loadStartNanos, long lagNanos)
      throws InterruptedException {
    startNanos = loadStartNanos;
    arrivals.skipTo(System.nanoTime() - startNanos);
    advanceSchedule();
    boolean isSending = true;
    while (isSending) {
      isSending = sendAndWait(member, lagNanos);
    }
    discardBacklog();
    stopped = true;
  }

  /** Returns false at the end of the load. The caller's loop stays interpreted for minutes. */
  private boolean sendAndWait(Member member, long lagNanos) throws InterruptedException {
    long wakeUpNanos = System.nanoTime();
    if (dueNanos >= endNanos || wakeUpNanos - BACKLOG_TIMEOUT_NANOS >= endNanos) {
      return false;
    }
    sendDueMessages(wakeUpNanos - lagNanos);
    ByteBuffer refused = refusedPayload;
    if (refused != null) {
      member.awaitCapacity(refused.limit(), CAPACITY_TIMEOUT);
    } else {
      LockSupport.parkNanos(
          Math.max(dueNanos + lagNanos, wakeUpNanos + sendIntervalNanos) - System.nanoTime());
    }
    return true;
  }

  /** Sends what is scheduled up to {@code timeNanos}. Never blocks, so a callback may call it. */
  void sendDueMessages(long timeNanos) {
    if (dueNanos > timeNanos || !lock.tryLock()) {
      return;
    }
    try {
      while (dueNanos <= timeNanos && dueNanos < endNanos && (!hasArrival || offerArrival())) {
        advanceSchedule();
      }
    } finally {
      lock.unlock();
    }
  }

  boolean isBackpressured() {
    return refusedPayload != null;
  }

  void scaleRate(double factor) {
    arrivals.scaleRate(factor);
  }

  long getRefusalCount() {
    return refusalCount.get();
  }

  void stopAt(long loadEndNanos) {
    endNanos = loadEndNanos;
  }

  boolean isIdle(long acceptedSequence) {
    return stopped && acceptedSequence >= lastSequence;
  }

  long getUnsentCount() {
    return unsentCount;
  }

  /** Returns false on backpressure. Any other refusal is final, and is in the history. */
  private boolean offerArrival() {
    ByteBuffer payload = refusedPayload;
    if (payload == null) {
      payload = payloads.generatePayload(arrivals.getSize(), dueNanos + clockOffsetNanos);
    }
    long result = recorder.offer(payload);
    if (result > 0) {
      lastSequence = result;
    } else {
      refusalCount.incrementAndGet();
    }
    boolean backpressure = result == Refusal.BACKPRESSURE.code();
    refusedPayload = backpressure ? payload : null;
    return !backpressure;
  }

  private void advanceSchedule() {
    hasArrival = arrivals.advance(view.get());
    dueNanos = startNanos + arrivals.getTimeNanos();
  }

  private void discardBacklog() {
    lock.lock();
    try {
      long count = 0;
      for (; dueNanos < endNanos; advanceSchedule()) {
        count += hasArrival ? 1 : 0;
      }
      unsentCount = count;
    } finally {
      lock.unlock();
    }
  }
}
