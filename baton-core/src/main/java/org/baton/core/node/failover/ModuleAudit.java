package org.baton.core.node.failover;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.ModuleKind;
import org.baton.core.service.LinkChecks;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.RepeatedCommand;
import org.baton.core.service.Replacement;
import org.baton.core.service.Status;
import org.baton.core.service.Statuses;
import org.baton.core.state.Command;
import org.baton.core.state.Deployment;
import org.baton.core.state.DurableView;
import org.baton.core.state.Installation;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;

/**
 * The leader's check for modules that fail without throwing. The stack masks such faults by repair
 * and verification, so they cost time and never a promise; a lasting one is rolled back.
 */
final class ModuleAudit {
  private static final long FAULT_DURATION_NANOS = TimingConfig.DEFAULT.getPersistentFaultNanos();
  private static final long MAX_CHECKPOINT_GAP_NANOS =
      TimingConfig.DEFAULT.getHeartbeatIntervalNanos() * 3 / 2;

  private final Replacement replacement;
  private final PeerLiveness liveness;
  private final Statuses reports;
  private final LinkChecks linkChecks;
  private final RepeatedCommand report;
  private final Map<ModuleKind, Long> failingNanos = new EnumMap<>(ModuleKind.class);
  private final Map<ModuleKind, Long> auditedInstallationIds = new EnumMap<>(ModuleKind.class);
  private long lastRunNanos;

  ModuleAudit(ModuleContext context) {
    this.replacement = context.require(Replacement.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.reports = context.require(Statuses.SERVICE);
    this.linkChecks = context.require(LinkChecks.SERVICE);
    this.report = new RepeatedCommand(context);
  }

  /** Runs after each checkpoint, so only while the log is live. */
  void run(Deployment deployment, Roster roster, long nowNanos) {
    // A long gap between checkpoints was an outage, which says nothing about a module.
    long liveNanos = Math.min(nowNanos - lastRunNanos, MAX_CHECKPOINT_GAP_NANOS);

    lastRunNanos = nowNanos;
    List<Status> statuses =
        reports.getFreshStatuses().entrySet().stream()
            .filter(entry -> roster.isVoter(entry.getKey().id()))
            .map(Map.Entry::getValue)
            .toList();
    int voterCount = roster.getVoters().size();
    audit(
        deployment.getInstallation(ModuleKind.FAILURE_DETECTOR),
        accusesMostMembers(statuses, voterCount),
        "it suspects most members, although they respond",
        liveNanos);
    Installation multicast = deployment.getInstallation(ModuleKind.RELIABLE_MULTICAST);
    // A node that has stopped the module depends on repair for a local cause.
    List<Status> running =
        statuses.stream()
            .filter(
                status -> status.moduleFaults().stream().noneMatch(it -> it.hasStopped(multicast)))
            .toList();
    // A voter whose approval was waived may still load the module, and no route through it works.
    boolean dependsOnRepair =
        statuses.stream().allMatch(Status::runsCurrentModules)
            && 2 * running.stream().filter(Status::multicastFailing).count() >= voterCount
            && 2 * (statuses.size() - running.size()) < voterCount;
    if (dependsOnRepair && multicast.hasFallback()) {
      linkChecks.startCheck();
    }
    audit(
        multicast,
        dependsOnRepair,
        "most members send or receive only by repair",
        linkChecks.areLinksWorking() ? liveNanos : 0);
  }

  private boolean accusesMostMembers(List<Status> statuses, int voterCount) {
    Set<Long> responsiveNodeIds = DurableView.collectIds(liveness.listResponsiveNodes());
    Set<Long> accusedIds = new HashSet<>();
    int accuserCount = 0;
    for (Status status : statuses) {
      List<Long> responsiveIds =
          status.suspectIds().stream().filter(responsiveNodeIds::contains).toList();
      accusedIds.addAll(responsiveIds);
      accuserCount += responsiveIds.isEmpty() ? 0 : 1;
    }
    return 4 * Math.min(accusedIds.size(), accuserCount) >= 3 * voterCount;
  }

  private void audit(Installation module, boolean failing, String reason, long liveNanos) {
    ModuleKind kind = module.spec().kind();
    Long auditedId = auditedInstallationIds.put(kind, module.installationId());
    if (!failing
        || module.awaitsStart()
        || auditedId == null
        || auditedId != module.installationId()) {
      failingNanos.remove(kind);
    } else if (!replacement.isDelayedByAnotherModule(kind)
        && failingNanos.merge(kind, liveNanos, Long::sum) > FAULT_DURATION_NANOS
        && module.hasFallback()) {
      report.submit(new Command.ReportFault(kind, module.installationId(), reason));
    }
  }
}
