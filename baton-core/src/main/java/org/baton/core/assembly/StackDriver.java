package org.baton.core.assembly;

import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.member.attachment.MemberPort;
import org.baton.core.member.delivery.DeliveryQueue;
import org.baton.core.member.delivery.DurableOutput;
import org.baton.core.member.delivery.ReadBarriers;
import org.baton.core.member.delivery.StatusPublisher;
import org.baton.core.member.delivery.StreamConsumer;
import org.baton.core.member.history.HistoryFeed;
import org.baton.core.member.history.MemoryHistory;
import org.baton.core.member.history.SpoolWriter;
import org.baton.core.member.lifecycle.Lifecycle;
import org.baton.core.member.lifecycle.PendingCalls;
import org.baton.core.member.send.SendQueue;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.Network;
import org.baton.core.service.Lanes;
import org.baton.core.service.MemberReport;
import org.baton.core.service.NodeRequest;
import org.baton.core.state.Removal;
import org.baton.core.system.GroupFilter;
import org.baton.core.system.LocalMember;
import org.baton.core.system.ProtocolStack;
import org.baton.core.system.TransportModule;

/**
 * Runs the member side, and the node side if there is one, on the protocol thread. The getters and
 * {@link #requestLeave} are thread-safe.
 */
final class StackDriver implements Network.Receiver {
  private final LocalMember local;
  private final SendQueue sendQueue;
  private final DeliveryQueue deliveryQueue;
  private final Lifecycle lifecycle;
  private final StatusPublisher status = new StatusPublisher();
  private final DurableOutput output;
  private final GroupFilter filter;
  private final MemberModules modules;
  private final ProtocolStack stack;
  private final StreamConsumer consumer;
  private final Delegation delegation;
  private final Attachment attachment;
  private final SwapRequests swapRequests;
  private final PendingCalls pendingCalls;
  private volatile MemberReport.Details details = MemberReport.Details.INITIAL;
  private volatile LongSupplier externalConsumedIndex = () -> Long.MAX_VALUE;
  private boolean leaveRequested;
  private boolean isTerminating;
  private boolean shutDown;

  StackDriver(
      LocalMember local, SendQueue sendQueue, DeliveryQueue deliveryQueue, Lifecycle lifecycle) {
    this.local = local;
    this.sendQueue = sendQueue;
    this.deliveryQueue = deliveryQueue;
    this.lifecycle = lifecycle;
    BooleanSupplier isDelegate = () -> getModules().node().getDelegation().isDelegate();
    this.output =
        new DurableOutput(
            local.platform(),
            sendQueue,
            deliveryQueue,
            status,
            new MemoryHistory(local, isDelegate),
            new SpoolWriter(
                local,
                isDelegate,
                this::createReport,
                () -> getModules().node().getAttachment().getMemory()),
            new HistoryFeed(local, status.getBarrierSequence()));
    var port =
        new MemberPort(this::createReport, sendQueue, deliveryQueue, () -> getModules().library());
    this.filter = new GroupFilter(local);
    this.modules =
        MemberModules.install(local, filter, deliveryQueue, output, status, port, lifecycle);
    this.stack = modules.stack();
    this.consumer = modules.node().getConsumer();
    this.delegation = modules.node().getDelegation();
    this.attachment = modules.node().getAttachment();
    Executor protocolExecutor = lifecycle::executeOnProtocolThread;
    this.swapRequests = new SwapRequests(local, protocolExecutor, modules);
    this.pendingCalls = new PendingCalls(protocolExecutor);
    status.getBarrierSequence().setListener(() -> protocolExecutor.execute(this::submitBarrier));
    lifecycle.runAfterTermination(
        error -> output.getBarriers().markTerminated(String.valueOf(error.getMessage())));
  }

  MemberModules getModules() {
    return modules;
  }

  StatusPublisher getStatusPublisher() {
    return status;
  }

  boolean isRestored() {
    return deliveryQueue.isRestored();
  }

  boolean hasUnconsumedMessages() {
    return deliveryQueue.isRestored()
        && consumer.hasEntered()
        && deliveryQueue.getConsumedIndex() < consumer.getGate().getPosition().lastIndex();
  }

  DurableOutput getOutput() {
    return output;
  }

  ReadBarriers getBarriers() {
    return output.getBarriers();
  }

  SwapRequests getSwapRequests() {
    return swapRequests;
  }

  PendingCalls getPendingCalls() {
    return pendingCalls;
  }

  /** See {@link ManagedMember#watchConsumption}. Thread-safe. */
  void watchConsumption(LongSupplier consumedIndex) {
    externalConsumedIndex = consumedIndex;
  }

  /** The member leaves the group once all queued messages are accepted. */
  void requestLeave() {
    sendQueue.close();
    deliveryQueue.recordLeaveRequest();

    lifecycle.executeOnProtocolThread(
        () -> {
          leaveRequested = true;
          modules.stateTransfer().markLeaving();
        });
  }

  Optional<String> requestEviction(Removal removal) {
    return delegation.findNode().flatMap(node -> node.requestEviction(removal));
  }

  /** Thread-safe. */
  void onSendQueued() {
    attachment.onSendQueued();
  }

  @Override
  public void onFrame(Peer source, GroupTag tag, ByteBuf frame) {
    lifecycle.runGuarded(
        () -> {
          boolean isForNodeSide =
              !stack.getServices().hasModule(TransportModule.peekModuleId(frame));
          if (!filter.acceptFrame(source, tag, frame, isForNodeSide)) {
            return;
          }
          if (isForNodeSide) {
            attachment.onFrame(source, frame);
          } else {
            stack.onFrame(source, frame);
          }
        });
  }

  @Override
  public void onPeerDown(Peer peer) {
    lifecycle.runGuarded(
        () -> {
          stack.onPeerDown(peer);
          delegation.findNode().ifPresent(node -> node.onPeerDown(peer));
        });
  }

  @Override
  public void onBulkFramesLost(Peer peer) {
    lifecycle.runGuarded(
        () -> delegation.findNode().ifPresent(node -> node.onBulkFramesLost(peer)));
  }

  @Override
  public void onHandshakeRefused(Peer peer, String reason) {
    lifecycle.runGuarded(
        () -> {
          modules.joinClient().onHandshakeRefused(peer, reason);
          modules.removal().onHandshakeRefused(peer);
        });
  }

  /** See {@link StackMember#runOnce}. */
  long runOnce() {
    if (shutDown) {
      return Long.MAX_VALUE;
    }
    try {
      if (!isTerminating) {
        runStacks();
        publishResults();
      }
    } catch (Throwable failure) {
      lifecycle.fail(failure);
    }
    Termination cause = lifecycle.getTermination();
    if (cause == null) {
      return attachment.endTurn(Math.min(stack.getSleepNanos(), delegation.getSleepNanos()));
    }
    isTerminating = true;
    status.setMajority(false);
    lifecycle.terminate(cause, this::stopWork, attachment::close);
    shutDown = true;
    return Long.MAX_VALUE;
  }

  private void runStacks() {
    local.turnBudget().beginTurn(local.platform().getTurnBudgetNanos());
    if (lifecycle.getTermination() == null) {
      consumer.beginBatch();
      stack.runOnce();
    }
    if (lifecycle.getTermination() == null) {
      attachment.runOnce();
      updateDetails();
    }
  }

  private void updateDetails() {
    boolean leaving = leaveRequested && sendQueue.isFullyAccepted();
    // After a shutdown no member serves the history.
    boolean isDrained =
        lifecycle.isShuttingDown()
            && sendQueue.isFullyAccepted()
            && !deliveryQueue.getBacklog().hasGap();
    if (leaving && !consumer.hasEntered()) {
      // A joiner has nothing to hand over until it is admitted.
      lifecycle.depart(new Termination(Termination.Cause.LEFT, "it left"));
    }
    var latest =
        new MemberReport.Details(
            modules.preparer().hasLoadedModules(),
            leaving,
            modules.archive().getDiskStatus(),
            modules.preparer().getPreparation().map(modules.archive()::restrictPreparation),
            modules.removal().getSettledEpoch(),
            modules.removal().getEntryEpoch(),
            isDrained,
            modules.history().hasLostGap(),
            deliveryQueue.getTickIntervalNanos(),
            modules.history().isAwaitingHistory());
    if (!latest.equals(details)) {
      details = latest;
      modules.node().submit(new NodeRequest.ReportChanged());
    }
  }

  /** Thread-safe. */
  private MemberReport createReport() {
    // The slot is read first, so that the index covers its messages.
    long consumedSlot = deliveryQueue.getConsumedSlot();
    long deliveredIndex = deliveryQueue.getConsumedIndex();
    long consumedIndex = Math.min(deliveredIndex, externalConsumedIndex.getAsLong());
    return new MemberReport(
        local.self().id(),
        consumedSlot,
        deliveryQueue.getBacklog().getReleasedSlot(),
        consumedIndex,
        deliveryQueue.getSnapshotDelayNanos(),
        output.getAcceptanceMonitor().getSendWaitNanos(),
        sendQueue.getDemand(),
        sendQueue.isWaitingForCredit(),
        deliveryQueue.isRestored(),
        details,
        deliveredIndex - consumedIndex);
  }

  /** The status goes first, so that it is never older than a callback or a result. */
  private void publishResults() {
    long nowNanos = local.platform().nanoTime();
    boolean hasNewOutcomes = modules.diagnostics().reportDurableOutcomes();
    if (hasNewOutcomes || status.isStale(nowNanos) || lifecycle.getTermination() != null) {
      status.publishStatus(
          consumer.getExecutedPosition().lastIndex(),
          modules.restart().getStatus(),
          collectCounters(),
          nowNanos);
      if (status.getBarrierSequence().isPending()) {
        lifecycle.executeOnProtocolThread(this::submitBarrier);
      }
    }
    consumer.endBatch();
    modules.diagnostics().recordMajority(status.hasMajority());

    if (modules.archive().areModulesDurable()) {
      modules.preparer().drainFinishedSwaps(swapRequests::finish);
    }
  }

  private void submitBarrier() {
    modules
        .node()
        .submit(new NodeRequest.RequestBarrier(status.getBarrierSequence().beginSubmission()));
  }

  private Map<String, Long> collectCounters() {
    Optional<NodeStack> node = delegation.findNode();
    Optional<Lanes.Statistics> blocks = node.map(NodeStack::getBlockStatistics);
    Map<String, Long> counters = local.counters().toMap();
    counters.put(
        "malformed_messages",
        stack.getServices().getMalformedMessageCount()
            + node.map(NodeStack::getMalformedMessageCount).orElse(0L));
    counters.put("retained_bytes", blocks.map(Lanes.Statistics::retainedBytes).orElse(0L));
    counters.put("blocks_written", blocks.map(Lanes.Statistics::writtenPosition).orElse(0L));
    counters.put("blocks_received", blocks.map(Lanes.Statistics::receivedCount).orElse(0L));
    counters.put("history_memory_bytes", output.getMemoryHistory().getKeptBytes());
    counters.put(
        "batch_interval_micros", node.isPresent() ? local.batchInterval().getNanos() / 1000 : 0);
    counters.put("is_delegate", node.isPresent() ? 1L : 0L);
    counters.put("executed_slot", consumer.getExecutedPosition().slotIndex());
    return counters;
  }

  private void stopWork(IllegalStateException error) {
    swapRequests.terminate(error);
    pendingCalls.failCalls(error);
    modules.stopBackgroundWork();
    attachment.releaseSharedMemory();
    stack.getServices().close();
  }
}
