package org.baton.core.assembly;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.core.node.block.BlockStoreModule;
import org.baton.core.node.block.StaleFrames;
import org.baton.core.node.durability.DurabilityModule;
import org.baton.core.node.execution.BarrierBatcher;
import org.baton.core.node.execution.DeliveryModule;
import org.baton.core.node.execution.OutboxModule;
import org.baton.core.node.failover.FailoverModule;
import org.baton.core.node.flow.FlowModule;
import org.baton.core.node.health.HealthInspector;
import org.baton.core.node.health.HealthModule;
import org.baton.core.node.health.UndurableLimit;
import org.baton.core.node.liveness.LivenessModule;
import org.baton.core.node.log.ReplicatedLog;
import org.baton.core.node.log.SavedReplica;
import org.baton.core.node.order.EndorserModule;
import org.baton.core.node.relay.RelayModule;
import org.baton.core.node.skip.ReplicatedModules;
import org.baton.core.node.skip.SkipModule;
import org.baton.core.node.stream.DecompressionPolicy;
import org.baton.core.node.stream.NodeLog;
import org.baton.core.node.stream.NodeMembersModule;
import org.baton.core.node.stream.StreamPublisher;
import org.baton.core.node.swap.ReplacementModule;
import org.baton.core.node.swap.SwappableServices;
import org.baton.core.node.takeover.DelegateAnnouncer;
import org.baton.core.node.takeover.NodeNetwork;
import org.baton.core.node.takeover.StandbyLinks;
import org.baton.core.node.takeover.TakeoverLog;
import org.baton.core.node.view.ViewModule;
import org.baton.core.service.DelegateAddress;
import org.baton.core.service.DelegatePort;
import org.baton.core.service.Group;
import org.baton.core.service.Lanes;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.SendPort;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.StateHashes;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.stack.ModuleBindings;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.Node;
import org.baton.core.state.Removal;
import org.baton.core.system.FixedModule;
import org.baton.core.system.LocalMember;
import org.baton.core.system.ModuleFrames;
import org.baton.core.system.ProtocolStack;
import org.baton.spi.service.BlockId;

/**
 * The protocol of one node, for one term of its delegate. Only the protocol thread uses it, between
 * handlers.
 */
public final class NodeStack {
  private final ProtocolStack stack;
  private final Peer self;
  private final NodeNetwork network;
  private final NodeLog log;
  private final TakeoverLog recovery;
  private final ReplicatedLog replicatedLog;
  private final NodeMembersModule members;
  private final StreamPublisher stream;
  private final BlockStoreModule store;
  private final DeliveryModule delivery;
  private final SkipModule snapshots;
  private final OutboxModule outbox;
  private final RelayModule relay;
  private final HealthModule health;
  private final FailoverModule failover;
  private final ViewModule views;
  private final ReplacementModule replacement;

  /** {@code local} has the node as its {@code self}. */
  public NodeStack(LocalMember local, DelegatePort delegate, NodeLog log, HandlerGuard guard) {
    this.log = log;
    self = local.self();
    var address =
        new DelegateAddress(
            self.id(),
            log.getWriter().getState().term(),
            Node.createPeer(delegate.memberId(), self));
    network = new NodeNetwork(local.platform().getNetwork(), address);
    stack = new ProtocolStack(local, network, guard);
    ServiceStack services = stack.getServices();
    for (ModuleKind kind : ModuleKind.values()) {
      services.declareSwappable(SwappableServices.getService(kind));
    }
    ModuleFrames frames =
        stack.install(
            FixedModule.MODULE_FRAMES,
            context -> new ModuleFrames(context, network, services::hasModule));
    stack.getTransport().setModuleFrames(frames);
    // The first subscriber, so that the others find the members of each new state.
    members =
        stack.install(
            FixedModule.NODE_MEMBERS,
            context -> {
              context.subscribe(Group.SERVICE, new StandbyLinks(context, network));
              return new NodeMembersModule(context, local, delegate, log);
            });
    stack.install(
        FixedModule.DELEGATE_ANNOUNCER,
        context -> new DelegateAnnouncer(context, address, local.config().zone(), network));
    stream = stack.install(FixedModule.STREAM, context -> new StreamPublisher(context, local, log));
    stack.install(FixedModule.NODE_LIBRARY, delegate.libraryProxy()::apply);
    store =
        stack.install(
            FixedModule.BLOCK_STORE,
            context -> {
              var module = new BlockStoreModule(context, local, true);
              context.subscribe(
                  Group.SERVICE,
                  new StaleFrames(context, network, module.getTail(), network::getLinkedNodes));
              return module;
            });
    StateHashes hashes = new StateHashes();
    replicatedLog =
        stack.install(FixedModule.LOG, context -> new ReplicatedLog(context, local, hashes));
    delivery =
        stack.install(
            FixedModule.DELIVERY,
            context -> {
              context.subscribe(
                  Group.SERVICE, new BarrierBatcher(context, self.id(), address.term()));
              return new DeliveryModule(context, local, hashes);
            });
    outbox =
        stack.install(
            FixedModule.OUTBOX, context -> new OutboxModule(context, local, delegate.sends()));
    LivenessModule liveness =
        stack.install(FixedModule.LIVENESS, context -> new LivenessModule(context, local));
    health = stack.install(FixedModule.HEALTH, context -> new HealthModule(context, local));
    failover = stack.install(FixedModule.FAILOVER, context -> new FailoverModule(context, local));
    views = stack.install(FixedModule.VIEW, context -> new ViewModule(context, local));
    replacement =
        stack.install(
            FixedModule.REPLACEMENT,
            context -> new ReplacementModule(context, local, services, frames));
    relay = stack.install(FixedModule.RELAY, context -> new RelayModule(context, local));
    stack.install(
        FixedModule.ENDORSER,
        context ->
            new EndorserModule(
                context, local, replacement.getComparer().createOrderObserver(false)));
    snapshots =
        stack.install(
            FixedModule.DURABILITY,
            context -> {
              var durability = new DurabilityModule(context);
              context.subscribe(Group.SERVICE, new UndurableLimit(context));
              var modules = new ReplicatedModules(store, replicatedLog, delivery, durability);
              var module = new SkipModule(context, local, modules, log::getUsableBytes);
              context.subscribe(
                  Group.SERVICE, new DecompressionPolicy(context, log, module::estimateLagNanos));
              return module;
            });
    stack.install(
        FixedModule.FLOW, context -> new FlowModule(context, local, delegate.lastCredit()));
    recovery = new TakeoverLog(log, snapshots, liveness);
    store.setBlockLog(log);
    network.setTermHandler(store::recordNewDelegate);
    store.setObserver(replacement.getComparer().getLiveMeter());
    outbox.setObserver(replacement.getComparer().getLiveMeter());
    services.abandonWhen(this::isDeposed);
    services.start();
  }

  /** See {@link Group#enter}. */
  public void enter(EpochStart start) {
    delivery.enter(start);
  }

  /** Continues from the predecessor's last commit, instead of {@link #enter}. */
  public void recover() {
    log.beginTurn(store);
    recovery.restoreModules(self, network.getAllocator());
    store.recordTakeover();
    resumeLog();
    if (!isDeposed()) {
      log.getMemory().signalDelegate();
    }
  }

  /** Runs the stack until it is idle, and returns the records that the next commit publishes. */
  public List<StreamRecord> runOnce() {
    log.beginTurn(store);
    replicatedLog.beginTurn();
    snapshots.releaseStableSlots();
    boolean isSignalled = log.getWriter().pollSignal();
    if (isSignalled) {
      stack.advanceClock();
      members.pollRequests();
      outbox.scheduleSend();
    }
    stack.runOnce();
    if (!isDeposed() && snapshots.trySkipAhead()) {
      resumeLog();
    }
    if (isDeposed()) {
      return List.of();
    }
    snapshots.takeSnapshotIfDue();
    boolean hasEntered = delivery.getEpochStart().isPresent();
    if (isSignalled && hasEntered && log.isResumeRequested()) {
      stream.publish(snapshots.describeGap());
    }
    network.publishChangedLinks(stream);
    stream.publishFirst(health.getRunTracer().takeTraces());

    List<StreamRecord> records = stream.takeRecords();
    log.endStream(store);
    if (log.isEnabled() && hasEntered) {
      if (log.isCompactionDue()) {
        discardUncutBlocks();
      }
      log.truncate(recovery.saveChanges());
    } else {
      recovery.discard();
      log.truncate(Long.MAX_VALUE);
    }
    return records;
  }

  private void resumeLog() {
    stack.getServices().runPending();
    if (!isDeposed()) {
      replicatedLog.resume();
      stack.getServices().runPending();
    }
  }

  /** A deposed delegate abandons its turn, whose commit would fail. */
  boolean isDeposed() {
    return log.isEnabled() && log.getWriter().isDeposed();
  }

  /** Sends the frames of the turns that are committed. */
  public void flushFrames() {
    network.flush();
  }

  /** See {@link RelayModule#recordTurn}. */
  void recordTurn(long elapsedNanos) {
    relay.recordTurn(elapsedNanos);
  }

  /** See {@link FailoverModule#isResignationDue}. */
  public boolean isResignationDue() {
    return failover.isResignationDue();
  }

  public long getSleepNanos() {
    return stack.getSleepNanos();
  }

  public void onFrame(Peer source, ByteBuf frame) {
    network.receiveFrame(source, frame, stack::onFrame);
  }

  public void onPeerDown(Peer peer) {
    network.recordRefusal(peer).ifPresent(stack::onPeerDown);
  }

  /** See {@link Network.Receiver#onBulkFramesLost}. */
  public void onBulkFramesLost(Peer member) {
    stack.advanceClock();
    network.findNodeOf(member).ifPresent(outbox::resendToWriter);
  }

  /** Takes a request of the delegate's own member. */
  public void submit(NodeRequest request) {
    members.acceptRequest(members.getDelegateId(), request);
  }

  /** {@link SendPort#pollRun} has messages again. */
  public void onSendQueued() {
    stack.advanceClock();
    outbox.scheduleSend();
  }

  /** Returns the reason for a refusal. Only the leader acts on the request. */
  public Optional<String> requestEviction(Removal removal) {
    return views.requestEviction(removal);
  }

  public HealthInspector getInspector() {
    return health.getInspector();
  }

  public List<ModuleBindings> describeModules() {
    return stack.getServices().describeModules();
  }

  /** Returns what a successor would inherit from the last turn, once the node has entered. */
  Optional<SavedReplica> findSavedReplica() {
    return delivery.getEpochStart().map(_ -> replicatedLog.saveReplica());
  }

  public long getSettledEpoch() {
    return delivery.getSettledEpoch();
  }

  public Lanes.Statistics getBlockStatistics() {
    return store.getStatistics();
  }

  public long getMalformedMessageCount() {
    return stack.getServices().getMalformedMessageCount();
  }

  /** Drops the uncommitted frames, and releases all buffers except the blocks. */
  public void stop() {
    network.discardPendingFrames();
    replacement.close();
    stack.getServices().close();
    outbox.close();
  }

  /** The application must have consumed the slots of this term, or have stopped reading them. */
  public void releaseBlocks() {
    store.close();
  }

  /**
   * Frees the blocks of slots that a recovery or a new epoch has removed. The leader needs free
   * memory to order them again.
   */
  private void discardUncutBlocks() {
    Map<Long, Long> heldPositions = new HashMap<>();
    for (long index = delivery.getExecutedSlot() + 1;
        index <= replicatedLog.getHeldIndex();
        index++) {
      for (BlockId last : replicatedLog.getCut(index).lastBlocks()) {
        heldPositions.merge(last.writerId(), last.sequence(), Math::max);
      }
    }
    log.discardBlocks(
        id ->
            id.writerId() != self.id()
                && id.sequence() > store.getOrderedPosition(id.writerId())
                && id.sequence() > heldPositions.getOrDefault(id.writerId(), 0L));
    store.resetLoggedPositions();
  }
}
