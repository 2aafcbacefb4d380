package org.baton.core.failover;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import org.baton.api.Peer;
import org.baton.core.health.Status;
import org.baton.core.health.Statuses;
import org.baton.core.log.RepeatedCommand;
import org.baton.core.replacement.ModuleFault;
import org.baton.core.state.Command;
import org.baton.core.state.Deployment;
import org.baton.core.state.Installation;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.WallClock;

/**
 * The leader's response to the module faults that members report. Faults on one host cost its
 * members their roles. Faults on two hosts, or on a majority, are the module's, and the group rolls
 * it back.
 */
final class ModuleFaultPolicy {
  private static final long FAILURE_EXPIRY_MICROS = HOURS.toMicros(1);

  /** While a module is stopped, its record is renewed this often. */
  private static final long RENEWAL_INTERVAL_MICROS = MINUTES.toMicros(1);

  private final WallClock wallClock;
  private final RepeatedCommand failureRecord;
  private final Statuses statuses;
  private final RepeatedCommand report;

  ModuleFaultPolicy(ModuleContext context) {
    this.wallClock = context.require(WallClock.SERVICE);
    this.failureRecord = new RepeatedCommand(context);
    this.statuses = context.require(Statuses.SERVICE);
    this.report = new RepeatedCommand(context);
  }

  void reportFaultyInstallations(Deployment deployment, Roster roster) {
    for (Installation installation : deployment.installations()) {
      SequencedMap<Peer, ModuleFault> faults = collectFaults(installation, roster);
      if (faults.isEmpty() || !installation.hasFallback()) {
        continue;
      }
      Set<Peer> failedNodes = new LinkedHashSet<>(faults.keySet());
      findRecentFailure(installation, FAILURE_EXPIRY_MICROS)
          .ifPresent(failure -> failedNodes.add(failure.node()));
      if (isLocal(failedNodes, roster)) {
        recordFailure(installation, faults);
      } else {
        report.submit(
            new Command.ReportFault(
                installation.spec().kind(),
                installation.installationId(),
                faults.firstEntry().getValue().reason()));
      }
    }
  }

  private void recordFailure(Installation installation, SequencedMap<Peer, ModuleFault> faults) {
    boolean isStopped = faults.values().stream().anyMatch(ModuleFault::stopped);
    if (installation.lastFailure().isEmpty()
        || (isStopped && findRecentFailure(installation, RENEWAL_INTERVAL_MICROS).isEmpty())) {
      var failure =
          new Installation.LocalFailure(faults.firstEntry().getKey(), wallClock.getEpochMicros());
      failureRecord.submit(new Command.RecordLocalFailure(installation.installationId(), failure));
    }
  }

  private Optional<Installation.LocalFailure> findRecentFailure(
      Installation installation, long maxAgeMicros) {
    return installation
        .lastFailure()
        .filter(failure -> wallClock.getEpochMicros() - failure.epochMicros() < maxAgeMicros);
  }

  /** Returns the voters on which a module is stopped, unless too few others could take roles. */
  Set<Long> listIneligibleIds(Deployment deployment, Roster roster) {
    Set<Long> memberIds = new LinkedHashSet<>();
    for (Installation installation : deployment.installations()) {
      collectFaults(installation, roster)
          .forEach(
              (member, fault) -> {
                if (fault.stopped() && roster.isVoter(member.id())) {
                  memberIds.add(member.id());
                }
              });
    }
    return memberIds.size() < roster.getMajority() ? memberIds : Set.of();
  }

  private SequencedMap<Peer, ModuleFault> collectFaults(Installation installation, Roster roster) {
    SequencedMap<Peer, ModuleFault> faults = new LinkedHashMap<>();
    for (Peer node : roster.getMembers()) {
      for (ModuleFault fault :
          statuses.findLastStatus(node).map(Status::moduleFaults).orElse(List.of())) {
        if (fault.installationId() == installation.installationId()) {
          faults.put(node, fault);
        }
      }
    }
    return faults;
  }

  /** If all voters share one host, each member is a failure domain of its own. */
  private static boolean isLocal(Set<Peer> failedMembers, Roster roster) {
    boolean hasOneHost = roster.getVoters().stream().map(Peer::host).distinct().count() == 1;
    Function<Peer, Object> getDomain = hasOneHost ? Peer::id : Peer::host;
    return failedMembers.stream().map(getDomain).distinct().count() == 1
        && failedMembers.stream().filter(it -> roster.isVoter(it.id())).count()
            < roster.getMajority();
  }
}
