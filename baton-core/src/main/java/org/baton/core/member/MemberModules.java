package org.baton.core.member;

import java.util.concurrent.Executor;
import org.baton.core.FixedModule;
import org.baton.core.ProtocolStack;
import org.baton.core.archive.ArchiveModule;
import org.baton.core.delivery.ApplicationPort;
import org.baton.core.diagnostics.DiagnosticsModule;
import org.baton.core.membership.MembershipModule;
import org.baton.core.restart.RestartModule;
import org.baton.core.restart.Startup;
import org.baton.core.system.LocalMember;
import org.baton.core.transfer.JarLibrary;
import org.baton.core.transfer.StateTransfer;

/** A member's stack, with the fixed modules that also use its other threads. */
record MemberModules(
    ProtocolStack stack,
    StatusPublisher statusPublisher,
    StateTransfer stateTransfer,
    JarLibrary library,
    ArchiveModule archive,
    RestartModule restart,
    DiagnosticsModule diagnostics) {

  static MemberModules install(
      LocalMember local, ApplicationPort port, DeliveryQueue deliveryQueue, Lifecycle lifecycle) {
    Executor protocolExecutor = lifecycle::executeOnProtocolThread;
    ProtocolStack stack = new ProtocolStack(local, port);
    StatusPublisher statusPublisher =
        stack.install(FixedModule.STATUS_PUBLISHER, StatusPublisher::new);
    StateTransfer stateTransfer =
        stack.install(
            FixedModule.STATE_TRANSFER,
            context ->
                new StateTransfer(
                    context, local, protocolExecutor, deliveryQueue, lifecycle::failWith));
    JarLibrary library =
        stack.install(
            FixedModule.JAR_LIBRARY, context -> new JarLibrary(context, local, protocolExecutor));
    MembershipModule membership = stack.getMembership();
    ArchiveModule archive =
        stack.install(
            FixedModule.ARCHIVE,
            context ->
                new ArchiveModule(
                    context,
                    local,
                    protocolExecutor,
                    port,
                    deliveryQueue,
                    library,
                    membership::terminate));
    RestartModule restart =
        stack.install(
            FixedModule.RESTART,
            context ->
                new RestartModule(
                    context,
                    local,
                    protocolExecutor,
                    new Startup(
                        context, local, protocolExecutor, deliveryQueue, membership, library),
                    membership,
                    archive));
    DiagnosticsModule diagnostics =
        stack.install(
            FixedModule.DIAGNOSTICS,
            context ->
                new DiagnosticsModule(
                    context,
                    local,
                    membership.getInspector(),
                    port.getAcceptanceMonitor(),
                    stack::describeModules));
    return new MemberModules(
        stack, statusPublisher, stateTransfer, library, archive, restart, diagnostics);
  }

  /** Ends the work on other threads. The stack stays open, because it owns the blocks. */
  void stopBackgroundWork() {
    stateTransfer.close();
    library.close();
    archive.close();
    restart.close();
  }
}
