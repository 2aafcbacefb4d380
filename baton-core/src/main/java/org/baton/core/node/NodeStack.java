package org.baton.core.node;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.core.FixedModule;
import org.baton.core.ProtocolStack;
import org.baton.core.archive.DurabilityModule;
import org.baton.core.block.BlockStoreModule;
import org.baton.core.block.Lanes;
import org.baton.core.delivery.DeliveryModule;
import org.baton.core.delivery.EpochStart;
import org.baton.core.delivery.Group;
import org.baton.core.delivery.OutboxModule;
import org.baton.core.delivery.SendPort;
import org.baton.core.endorser.EndorserModule;
import org.baton.core.failover.FailoverModule;
import org.baton.core.flow.FlowModule;
import org.baton.core.health.HealthInspector;
import org.baton.core.health.HealthModule;
import org.baton.core.liveness.LivenessModule;
import org.baton.core.log.ReplicatedLog;
import org.baton.core.platform.Network;
import org.baton.core.relay.RelayModule;
import org.baton.core.replacement.ReplacementModule;
import org.baton.core.replacement.SwappableServices;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.stack.ModuleBindings;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.Removal;
import org.baton.core.system.LocalMember;
import org.baton.core.view.ViewModule;

/**
 * The protocol of one node, for one term of its delegate. Only the protocol thread uses it, between
 * handlers.
 */
public final class NodeStack {
  private final ProtocolStack stack;
  private final NodeLog log;
  private final NodeMembersModule members;
  private final StreamPublisher stream;
  private final BlockStoreModule store;
  private final DeliveryModule delivery;
  private final OutboxModule outbox;
  private final HealthModule health;
  private final ViewModule views;
  private final ReplacementModule replacement;

  /** {@code local} has the node as its {@code self}. */
  public NodeStack(LocalMember local, DelegatePort delegate, NodeLog log, HandlerGuard guard) {
    this.log = log;
    Network network = local.platform().getNetwork();
    stack = new ProtocolStack(local, network, guard);
    ServiceStack services = stack.getServices();
    for (ModuleKind kind : ModuleKind.values()) {
      services.declareSwappable(SwappableServices.getService(kind));
    }
    // The first subscriber, so that the others find the members of each new state.
    members =
        stack.install(
            FixedModule.NODE_MEMBERS,
            context -> {
              context.subscribe(Group.SERVICE, new StandbyLinks(context, network));
              return new NodeMembersModule(context, local, delegate, log);
            });
    stream = stack.install(FixedModule.STREAM, context -> new StreamPublisher(context, local, log));
    stack.install(FixedModule.NODE_LIBRARY, delegate.library()::createProxy);
    store =
        stack.install(
            FixedModule.BLOCK_STORE, context -> new BlockStoreModule(context, local, true));
    stack.install(FixedModule.LOG, context -> new ReplicatedLog(context, local));
    delivery = stack.install(FixedModule.DELIVERY, context -> new DeliveryModule(context, local));
    outbox =
        stack.install(
            FixedModule.OUTBOX, context -> new OutboxModule(context, local, delegate.sends()));
    stack.install(FixedModule.LIVENESS, context -> new LivenessModule(context, local));
    health = stack.install(FixedModule.HEALTH, context -> new HealthModule(context, local));
    stack.install(FixedModule.FAILOVER, context -> new FailoverModule(context, local));
    views = stack.install(FixedModule.VIEW, context -> new ViewModule(context, local));
    replacement =
        stack.install(
            FixedModule.REPLACEMENT, context -> new ReplacementModule(context, local, services));
    stack.install(FixedModule.RELAY, context -> new RelayModule(context, local));
    stack.install(FixedModule.ENDORSER, context -> new EndorserModule(context, local));
    stack.install(FixedModule.DURABILITY, DurabilityModule::new);
    stack.install(FixedModule.FLOW, context -> new FlowModule(context, local));
    store.setStoreListener(log::addBlock);
    services.start();
  }

  /** See {@link Group#enter}. */
  public void enter(EpochStart start) {
    delivery.enter(start);
  }

  /** Runs the stack until it is idle, and returns the records that the next commit publishes. */
  public List<StreamRecord> runOnce() {
    log.beginTurn();
    if (log.getWriter().pollSignal()) {
      stack.advanceClock();
      members.pollFollowers(outbox::addRun);
    }
    stack.runOnce();
    log.appendBlocks(store);
    return stream.takeRecords();
  }

  public long getSleepNanos() {
    return stack.getSleepNanos();
  }

  public void onFrame(Peer source, ByteBuf frame) {
    stack.onFrame(source, frame);
  }

  public void onPeerDown(Peer peer) {
    stack.onPeerDown(peer);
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

  public Lanes.Statistics getBlockStatistics() {
    return store.getStatistics();
  }

  public long getMalformedMessageCount() {
    return stack.getServices().getMalformedMessageCount();
  }

  /** Releases all buffers. The application must no longer be reading a slot. */
  public void close() {
    replacement.close();
    stack.getServices().close();
    outbox.close();
    store.close();
  }
}
