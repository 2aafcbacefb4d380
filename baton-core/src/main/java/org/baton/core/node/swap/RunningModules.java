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
import org.baton.core.stack.Scope;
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

  private record Running(RunningComposition modules, InstallationSupervisor supervisor) {}

  private record Retiring(Running instance, long slotIndex, long sinceNanos) {}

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
  private final Map<ModuleKind, Running> running = new EnumMap<>(ModuleKind.class);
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

  List<Long> listModuleIds(ModuleKind kind) {
    Running current = running.get(kind);
    return current == null ? List.of() : current.modules().listModuleIds();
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
      retiring.remove().instance().modules().removeAll();
    }
    for (Running current : running.values()) {
      current.modules().removeComponentsReplacedBefore(clock.getNanos() - MAX_OVERLAP_NANOS);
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
    Running current = running.get(kind);
    if (current != null && current.modules().getMainId() == installation.instanceId()) {
      replaceComponents(current, installation, roster);
      return;
    }
    if (current != null) {
      running.remove(kind);
      current.modules().removeInterceptors();
      retiring.add(new Retiring(current, group.getExecutedSlot(), clock.getNanos()));
    }
    String failure = loaded.takeFailure(spec);
    if (failure != null) {
      recordFault(supervisor, SwappableServices.describeFault(delegate, failure));
    }
    ModuleFactory factory =
        supervisor.canStart(installation.instanceId()) ? loaded.findFactory(spec) : null;
    if (factory == null) {
      // The fixed modules repair whatever the service loses until then.
      stack.bindNullProvider(SwappableServices.getService(kind));
      return;
    }
    RunningComposition modules =
        new RunningComposition(
            stack,
            installation.instanceId(),
            Scope.LIVE,
            supervisor.getTimeAccount(),
            (prefix, cause) -> onModuleFault(spec, supervisor, prefix, cause));
    running.put(kind, new Running(modules, supervisor));
    supervisor.recordStart(installation.instanceId());
    launchMissingModules(modules, installation, factory, roster);
    switchover.onProviderReplaced(kind);
  }

  /** The switch is at the commit even if a successor is still loading. Its requests wait. */
  private void replaceComponents(Running current, Installation installation, Roster roster) {
    ModuleSpec spec = installation.spec();
    current.modules().unbindOtherComponents(installation.componentIds(), clock.getNanos());
    String failure = loaded.takeFailure(spec);
    if (failure != null) {
      stopInstances(spec.kind(), current.supervisor());
      recordFault(current.supervisor(), SwappableServices.describeFault(delegate, failure));
      return;
    }
    ModuleFactory factory = loaded.findFactory(spec);
    if (factory != null) {
      launchMissingModules(current.modules(), installation, factory, roster);
    }
  }

  private void launchMissingModules(
      RunningComposition modules, Installation installation, ModuleFactory factory, Roster roster) {
    modules.launchMissingModules(
        installation.spec(),
        factory,
        installation.componentIds(),
        roster,
        () -> fixedRoles = new FixedRoles(installation.instanceId(), roster));
    switchover.onModulesLaunched(installation.spec().kind());
  }

  boolean isRunning(Installation installation) {
    Running current = running.get(installation.spec().kind());
    return current != null
        && current.modules().getMainId() == installation.instanceId()
        && current.modules().hasLaunched(installation.componentIds());
  }

  /** Replaces the supervisor of an earlier installation, unless its main instance continues. */
  private InstallationSupervisor getSupervisor(Installation current) {
    InstallationSupervisor supervisor = supervisors.get(current.spec().kind());
    if (supervisor == null || !supervisor.follow(current)) {
      supervisor = new InstallationSupervisor(current.installationId(), clock);
      supervisors.put(current.spec().kind(), supervisor);
    }
    return supervisor;
  }

  private void onModuleFault(
      ModuleSpec spec, InstallationSupervisor supervisor, String prefix, Throwable cause) {
    LOG.error("{}: {}the module {} failed", delegate, prefix, spec.listParts().getFirst(), cause);
    faultCount.increment();
    stopInstances(spec.kind(), supervisor);
    recordFault(supervisor, SwappableServices.describeFault(delegate, prefix, cause));
  }

  /** Stops every instance of an installation, because each would fail in turn. */
  private void stopInstances(ModuleKind kind, InstallationSupervisor supervisor) {
    for (Retiring replaced : retiring) {
      if (replaced.instance().supervisor() == supervisor) {
        replaced.instance().modules().removeAll();
      }
    }
    Running current = running.get(kind);
    if (current != null && current.supervisor() == supervisor) {
      running.remove(kind);
      current.modules().removeAll();
      stack.bindNullProvider(SwappableServices.getService(kind));
      switchover.onProviderReplaced(kind);
    }
  }

  private void recordFault(InstallationSupervisor supervisor, String reason) {
    supervisor.recordFault(reason);
    onFault.run();
  }
}
