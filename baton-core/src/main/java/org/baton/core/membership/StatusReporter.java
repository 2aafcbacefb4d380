package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.core.archive.Archives;
import org.baton.core.block.Lanes;
import org.baton.core.delivery.Group;
import org.baton.core.delivery.Outbox;
import org.baton.core.log.GroupLog;
import org.baton.core.node.MemberReport;
import org.baton.core.node.NodeMembers;
import org.baton.core.replacement.Replacement;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/** Reports this member's progress and suspicions to the coordinators. */
final class StatusReporter implements FailureDetector.Events {
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(400);
  private static final long INTERVAL_NANOS_PER_MEMBER = MICROSECONDS.toNanos(750);
  private static final long NEWS_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** Without a decision for this long, the member asks its coordinators for a sign of life. */
  static final long STALL_NANOS = MILLISECONDS.toNanos(300);

  private static final long SEARCH_DELAY_NANOS = MILLISECONDS.toNanos(1200);

  private static final int MAX_SUSPECT_IDS = 64;

  private final NodeMembers members;
  private final Clock clock;
  private final Transport transport;
  private final Randomness randomness;
  private final Group group;
  private final GroupLog log;
  private final Lanes lanes;
  private final Replacement replacement;

  private final Archives archives;
  private final Outbox outbox;
  private final Channel<HealthMessage> channel;
  private final HealthTable health;
  private final Timer timer;

  /** On a machine that is short of CPU, the delivery thread is the first to show it. */
  private final BacklogGauge consumptionGauge = new BacklogGauge(25);

  /** On one that is short of bandwidth, decided slots wait for their blocks. */
  private final BacklogGauge executionGauge = new BacklogGauge(200);

  private final MulticastGauge multicastGauge = new MulticastGauge();
  private final Set<Long> suspectIds = new LinkedHashSet<>();
  private @Nullable Roster roster;
  private List<Peer> recipients = List.of();
  private List<Peer> searchCandidates = List.of();
  private long intervalNanos = MIN_INTERVAL_NANOS;
  private long entryEpoch;
  private long epoch;
  private long multicastInstallationId;
  private long lastReportNanos;
  private long lastSearchNanos;

  StatusReporter(ModuleContext context, Channel<HealthMessage> channel, HealthTable health) {

    this.members = context.require(NodeMembers.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.randomness = context.require(Randomness.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.replacement = context.require(Replacement.SERVICE);
    this.outbox = context.require(Outbox.SERVICE);

    this.archives = context.require(Archives.SERVICE);
    this.channel = channel;
    this.health = health;
    this.timer = new Timer(context, this::report);
    context.subscribe(Replacement.SERVICE, this::reportSoon);
    context.subscribe(FailureDetector.SERVICE, this);
  }

  /** The interval grows with the group, which bounds the rate of reports at a coordinator. */
  static long getIntervalNanos(Roster roster) {
    return Math.clamp(
        roster.getMembers().size() * INTERVAL_NANOS_PER_MEMBER,
        MIN_INTERVAL_NANOS,
        MAX_INTERVAL_NANOS);
  }

  void update(GroupState state, Roster newRoster) {
    if (roster == null) {
      entryEpoch = state.getEpoch();
    }
    Peer self = newRoster.getSelf();
    if (roster != null && roster.isEligible(self) && !newRoster.isEligible(self)) {
      consumptionGauge.recordDemotion(clock.getNanos());
      executionGauge.recordDemotion(clock.getNanos());
    }
    roster = newRoster;
    intervalNanos = getIntervalNanos(newRoster);
    epoch = state.getEpoch();
    long installationId =
        state.deployment().getInstallation(ModuleKind.RELIABLE_MULTICAST).installationId();
    if (installationId != multicastInstallationId) {
      multicastInstallationId = installationId;
      multicastGauge.reset(lanes.getStatistics(), clock.getNanos());
    }
    redirect(state.membership());
  }

  /** Reports to the coordinators of {@code membership}, which need not contain this member. */
  void redirect(Membership membership) {
    searchCandidates = membership.nodes().stream().map(Node::toPeer).toList();
    List<Peer> coordinators = membership.listNodesOf(membership.roles().coordinators());
    if (!recipients.equals(coordinators)) {
      recipients = coordinators;
      reportSoon();
    }
  }

  void recordExecuted(long slotIndex) {
    executionGauge.update(log.getDecidedIndex(), slotIndex, clock.getNanos());
    MemberReport report = members.getDelegateReport();
    if (report.snapshotDelayNanos() == 0) {
      consumptionGauge.update(getDurableSlot(), report.consumedSlot(), clock.getNanos());
    }
  }

  @Override
  public void onSuspect(Peer member) {
    if (suspectIds.add(member.id())) {
      reportSoon();
    }
  }

  @Override
  public void onTrust(Peer member) {
    suspectIds.remove(member.id());
  }

  boolean suspects(long memberId) {
    return suspectIds.contains(memberId);
  }

  /** News is sent at once, but at most every 10 ms whatever a detector does. */
  void reportSoon() {
    timer.schedule(lastReportNanos + NEWS_INTERVAL_NANOS - clock.getNanos());
  }

  /** Lets other periodic work share the wake-up of the next report. */
  long getNanosUntilReport() {
    long remainingNanos = lastReportNanos + intervalNanos - clock.getNanos();
    return remainingNanos > 0 ? remainingNanos : intervalNanos;
  }

  void reportTo(Peer destination) {
    if (roster != null) {
      channel.send(destination, new HealthMessage.Report(createStatus(roster)));
    }
  }

  private void report() {
    if (roster == null) {
      return;
    }
    lastReportNanos = clock.getNanos();
    Status status = createStatus(roster);
    channel.send(recipients, new HealthMessage.Report(status));
    if (isSearchDue(roster, lastReportNanos)) {
      // The group may have moved on without this member. Any member can tell it so.
      lastSearchNanos = lastReportNanos;
      reportTo(searchCandidates.get((int) randomness.nextLong(searchCandidates.size())));
    }
    timer.schedule(intervalNanos);
  }

  /** A search opens a connection, so a member that hears a coordinator leaves it to that one. */
  private boolean isSearchDue(Roster current, long nowNanos) {
    if (nowNanos - log.getProgress().lastProgressNanos() < SEARCH_DELAY_NANOS
        || nowNanos - lastSearchNanos < 3 * intervalNanos) {
      return false;
    }
    return recipients.contains(current.getSelf())
        || recipients.stream()
            .allMatch(peer -> nowNanos - transport.getLastHeardNanos(peer) > SEARCH_DELAY_NANOS);
  }

  private Status createStatus(Roster current) {
    long nowNanos = clock.getNanos();
    GroupLog.Progress progress = log.getProgress();
    Lanes.Statistics statistics = lanes.getStatistics();
    multicastGauge.update(statistics, nowNanos);
    MemberReport report = members.getDelegateReport();
    return new Status(
        entryEpoch,
        epoch,
        progress.promisedRound(),
        group.getExecutedSlot(),
        getEffectiveConsumedSlot(report.consumedSlot()),
        report.consumedIndex(),
        report.snapshotDelayNanos(),
        report.sendWaitNanos(),
        statistics.writtenPosition(),
        statistics.retainedBytes(),
        report.isReady() && replacement.isRunningCurrentModules(),
        report.details().leaving(),
        nowNanos - progress.lastProgressNanos() > STALL_NANOS,
        consumptionGauge.isOverloaded(nowNanos) || executionGauge.isOverloaded(nowNanos),
        multicastGauge.isFailing() || outbox.dependsOnBypass(),
        replacement.listFaults(),
        listSuspectIds(current),
        health.listDownIds(),
        current.getCoordinators().contains(current.getSelf())
            ? health.listSilentIds()
            : Optional.empty(),
        report.details().disk());
  }

  /** Slots that wait for the archives are not the application's backlog. */
  private long getEffectiveConsumedSlot(long consumedSlot) {
    return consumedSlot >= getDurableSlot() ? group.getExecutedSlot() : consumedSlot;
  }

  private long getDurableSlot() {
    return archives.getDurablePoint().position().slotIndex();
  }

  /**
   * Lists the newest suspicions, which are the ones that the coordinators may not have verified.
   */
  private List<Long> listSuspectIds(Roster current) {
    List<Long> ids = new ArrayList<>(suspectIds);
    ids.removeIf(id -> current.getRank(id) < 0 || id == current.getSelf().id());
    return ids.subList(Math.max(ids.size() - MAX_SUSPECT_IDS, 0), ids.size());
  }
}
