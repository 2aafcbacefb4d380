package org.baton.core;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.baton.api.ArchiveStatus;
import org.baton.api.MemberStatus;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.api.View;
import org.baton.core.archive.LocalDisk;
import org.baton.core.block.BlockStoreModule;
import org.baton.core.delivery.ApplicationPort;
import org.baton.core.delivery.DeliveryModule;
import org.baton.core.delivery.Group;
import org.baton.core.delivery.OutboxModule;
import org.baton.core.endorser.EndorserModule;
import org.baton.core.log.ReplicatedLog;
import org.baton.core.membership.MembershipModule;
import org.baton.core.platform.Network;
import org.baton.core.relay.RelayModule;
import org.baton.core.replacement.ModuleLibrary;
import org.baton.core.replacement.ReplacementModule;
import org.baton.core.replacement.SwappableServices;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.stack.ModuleBindings;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.GroupState;
import org.baton.core.state.PendingSwap;
import org.baton.core.state.SwapProposal;
import org.baton.core.system.ClockModule;
import org.baton.core.system.LocalMember;
import org.baton.core.system.TransportModule;
import org.baton.spi.ProtocolModule;

/** The protocol side of one member. Only the protocol thread uses it, between handlers. */
public final class ProtocolStack implements Network.Receiver {
  private final LocalMember local;
  private final ServiceStack services;
  private final ClockModule clock;
  private final TransportModule transport;
  private final BlockStoreModule store;
  private final DeliveryModule delivery;
  private final OutboxModule outbox;
  private final MembershipModule membership;
  private final ReplacementModule replacement;
  private boolean closed;

  /** Installs the fixed modules, except those that the caller adds with {@link #install}. */
  public ProtocolStack(LocalMember local, ApplicationPort application) {
    this.local = local;
    services = new ServiceStack(local.platform()::nanoTime);
    for (ModuleKind kind : ModuleKind.values()) {
      services.declareSwappable(SwappableServices.getService(kind));
    }
    clock =
        install(
            FixedModule.CLOCK,
            context -> new ClockModule(context, local.platform(), local.config().batchInterval()));
    transport =
        install(
            FixedModule.TRANSPORT,
            context -> {
              context.subscribe(Group.SERVICE, new StandbyLinks(local.platform().getNetwork()));
              return new TransportModule(context, local);
            });
    store = install(FixedModule.BLOCK_STORE, context -> new BlockStoreModule(context, local, true));
    install(FixedModule.LOG, context -> new ReplicatedLog(context, local));
    delivery =
        install(FixedModule.DELIVERY, context -> new DeliveryModule(context, local, application));
    outbox = install(FixedModule.OUTBOX, context -> new OutboxModule(context, local, application));
    MembershipModule members =
        install(
            FixedModule.MEMBERSHIP, context -> new MembershipModule(context, local, application));
    membership = members;
    replacement =
        install(
            FixedModule.REPLACEMENT,
            context ->
                new ReplacementModule(context, local, services, application, members::terminate));
    install(FixedModule.RELAY, context -> new RelayModule(context, local));
    install(FixedModule.ENDORSER, context -> new EndorserModule(context, local));
  }

  /**
   * Adds a fixed module before the start. They must provide {@link ModuleLibrary} and {@link
   * LocalDisk}.
   */
  public <M extends ProtocolModule> M install(
      FixedModule module, Function<FixedModuleContext, M> constructor) {
    return services.install(module.getIdentity(), constructor);
  }

  /** Starts the installed modules. One of them must found or join a group. */
  public void start() {
    services.start();
  }

  /** Returns the module through which this member joins a group and terminates. */
  public MembershipModule getMembership() {
    return membership;
  }

  /**
   * Runs the due alarms and all queued calls.
   *
   * @return the nanoseconds until the next alarm
   * @throws IllegalStateException if a fixed module fails; the member must then terminate
   */
  public long runOnce() {
    if (!closed) {
      advanceClock();
      // Received frames go first, so that a timeout sees the answers that have arrived.
      services.runPending();
      clock.fireDueAlarms();
      services.runPending();
    }
    return closed ? Long.MAX_VALUE : Math.min(clock.getSleepNanos(), services.getMaxSleepNanos());
  }

  private void advanceClock() {
    clock.advance(services.takeHandlerNanos());
  }

  /** {@link ApplicationPort#pollRun} has messages again. */
  public void onSendQueued() {
    advanceClock();
    outbox.scheduleSend();
  }

  /** The outcome goes to {@link ApplicationPort#onSwapFinished}. */
  public void requestSwap(SwapProposal proposal) {
    replacement.requestSwap(proposal);
  }

  /** Asks the group to remove this member, whose messages must all be accepted by now. */
  public void leave() {
    membership.leave();
  }

  /** Returns the status, apart from that of the archive. */
  public MemberStatus getStatus() {
    Map<String, Long> counters = local.counters().toMap();
    counters.put("malformed_messages", services.getMalformedMessageCount());
    counters.put("retained_bytes", store.getStatistics().retainedBytes());
    counters.put("blocks_written", store.getStatistics().writtenPosition());
    counters.put("blocks_received", store.getStatistics().receivedCount());
    counters.put("executed_slot", delivery.getExecutedSlot());
    GroupState state = delivery.getState();
    if (state == null) {
      View noView = new View(0, 0, List.of());
      Roles noRoles = new Roles(List.of(), List.of());
      return new MemberStatus(
          noView, noRoles, List.of(), false, 0, List.of(), List.of(), ArchiveStatus.NONE, counters);
    }
    Optional<PendingSwap> swap = state.deployment().pendingSwap();
    counters.put("swap_phase", swap.map(pending -> pending.isInTrial() ? 2L : 1L).orElse(0L));
    counters.put(
        "swap_approvals", swap.map(pending -> (long) pending.approvals().size()).orElse(0L));
    return new MemberStatus(
        delivery.getEpochStart().orElseThrow().getView(),
        state.membership().roles(),
        state.deployment().getModules(),
        membership.hasMajority(),
        delivery.getOrderedIndex(),
        state.deployment().history().listRecords(),
        state.membership().departures(),
        ArchiveStatus.NONE,
        counters);
  }

  public List<ModuleBindings> describeModules() {
    return services.describeModules();
  }

  /** Returns the guard that a watchdog polls. Thread-safe. */
  public HandlerGuard getGuard() {
    return services.getGuard();
  }

  /** Releases all buffers. The application must no longer be reading a slot. */
  public void close() {
    closed = true;
    replacement.close();
    services.close();
    store.close();
  }

  @Override
  public void onFrame(Peer source, ByteBuf frame) {
    if (!closed) {
      advanceClock();
      transport.receiveFrame(source, frame, clock.getNanos());
    }
  }

  @Override
  public void onPeerDown(Peer peer) {
    transport.reportPeerDown(peer);
  }

  @Override
  public void onHandshakeRefused(Peer peer, String reason) {
    membership.onHandshakeRefused(peer, reason);
  }
}
