package org.baton.core.assembly;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.baton.api.Termination;
import org.baton.core.member.archive.ArchiveModule;
import org.baton.core.member.attachment.MemberPort;
import org.baton.core.member.delivery.DeliveryQueue;
import org.baton.core.member.delivery.DurableOutput;
import org.baton.core.member.delivery.StatusPublisher;
import org.baton.core.member.diagnostics.DiagnosticsModule;
import org.baton.core.member.history.HistoryModule;
import org.baton.core.member.join.Admission;
import org.baton.core.member.join.JoinClient;
import org.baton.core.member.join.RemovalModule;
import org.baton.core.member.lifecycle.GroupShutdown;
import org.baton.core.member.lifecycle.Lifecycle;
import org.baton.core.member.restart.RestartModule;
import org.baton.core.member.restart.Startup;
import org.baton.core.member.service.OwnNode;
import org.baton.core.member.swap.SwapPreparer;
import org.baton.core.member.transfer.JarLibrary;
import org.baton.core.member.transfer.StateTransfer;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.stack.ModuleBindings;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.system.FixedModule;
import org.baton.core.system.GroupFilter;
import org.baton.core.system.LocalMember;
import org.baton.core.system.ProtocolStack;

/** The stack of the member side, which every member has. */
record MemberModules(
    ProtocolStack stack,
    OwnNodeModule node,
    JoinClient joinClient,
    SwapPreparer preparer,
    StateTransfer stateTransfer,
    JarLibrary library,
    ArchiveModule archive,
    HistoryModule history,
    RestartModule restart,
    RemovalModule removal,
    GroupShutdown shutdown,
    DiagnosticsModule diagnostics) {

  static MemberModules install(
      LocalMember local,
      GroupFilter filter,
      DeliveryQueue deliveryQueue,
      DurableOutput output,
      StatusPublisher status,
      MemberPort port,
      Lifecycle lifecycle) {
    Executor protocolExecutor = lifecycle::executeOnProtocolThread;
    Consumer<Termination> terminator = lifecycle::depart;
    ProtocolStack stack =
        new ProtocolStack(local, local.platform().getNetwork(), new HandlerGuard());
    OwnNodeModule node =
        stack.install(
            FixedModule.OWN_NODE,
            context ->
                new OwnNodeModule(
                    context, local, filter, stack.getServices(), output, port, lifecycle));
    Admission admission =
        stack.install(
            FixedModule.ADMISSION, context -> new Admission(context, local, filter, terminator));
    JoinClient joinClient = admission.getJoinClient();
    stack.install(
        FixedModule.STATUS_PUBLISHER,
        context -> {
          context.subscribe(OwnNode.SERVICE, status);
          return status;
        });
    StateTransfer stateTransfer =
        stack.install(
            FixedModule.STATE_TRANSFER,
            context ->
                new StateTransfer(
                    context, local, protocolExecutor, deliveryQueue, lifecycle::failWith));
    JarLibrary library =
        stack.install(
            FixedModule.JAR_LIBRARY, context -> new JarLibrary(context, local, protocolExecutor));
    SwapPreparer preparer =
        stack.install(
            FixedModule.PREPARATION,
            context -> new SwapPreparer(context, local, status.getBarrierSequence(), terminator));
    Optional<HistoryRetention> retention =
        local
            .platform()
            .getDisk()
            .map(disk -> new HistoryRetention(disk, local.config(), local.platform()::nanoTime));
    ArchiveModule archive =
        stack.install(
            FixedModule.ARCHIVE,
            context ->
                new ArchiveModule(
                    context,
                    local,
                    protocolExecutor,
                    deliveryQueue,
                    library,
                    retention,
                    terminator,
                    port.sendQueue()::isFullyAccepted));

    HistoryModule history =
        stack.install(
            FixedModule.HISTORY,
            context -> {
              var module =
                  new HistoryModule(
                      context,
                      local,
                      protocolExecutor,
                      deliveryQueue.getBacklog(),
                      output.getMemoryHistory(),
                      output.getSpoolWriter(),
                      output.getHistoryFeed(),
                      retention,
                      terminator);
              deliveryQueue
                  .getCheckpoint()
                  .ifPresent(
                      it ->
                          module.replayCheckpoint(
                              context,
                              protocolExecutor,
                              it,
                              deliveryQueue,
                              status::onCheckpointReplay,
                              stateTransfer.deferDownload()));
              return module;
            });

    RestartModule restart =
        stack.install(
            FixedModule.RESTART,
            context -> {
              var startup =
                  new Startup(
                      context,
                      local,
                      protocolExecutor,
                      deliveryQueue,
                      joinClient,
                      terminator,
                      status);
              return new RestartModule(
                  context, local, protocolExecutor, startup, admission, archive, stateTransfer);
            });
    Delegation delegation = node.getDelegation();
    RemovalModule removal =
        stack.install(
            FixedModule.REMOVAL,
            context ->
                new RemovalModule(
                    context,
                    local,
                    delegation::isDelegate,
                    delegation::getSettledEpoch,
                    deliveryQueue.getBacklog()::hasGap,
                    restart::recordPoll));
    DiagnosticsModule diagnostics =
        stack.install(
            FixedModule.DIAGNOSTICS,
            context ->
                new DiagnosticsModule(
                    context,
                    local,
                    () -> delegation.findNode().map(NodeStack::getInspector),
                    output.getAcceptanceMonitor(),
                    () -> describeModules(stack, delegation)));
    return new MemberModules(
        stack,
        node,
        joinClient,
        preparer,
        stateTransfer,
        library,
        archive,
        history,
        restart,
        removal,
        stack.install(
            FixedModule.SHUTDOWN,
            context -> new GroupShutdown(context, lifecycle, archive::onLeft)),
        diagnostics);
  }

  /** Ends the work on other threads. The node side stays open, because it owns the blocks. */
  void stopBackgroundWork() {
    stateTransfer.close();
    library.close();
    archive.close();
    history.close();
    restart.close();
  }

  /** Lists the clock and the transport once, although each side has its own. */
  private static List<ModuleBindings> describeModules(ProtocolStack stack, Delegation delegation) {
    Set<ModuleBindings> modules = new TreeSet<>(Comparator.comparingLong(ModuleBindings::id));
    modules.addAll(stack.getServices().describeModules());
    delegation.findNode().map(NodeStack::describeModules).ifPresent(modules::addAll);
    return List.copyOf(modules);
  }
}
