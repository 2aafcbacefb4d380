package org.baton.core.member;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.baton.api.Departure;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.core.ProtocolStack;
import org.baton.core.block.SealedRun;
import org.baton.core.delivery.AcceptanceMonitor;
import org.baton.core.delivery.ApplicationPort;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.diagnostics.LatencyHistogram;
import org.baton.core.diagnostics.MessageTap;
import org.baton.core.diagnostics.SendLatencyRecorder;
import org.baton.core.platform.Platform;
import org.baton.core.system.LocalMember;
import org.jspecify.annotations.Nullable;

/**
 * Runs a member's stack on the protocol thread, and passes its results to the other threads. The
 * getters, {@link #openTap} and {@link #requestLeave} are thread-safe.
 */
final class StackDriver {
  private final Platform platform;
  private final SendQueue sendQueue;
  private final DeliveryQueue deliveryQueue;
  private final Lifecycle lifecycle;
  private final AcceptanceMonitor acceptanceMonitor;
  private final MemberModules modules;
  private final ProtocolStack stack;
  private final SwapRequests swapRequests;
  private final SendLatencyRecorder sendLatencies;
  private final PendingCalls pendingCalls;
  private final List<MessageTap> taps = new CopyOnWriteArrayList<>();
  private final List<ExecutedSlot> executedSlots = new ArrayList<>();
  private final List<SwapRecord> finishedSwaps = new ArrayList<>();
  private boolean leaveRequested;
  private boolean leaveSubmitted;
  private boolean shutDown;

  StackDriver(
      LocalMember local, SendQueue sendQueue, DeliveryQueue deliveryQueue, Lifecycle lifecycle) {
    this.platform = local.platform();
    this.sendQueue = sendQueue;
    this.deliveryQueue = deliveryQueue;
    this.lifecycle = lifecycle;
    this.acceptanceMonitor = new AcceptanceMonitor(platform::nanoTime);
    this.modules = MemberModules.install(local, new Port(), deliveryQueue, lifecycle);
    this.stack = modules.stack();
    Executor protocolExecutor = lifecycle::executeOnProtocolThread;
    this.swapRequests = new SwapRequests(local, protocolExecutor, stack, modules.library());
    this.sendLatencies = new SendLatencyRecorder(platform::nanoTime);
    this.pendingCalls = new PendingCalls(protocolExecutor);
  }

  MemberModules getModules() {
    return modules;
  }

  SwapRequests getSwapRequests() {
    return swapRequests;
  }

  PendingCalls getPendingCalls() {
    return pendingCalls;
  }

  LatencyHistogram getSendLatencies() {
    return sendLatencies.getHistogram();
  }

  MessageTap openTap() {
    MessageTap tap = new MessageTap(taps::remove);
    taps.add(tap);
    return tap;
  }

  /** The stack leaves the group once all queued messages are accepted. */
  void requestLeave() {
    sendQueue.close();
    lifecycle.executeOnProtocolThread(() -> leaveRequested = true);
  }

  /** See {@link StackMember#runOnce}. */
  long runOnce() {
    if (shutDown) {
      return Long.MAX_VALUE;
    }
    long delayNanos = 0;
    try {
      if (lifecycle.getTermination() == null) {
        delayNanos = runStack();
      }
      publishResults();
    } catch (Throwable failure) {
      lifecycle.fail(failure);
    }
    Termination cause = lifecycle.getTermination();
    if (cause == null) {
      return delayNanos;
    }
    shutDown = true;
    lifecycle.terminate(cause, this::stopWork, stack::close);
    return Long.MAX_VALUE;
  }

  private long runStack() {
    long lastSequence = sendQueue.peekLastSequence();
    sendLatencies.recordQueued(lastSequence);
    acceptanceMonitor.recordSends(lastSequence, sendQueue.getAcceptedSequence());
    long delayNanos = stack.runOnce();
    if (leaveRequested && !leaveSubmitted && sendQueue.isFullyAccepted()) {
      leaveSubmitted = true;
      stack.leave();
      delayNanos = stack.runOnce();
    }
    return delayNanos;
  }

  /** The status goes first, so that it is never older than a callback or a result. */
  private void publishResults() {
    modules.statusPublisher().publishIfStale(stack, modules.restart(), platform.nanoTime());
    if (!executedSlots.isEmpty()) {
      deliveryQueue.addSlots(executedSlots);
      executedSlots.clear();
    }
    if (!finishedSwaps.isEmpty() && modules.archive().areModulesDurable()) {
      finishedSwaps.forEach(swapRequests::finish);
      finishedSwaps.clear();
    }
  }

  private void stopWork(IllegalStateException error) {
    swapRequests.terminate(error);
    pendingCalls.failCalls(error);
    modules.stopBackgroundWork();
    executedSlots.clear();
  }

  private final class Port implements ApplicationPort {
    @Override
    public @Nullable SealedRun pollRun(int maxBytes) {
      return sendQueue.pollRun(maxBytes);
    }

    @Override
    public boolean hasAwaitedSends(boolean isCallbackBlocked) {
      return sendQueue.hasAwaitedSends(isCallbackBlocked);
    }

    @Override
    public void onAccepted(long sequence) {
      sendLatencies.recordAccepted(sequence);
      sendQueue.acceptUpTo(sequence);
    }

    @Override
    public void onDeparturesFinal(List<Departure> departures) {
      modules.statusPublisher().setFinalDepartures(departures);
    }

    @Override
    public void deliver(ExecutedSlot slot) {
      executedSlots.add(slot);
      acceptanceMonitor.recordDelivered(slot);
      if (!taps.isEmpty()) {
        taps.forEach(tap -> tap.offerSlot(slot));
      }
      modules.statusPublisher().setOrderedIndex(slot.getLastIndex());
    }

    @Override
    public long getConsumedSlot() {
      return deliveryQueue.getConsumedSlot();
    }

    @Override
    public long getConsumedIndex() {
      return deliveryQueue.getConsumedIndex();
    }

    @Override
    public long getSnapshotDelayNanos() {
      return deliveryQueue.getSnapshotDelayNanos();
    }

    @Override
    public AcceptanceMonitor getAcceptanceMonitor() {
      return acceptanceMonitor;
    }

    @Override
    public boolean isRestored() {
      return deliveryQueue.isRestored();
    }

    @Override
    public void onMajorityChanged(boolean hasMajority) {
      sendQueue.setMajority(hasMajority);
      modules.statusPublisher().markStale();
    }

    @Override
    public void onSwapFinished(SwapRecord swap) {
      finishedSwaps.add(swap);
    }

    @Override
    public void onTerminated(Termination cause) {
      modules.statusPublisher().markStale();
      lifecycle.requestTermination(cause);
    }
  }
}
