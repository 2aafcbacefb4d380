package org.baton.scenario.member;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.baton.api.Member;
import org.baton.checker.history.HistoryRecorder;
import org.baton.scenario.control.Command;
import org.baton.scenario.workload.Workload;
import org.jspecify.annotations.Nullable;

/** A member's part of the load: its sender threads, and the stream that its callbacks send. */
final class Load {
  /** A thread sends for the callbacks when no delivery comes for this long. */
  private static final long CALLBACK_TIMEOUT_NANOS = 20_000_000;

  private final List<Sender> senders = new ArrayList<>();
  private final @Nullable Sender callbackSender;
  private volatile BitSet view = new BitSet();

  Load(Workload workload, Command.Configure settings, HistoryRecorder recorder) throws IOException {
    int threadCount = workload.scenario().application().senderThreadCount();
    double callbackFraction = workload.scenario().application().sendFromCallbackFraction();
    int streamCount = threadCount + (callbackFraction > 0 ? 1 : 0);
    for (int stream = 0; stream < streamCount; stream++) {
      double fraction =
          stream < threadCount ? (1 - callbackFraction) / threadCount : callbackFraction;
      senders.add(
          new Sender(
              workload.createArrivals(settings.memberIndex(), stream, fraction),
              workload.createPayloads(settings.memberIndex(), stream, settings.incarnation()),
              recorder,
              () -> view,
              settings.clockOffsetNanos(),
              settings.sendIntervalNanos()));
    }
    callbackSender = callbackFraction > 0 ? senders.getLast() : null;
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the priority.
  void start(Member member, long startNanos) {
    for (Sender sender : senders) {
      long lagNanos = sender.equals(callbackSender) ? CALLBACK_TIMEOUT_NANOS : 0;
      Runnable task =
          () -> {
            try {
              sender.sendUntilStopped(member, startNanos, lagNanos);
            } catch (InterruptedException e) {
              throw new IllegalStateException("a sender thread was interrupted", e);
            }
          };
      Thread.ofPlatform()
          .name("sender-" + senders.indexOf(sender))
          .priority(Thread.NORM_PRIORITY - 1)
          .daemon()
          .start(task);
    }
  }

  /** Sets the indexes of the members that share the group's rate. */
  void setView(BitSet memberIndexes) {
    view = memberIndexes;
  }

  void sendFromCallback() {
    // After backpressure, the stream's own thread waits for capacity and retries.
    if (callbackSender != null && !callbackSender.isBackpressured()) {
      callbackSender.sendDueMessages(System.nanoTime());
    }
  }

  void scaleRate(double factor) {
    senders.forEach(sender -> sender.scaleRate(factor));
  }

  long getRefusalCount() {
    return senders.stream().mapToLong(Sender::getRefusalCount).sum();
  }

  void stopAt(long endNanos) {
    senders.forEach(sender -> sender.stopAt(endNanos));
  }

  boolean isIdle(long acceptedSequence) {
    return senders.stream().allMatch(sender -> sender.isIdle(acceptedSequence));
  }

  long getUnsentCount() {
    return senders.stream().mapToLong(Sender::getUnsentCount).sum();
  }
}
