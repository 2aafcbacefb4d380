package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.core.block.Lanes;
import org.baton.core.log.GroupLog;
import org.baton.core.log.RepeatedCommand;
import org.baton.core.replacement.Replacement;
import org.baton.core.state.Command;
import org.baton.core.state.Deployment;
import org.baton.core.state.Installation;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Cut;

/**
 * The leader's check for modules that fail without throwing. The stack masks such faults by repair
 * and verification, so they cost time and never a promise; a lasting one is rolled back.
 */
final class ModuleAudit {
  private static final long FAULT_DURATION_NANOS = SECONDS.toNanos(2);
  private static final long MAX_CHECKPOINT_GAP_NANOS = MILLISECONDS.toNanos(150);

  /** An order module gets this much longer in congestion, where it is often offered no blocks. */
  private static final int CONGESTION_FACTOR = 4;

  private final GroupLog log;
  private final Lanes lanes;
  private final Replacement replacement;
  private final HealthTable health;
  private final RepeatedCommand report;
  private final Map<ModuleKind, Long> failingNanos = new EnumMap<>(ModuleKind.class);
  private final Map<ModuleKind, Long> auditedInstallationIds = new EnumMap<>(ModuleKind.class);
  private Cut awaitedCut = Cut.EMPTY;
  private long lastRunNanos;

  ModuleAudit(ModuleContext context, HealthTable health) {
    this.log = context.require(GroupLog.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.replacement = context.require(Replacement.SERVICE);
    this.health = health;
    this.report = new RepeatedCommand(context);
  }

  /** Runs after each checkpoint, so only while the log is live. */
  void run(Deployment deployment, Roster roster, Command.Checkpoint checkpoint, long nowNanos) {
    // A long gap between checkpoints was an outage, which says nothing about a module.
    long liveNanos = Math.min(nowNanos - lastRunNanos, MAX_CHECKPOINT_GAP_NANOS);
    boolean isCongested =
        nowNanos - lastRunNanos >= GroupLog.STALL_NANOS
            || checkpoint.suspendsCuts()
            || !health.wasHealthySince(lastRunNanos, roster);
    lastRunNanos = nowNanos;
    List<Status> statuses =
        health.getEntries().stream()
            .filter(entry -> roster.isVoter(entry.peer.id()))
            .flatMap(entry -> Stream.ofNullable(entry.getFreshStatus(nowNanos)))
            .toList();
    int voterCount = roster.getVoters().size();
    audit(
        deployment.getInstallation(ModuleKind.FAILURE_DETECTOR),
        accusesMostMembers(statuses, voterCount),
        "it suspects most members, although they respond",
        liveNanos);
    audit(
        deployment.getInstallation(ModuleKind.RELIABLE_MULTICAST),
        2 * statuses.stream().filter(Status::multicastFailing).count() >= voterCount,
        "most members send or receive only by repair",
        liveNanos);
    boolean cutIsOrdered = isOrdered(awaitedCut);
    if (cutIsOrdered) {
      awaitedCut = lanes.getHeldCut();
    }
    audit(
        deployment.getInstallation(ModuleKind.TOTAL_ORDER),
        !cutIsOrdered,
        "its slots do not cut the available blocks",
        isCongested ? liveNanos / CONGESTION_FACTOR : liveNanos);
  }

  /** A block is no longer awaited once its lane has advanced past it, or has been closed. */
  private boolean isOrdered(Cut cut) {
    Set<Long> unorderedLanes =
        lanes.getHeldCut().lastBlocks().stream().map(BlockId::writerId).collect(Collectors.toSet());
    return log.covers(
        new Cut(
            cut.lastBlocks().stream().filter(b -> unorderedLanes.contains(b.writerId())).toList()));
  }

  private boolean accusesMostMembers(List<Status> statuses, int voterCount) {
    Set<Long> accusedIds = new HashSet<>();
    int accuserCount = 0;
    for (Status status : statuses) {
      List<Long> responsiveIds =
          status.suspectIds().stream().filter(id -> !health.isUnresponsive(id)).toList();
      accusedIds.addAll(responsiveIds);
      accuserCount += responsiveIds.isEmpty() ? 0 : 1;
    }
    return 4 * Math.min(accusedIds.size(), accuserCount) >= 3 * voterCount;
  }

  private void audit(Installation module, boolean failing, String reason, long liveNanos) {
    ModuleKind kind = module.spec().kind();
    Long auditedId = auditedInstallationIds.put(kind, module.installationId());
    if (!failing || auditedId == null || auditedId != module.installationId()) {
      failingNanos.remove(kind);
    } else if (!replacement.isDelayedByAnotherModule(kind)
        && failingNanos.merge(kind, liveNanos, Long::sum) > FAULT_DURATION_NANOS
        && module.hasFallback()) {
      report.submit(new Command.ReportFault(kind, module.installationId(), reason));
    }
  }
}
