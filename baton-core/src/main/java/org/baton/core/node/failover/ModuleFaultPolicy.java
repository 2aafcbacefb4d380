package org.baton.core.node.failover;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.core.service.ModuleFault;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.RepeatedCommand;
import org.baton.core.service.Status;
import org.baton.core.service.Statuses;
import org.baton.core.state.Command;
import org.baton.core.state.Deployment;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.Installation;
import org.baton.core.state.Node;
import org.baton.core.timing.GroupClock;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/**
 * The leader's response to the module faults that members report. Faults on one host cost its
 * members their roles. Faults on two hosts, or on a majority, are the module's, and the group rolls
 * it back. A sole voter that waits for others is not a majority. Neither is the only node while it
 * has other members: its delegate resigns, so that a second member tries the module. See {@link
 * Installation#awaitsStart} for the time after a restart.
 */
final class ModuleFaultPolicy {
  private static final long FAILURE_EXPIRY_MICROS = HOURS.toMicros(1);

  /** While a module is stopped, its record is renewed this often. */
  private static final long RENEWAL_INTERVAL_MICROS = MINUTES.toMicros(1);

  /**
   * With one archive, a forced view of one awaits no voters. The survivors apply within this time.
   */
  private static final long SURVIVOR_JOIN_NANOS = SECONDS.toNanos(5);

  private final Clock clock;
  private final GroupClock groupClock;
  private final RepeatedCommand failureRecord;
  private final Statuses statuses;
  private final RepeatedCommand report;
  private final RepeatedCommand confirmation;
  private final NodeMembers members;

  /** The clock starts with the term of this node side. */
  private long lastProvisionalNanos;

  private boolean isResignationDue;

  ModuleFaultPolicy(ModuleContext context, GroupClock groupClock) {
    this.clock = context.require(Clock.SERVICE);
    this.groupClock = groupClock;
    this.failureRecord = new RepeatedCommand(context);
    this.statuses = context.require(Statuses.SERVICE);
    this.report = new RepeatedCommand(context);
    this.confirmation = new RepeatedCommand(context);
    this.members = context.require(NodeMembers.SERVICE);
  }

  /** Tells whether this delegate should leave its node to another member. */
  boolean isResignationDue() {
    return isResignationDue;
  }

  void reportFaultyInstallations(GroupState state, Roster roster) {
    if (state.isProvisional()) {
      lastProvisionalNanos = clock.getNanos();
    }
    // The roster outlasts a takeover, so only the state names the current delegates.
    List<Peer> nodes = state.membership().nodes().stream().map(Node::toPeer).toList();
    confirmStarts(state, nodes.size());
    for (Installation installation : state.deployment().installations()) {
      SequencedMap<Peer, ModuleFault> faults = collectFaults(installation, nodes);
      if (faults.isEmpty()
          || !installation.hasFallback()
          || (installation.awaitsStart()
              && (state.awaitsVoters() || faults.size() < nodes.size()))) {
        continue;
      }
      List<Peer> failedNodes = new ArrayList<>(faults.keySet());
      findRecentFailure(installation, FAILURE_EXPIRY_MICROS)
          .filter(recorded -> failedNodes.stream().noneMatch(recorded::isOn))
          .map(Installation.LocalFailure::node)
          // The last status of another node may still be that of its former delegate.
          .filter(recorded -> !faults.containsKey(recorded) || recorded.equals(roster.getSelf()))
          .ifPresent(failedNodes::add);
      if (isInOneDomain(failedNodes, roster) && !isMajority(failedNodes, state, roster)) {
        recordFailure(installation, faults);
        isResignationDue |= needsSuccessor(installation, faults, roster);
      } else {
        report.submit(
            new Command.ReportFault(
                installation.spec().kind(),
                installation.installationId(),
                faults.firstEntry().getValue().reason()));
      }
    }
  }

  /** The first view may need a member that cannot load a module, so it precedes this. */
  private void confirmStarts(GroupState state, int nodeCount) {
    if (!state.deployment().awaitsStarts() || state.isProvisional()) {
      return;
    }
    List<Long> reportedIds =
        statuses.getFreshStatuses().values().stream()
            .flatMap(it -> it.startedInstallationIds().stream())
            .toList();
    List<Long> ids =
        reportedIds.stream()
            .distinct()
            .filter(id -> Collections.frequency(reportedIds, id) == nodeCount)
            .toList();
    if (!ids.isEmpty()) {
      confirmation.submit(new Command.ConfirmStarts(ids));
    }
  }

  private void recordFailure(Installation installation, SequencedMap<Peer, ModuleFault> faults) {
    boolean isStopped = faults.values().stream().anyMatch(ModuleFault::stopped);
    if (installation.lastFailure().isEmpty()
        || (isStopped && findRecentFailure(installation, RENEWAL_INTERVAL_MICROS).isEmpty())) {
      var failure =
          new Installation.LocalFailure(faults.firstEntry().getKey(), groupClock.estimateMicros());
      failureRecord.submit(new Command.RecordLocalFailure(installation.installationId(), failure));
    }
  }

  /** The failure must be recorded first, because the successor does not inherit its report. */
  private boolean needsSuccessor(
      Installation installation, SequencedMap<Peer, ModuleFault> faults, Roster roster) {
    ModuleFault fault = faults.get(roster.getSelf());
    return isSoleSharedNode(roster)
        && fault != null
        && fault.stopped()
        && findRecentFailure(installation, FAILURE_EXPIRY_MICROS)
            .filter(it -> it.isOn(roster.getSelf()))
            .isPresent()
        && members.listMemberIds().stream()
            .filter(id -> id != members.getDelegateId())
            .anyMatch(
                id -> members.getSilenceNanos(id) < TimingConfig.DEFAULT.getGracePeriodNanos());
  }

  /** Tells whether this node is the only one that votes, and has more than one member. */
  private boolean isSoleSharedNode(Roster roster) {
    return roster.getVoters().size() == 1 && members.listMemberIds().size() > 1;
  }

  private Optional<Installation.LocalFailure> findRecentFailure(
      Installation installation, long maxAgeMicros) {
    return installation
        .lastFailure()
        .filter(failure -> groupClock.estimateMicros() - failure.epochMicros() < maxAgeMicros);
  }

  /** Returns the voters on which a module is stopped, unless too few others could take roles. */
  Set<Long> listIneligibleIds(Deployment deployment, Roster roster) {
    Set<Long> memberIds = new LinkedHashSet<>();
    for (Installation installation : deployment.installations()) {
      collectFaults(installation, roster.getMembers())
          .forEach(
              (member, fault) -> {
                if (fault.stopped() && roster.isVoter(member.id())) {
                  memberIds.add(member.id());
                }
              });
    }
    return memberIds.size() < roster.getMajority() ? memberIds : Set.of();
  }

  private SequencedMap<Peer, ModuleFault> collectFaults(
      Installation installation, List<Peer> nodes) {
    SequencedMap<Peer, ModuleFault> faults = new LinkedHashMap<>();
    for (Peer node : nodes) {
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
  private static boolean isInOneDomain(List<Peer> failedNodes, Roster roster) {
    boolean hasOneHost = roster.getVoters().stream().map(Peer::host).distinct().count() == 1;
    return hasOneHost
        ? failedNodes.size() == 1
        : failedNodes.stream().map(Peer::host).distinct().count() == 1;
  }

  /** A learner may yet run the module, so the voters decide only while there is none. */
  private boolean isMajority(List<Peer> failedNodes, GroupState state, Roster roster) {
    boolean awaitsSurvivors =
        state.durability().flatMap(Durability::restart).filter(Restart::forced).isPresent()
            && clock.getNanos() - lastProvisionalNanos < SURVIVOR_JOIN_NANOS;
    return !state.awaitsVoters()
        && !awaitsSurvivors
        && !isSoleSharedNode(roster)
        && roster.getMembers().size() == roster.getVoters().size()
        && failedNodes.stream().distinct().filter(it -> roster.isVoter(it.id())).count()
            >= roster.getMajority();
  }
}
