package org.baton.core.node.swap;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.service.Group;
import org.baton.core.service.ModuleFault;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.stack.ModuleIdentity;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.Command;
import org.baton.core.state.Deployment;
import org.baton.core.state.Installation;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Keeps this member's instances equal to the group's installations.
 *
 * <p>A replaced instance gets no more requests, but keeps relaying for a while: members switch at
 * slightly different times, and blocks and slots on its routes must still arrive.
 */
final class RunningModules {
  private static final Logger LOG = PlainTextLogger.getLogger(RunningModules.class);

  /** An instance retires after this long even if a member lags, because repair serves that one. */
  private static final long MAX_OVERLAP_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  private record Retiring(Installation installation, long slotIndex, long sinceNanos) {}

  /** A multicast instance that must be replaced when the roles of {@code roster} change. */
  private record FixedRoles(long instanceId, Roster roster) {
    boolean isOutdated(Installation installation, Roster current) {
      return installation.instanceId() == instanceId
          && !(roster.getCoordinators().equals(current.getCoordinators())
              && roster.getDemotedMembers().equals(current.getDemotedMembers()));
    }
  }

  private final Peer self;
  private final Peer delegate;
  private final ServiceStack stack;
  private final Clock clock;
  private final Group group;
  private final LoadedModules loaded;
  private final Switchover switchover;
  private final Runnable onFault;
  private final Counters.Counter faultCount;
  private final Map<ModuleKind, Installation> running = new EnumMap<>(ModuleKind.class);
  private final Map<ModuleKind, InstallationSupervisor> supervisors =
      new EnumMap<>(ModuleKind.class);
  private final ArrayDeque<Retiring> retiring = new ArrayDeque<>();
  private @Nullable FixedRoles fixedRoles;

  RunningModules(
      FixedModuleContext context,
      LocalMember local,
      ServiceStack stack,
      LoadedModules loaded,
      Runnable onFault) {
    this.self = local.self();
    this.delegate = local.member();
    this.stack = stack;
    this.clock = context.require(Clock.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.loaded = loaded;
    this.switchover = new Switchover(context);
    this.onFault = onFault;
    this.faultCount = local.counters().register("module_faults");
  }

  /** Module ids must be registered in increasing order, so that early replies can wait. */
  void reconcile(Deployment deployment, Roster roster) {
    deployment.installations().stream()
        .sorted(Comparator.comparingLong(Installation::instanceId))
        .forEach(installation -> reconcile(installation, roster));
  }

  boolean hasStarted(Deployment deployment) {
    return deployment.installations().stream()
        .allMatch(it -> it.awaitsStart() || isRunning(it) || getSupervisor(it).isStopped());
  }

  boolean hasStoppedModules() {
    return supervisors.values().stream().anyMatch(InstallationSupervisor::isStopped);
  }

  List<ModuleFault> listFaults() {
    return supervisors.values().stream().flatMap(it -> it.findFault().stream()).toList();
  }

  boolean isDelayedByAnotherModule(Installation installation) {
    return stack.isDelayedByOthers(getSupervisor(installation).getTimeAccount());
  }

  List<Command.RestartModule> listRestartRequests(Deployment deployment, Roster roster) {
    boolean isLeader = roster.getLeader().equals(self);
    return deployment.installations().stream()
        .filter(
            it ->
                getSupervisor(it).needsNewInstance(it.instanceId())
                    || (isLeader && fixedRoles != null && fixedRoles.isOutdated(it, roster)))
        .map(it -> new Command.RestartModule(it.spec().kind(), it.instanceId()))
        .toList();
  }

  /** Removes the replaced instances that half of the members have left behind. */
  void retire(long stableSlot) {
    while (!retiring.isEmpty()
        && (retiring.element().slotIndex() < stableSlot
            || clock.getNanos() - retiring.element().sinceNanos() > MAX_OVERLAP_NANOS)) {
      stack.remove(retiring.remove().installation().instanceId());
    }
  }

  private void reconcile(Installation installation, Roster roster) {
    ModuleSpec spec = installation.spec();
    ModuleKind kind = spec.kind();
    InstallationSupervisor supervisor = getSupervisor(installation);
    if (installation.hasFallback()) {
      // Loading the fallback now makes a rollback immediate.
      loaded.preload(installation.fallback());
    }
    if (isRunning(installation)) {
      return;
    }
    Installation replaced = running.remove(kind);
    if (replaced != null) {
      retiring.add(new Retiring(replaced, group.getExecutedSlot(), clock.getNanos()));
    }
    Service<?, ?, ?> service = SwappableServices.getService(kind);
    String failure = loaded.takeFailure(spec);
    if (failure != null) {

      recordFault(supervisor, SwappableServices.describeFault(delegate, failure));
    }
    ModuleFactory factory =
        supervisor.canStart(installation.instanceId()) ? loaded.findFactory(spec) : null;
    if (factory == null) {
      // The fixed modules repair whatever the service loses until then.
      stack.bindNullProvider(service);
      return;
    }
    running.put(kind, installation);
    supervisor.recordStart(installation.instanceId());
    stack.launch(
        new ModuleIdentity(installation.instanceId(), spec.name()),
        service,
        SwappableServices.bindConstructor(
            factory,
            spec,
            roster,
            () -> fixedRoles = new FixedRoles(installation.instanceId(), roster)),
        SwappableServices.createSupervisor(kind, cause -> onModuleFault(spec, supervisor, cause)),
        supervisor.getTimeAccount());
    switchover.onProviderReplaced(kind);
  }

  boolean isRunning(Installation installation) {
    Installation current = running.get(installation.spec().kind());
    return current != null && current.instanceId() == installation.instanceId();
  }

  /** Replaces the supervisor of an earlier installation. */
  private InstallationSupervisor getSupervisor(Installation current) {
    InstallationSupervisor supervisor = supervisors.get(current.spec().kind());
    if (supervisor == null || supervisor.getInstallationId() != current.installationId()) {
      supervisor = new InstallationSupervisor(current.installationId(), clock);
      supervisors.put(current.spec().kind(), supervisor);
    }
    return supervisor;
  }

  /** Stops every instance of the installation, because each would fail in turn. */
  private void onModuleFault(ModuleSpec spec, InstallationSupervisor supervisor, Throwable cause) {
    LOG.error("{}: the module {} failed", delegate, spec, cause);
    faultCount.increment();
    for (Retiring replaced : retiring) {
      if (replaced.installation().installationId() == supervisor.getInstallationId()) {
        stack.remove(replaced.installation().instanceId());
      }
    }
    Installation current = running.get(spec.kind());
    if (current != null && current.installationId() == supervisor.getInstallationId()) {
      running.remove(spec.kind());
      stack.remove(current.instanceId());
      stack.bindNullProvider(SwappableServices.getService(spec.kind()));
      switchover.onProviderReplaced(spec.kind());
    }
    recordFault(supervisor, SwappableServices.describeFault(delegate, cause));
  }

  private void recordFault(InstallationSupervisor supervisor, String reason) {
    supervisor.recordFault(reason);
    onFault.run();
  }
}
