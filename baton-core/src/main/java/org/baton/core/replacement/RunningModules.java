package org.baton.core.replacement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.delivery.Group;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.stack.ModuleIdentity;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.Command;
import org.baton.core.state.Deployment;
import org.baton.core.state.Installation;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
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
  private static final long MAX_OVERLAP_NANOS = MILLISECONDS.toNanos(500);

  /** Spaces out the restarts of a module that keeps failing and has no fallback. */
  private static final long RESTART_DELAY_NANOS = SECONDS.toNanos(1);

  private record Retiring(Installation installation, long slotIndex, long sinceNanos) {}

  private record Fault(Command.ReportFault report, long nanos) {}

  private final Peer self;
  private final ServiceStack stack;
  private final Clock clock;
  private final Group group;
  private final LoadedModules loaded;
  private final Switchover switchover;
  private final Runnable onFault;
  private final Counters.Counter faultCount;
  private final Map<ModuleKind, Installation> running = new EnumMap<>(ModuleKind.class);
  private final Map<ModuleKind, Long> installationIds = new EnumMap<>(ModuleKind.class);
  private final Map<ModuleKind, Fault> faults = new EnumMap<>(ModuleKind.class);
  private final ArrayDeque<Retiring> retiring = new ArrayDeque<>();
  private @Nullable String loadFailure;

  RunningModules(
      FixedModuleContext context,
      LocalMember local,
      ServiceStack stack,
      LoadedModules loaded,
      Runnable onFault) {
    this.self = local.self();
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

  boolean isRunning(Deployment deployment) {
    return deployment.installations().stream().allMatch(this::isRunning);
  }

  /** Returns why an installed module could not be loaded here, or null. */
  @Nullable String getLoadFailure() {
    return loadFailure;
  }

  boolean hasFaults() {
    return !faults.isEmpty();
  }

  /** Returns the fault reports that the group has yet to act on. */
  List<Command> listFaultReports(Deployment deployment) {
    List<Command> reports = new ArrayList<>();
    faults.forEach(
        (kind, fault) -> {
          if (deployment.getInstallation(kind).hasFallback()
              || clock.getNanos() - fault.nanos() > RESTART_DELAY_NANOS) {
            reports.add(fault.report());
          }
        });
    return reports;
  }

  /** Removes the replaced instances that every member has left behind. */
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
    installationIds.put(kind, installation.installationId());
    Fault fault = faults.get(kind);
    if (fault != null && fault.report().installationId() < installation.installationId()) {
      faults.remove(kind);
    }
    // Loading the fallback now makes a rollback immediate.
    loaded.findFactory(installation.fallback());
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
      loadFailure = "cannot load " + spec + ": " + failure;
      recordFault(installation, SwappableServices.describeFault(self, failure));
    }
    ModuleFactory factory = faults.containsKey(kind) ? null : loaded.findFactory(spec);
    if (factory == null) {
      // The fixed modules repair whatever the service loses until then.
      stack.bindNullProvider(service);
      return;
    }
    running.put(kind, installation);
    stack.launch(
        new ModuleIdentity(installation.instanceId(), spec.name()),
        service,
        SwappableServices.bindConstructor(factory, spec, roster),
        SwappableServices.createSupervisor(kind, cause -> onModuleFault(installation, cause)));
    switchover.onProviderReplaced(kind);
  }

  private boolean isRunning(Installation installation) {
    Installation current = running.get(installation.spec().kind());
    return current != null && current.instanceId() == installation.instanceId();
  }

  private void onModuleFault(Installation installation, Throwable cause) {
    LOG.error("{}: the module {} failed", self, installation.spec(), cause);
    faultCount.increment();
    ModuleKind kind = installation.spec().kind();
    removeInstances(kind, installation.installationId());
    // A restarted instance counts too: its fault may have caused the role change that replaced it.
    if (installation.instanceId() >= installationIds.getOrDefault(kind, 0L)) {
      recordFault(installation, SwappableServices.describeFault(self, cause));
      onFault.run();
    }
  }

  /** Instances that each got stuck in turn would stall this member until it is evicted. */
  private void removeInstances(ModuleKind kind, long installationId) {
    for (Retiring replaced : retiring) {
      if (replaced.installation().installationId() == installationId) {
        stack.remove(replaced.installation().instanceId());
      }
    }
    Installation current = running.get(kind);
    if (current != null && current.installationId() == installationId) {
      stack.remove(current.instanceId());
      stack.bindNullProvider(SwappableServices.getService(kind));
      switchover.onProviderReplaced(kind);
    }
  }

  private void recordFault(Installation installation, String reason) {
    ModuleKind kind = installation.spec().kind();
    Command.ReportFault report =
        new Command.ReportFault(kind, installation.installationId(), reason);
    faults.putIfAbsent(kind, new Fault(report, clock.getNanos()));
  }
}
