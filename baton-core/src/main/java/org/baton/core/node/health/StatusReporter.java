package org.baton.core.node.health;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.core.service.Archives;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.Lanes;
import org.baton.core.service.MemberReport;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.Outbox;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.Replacement;
import org.baton.core.service.Status;
import org.baton.core.service.Suspicions;
import org.baton.core.state.GroupState;
import org.baton.core.system.RelayedChannel;
import org.baton.core.timing.EvictionTiming;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/** Sends this node's {@link Status} in answer to each probe, and when it has news. */
final class StatusReporter {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;
  private static final int MAX_SUSPECT_IDS = 64;

  private final long retentionBytes;
  private final NodeMembers members;

  private final Clock clock;
  private final Group group;
  private final GroupLog log;
  private final Lanes lanes;
  private final Replacement replacement;
  private final Archives archives;
  private final Outbox outbox;
  private final PeerLiveness liveness;
  private final RelayedChannel<HealthMessage> channel;
  private final Timer newsTimer;
  private final Timer selfReportTimer;
  private final MulticastGauge multicastGauge;
  private final NodeLatencies latencies = new NodeLatencies();
  private final Suspicions suspicions;
  private @Nullable Roster roster;

  private long epoch;
  private long multicastInstallationId;
  private long lastNewsNanos;

  StatusReporter(
      ModuleContext context, RelayedChannel<HealthMessage> channel, long retentionBytes) {
    this.retentionBytes = retentionBytes;
    this.members = context.require(NodeMembers.SERVICE);
    this.multicastGauge = new MulticastGauge(context);
    this.clock = context.require(Clock.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.replacement = context.require(Replacement.SERVICE);
    this.outbox = context.require(Outbox.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.suspicions = context.require(Suspicions.SERVICE);
    this.channel = channel;
    this.newsTimer = new Timer(context, this::reportNews);
    this.selfReportTimer = new Timer(context, this::reportToSelf);
    context.subscribe(Replacement.SERVICE, this::reportSoon);
    context.subscribe(Suspicions.SERVICE, this::reportSoon);
    context.subscribe(Transport.SERVICE, _ -> reportSoon());
    context.subscribe(PeerLiveness.SERVICE, (source, _, _) -> reportTo(List.of(source)));
    context.subscribe(NodeMembers.SERVICE, this::onRequest);
  }

  void updateState(GroupState state, Roster newRoster) {

    roster = newRoster;
    epoch = state.getEpoch();
    long installationId =
        state.deployment().getInstallation(ModuleKind.RELIABLE_MULTICAST).installationId();
    if (installationId != multicastInstallationId) {
      multicastInstallationId = installationId;
      multicastGauge.reset();
    }
    selfReportTimer.scheduleIfIdle(0);
  }

  /** A fault of the network explains them. */
  void forgetMulticastFailures() {
    multicastGauge.reset();
    outbox.forgetBypasses();
  }

  boolean suspects(long nodeId) {
    return suspicions.listSuspectIds().contains(nodeId);
  }

  private void onRequest(long memberId, NodeRequest request) {
    if (request instanceof NodeRequest.ReportChanged) {
      reportSoon();
    } else if (request instanceof NodeRequest.ReportLatencies report) {
      latencies.recordReport(memberId, report.latencies(), clock.getNanos());
    }
  }

  /** News is sent at once, but at most once per tick, whatever a detector does. */
  private void reportSoon() {
    newsTimer.schedule(lastNewsNanos + TIMING.getTickIntervalNanos() - clock.getNanos());
  }

  /** A coordinator that is not responsive may have no path to this node, and will probe it. */
  private void reportNews() {
    if (roster != null) {
      lastNewsNanos = clock.getNanos();
      reportTo(roster.getCoordinators().stream().filter(liveness::isResponsive).toList());
    }
  }

  private void reportToSelf() {
    if (roster != null && roster.getCoordinators().contains(roster.getSelf())) {
      reportTo(List.of(roster.getSelf()));
      selfReportTimer.schedule(TIMING.getHeartbeatIntervalNanos());
    }
  }

  private void reportTo(List<Peer> destinations) {
    if (roster != null) {
      channel.send(destinations, new HealthMessage.Report(createStatus(roster)));
    }
  }

  private Status createStatus(Roster current) {
    Lanes.Statistics statistics = lanes.getStatistics();
    multicastGauge.update(current);
    return new Status(
        group.getStableSlot(),
        epoch,
        log.getProgress().promisedRound(),
        group.getExecutedSlot(),
        archives.getDurablePoint().position().slotIndex(),
        statistics.writtenPosition(),
        statistics.retainedBytes(),
        retentionBytes,
        members.getMaxUndurableBytes(),
        replacement.isRunningCurrentModules(),
        multicastGauge.isFailing() || outbox.dependsOnBypass(),
        outbox.getStallNanos(),
        replacement.listFaults(),
        replacement.listStartedInstallationIds(),
        listSuspectIds(),
        collectSilences(),
        liveness.listResponsiveNodes().stream()
            .filter(node -> !current.isEligible(node))
            .map(Peer::id)
            .toList(),
        members.listReports().stream().filter(this::isCurrent).toList(),
        liveness.listFailedFollowers(),
        latencies.getSlowest(clock.getNanos()),
        liveness.collectFollowerSilences());
  }

  private Map<Long, Long> collectSilences() {
    Map<Long, Long> silences = new LinkedHashMap<>();
    var timing = new EvictionTiming(liveness.getMinRoundTripNanos());
    for (Peer node : liveness.listSilentNodes()) {
      long silenceNanos = liveness.getSilenceNanos(node);
      if (silenceNanos >= timing.getReportedSilenceNanos()) {
        silences.put(node.id(), silenceNanos);
      }
    }
    return silences;
  }

  private boolean isCurrent(MemberReport report) {
    return liveness.isMemberRunning(report.memberId());
  }

  /** Lists the newest suspicions. */
  private List<Long> listSuspectIds() {
    List<Long> ids = suspicions.listSuspectIds();
    return ids.subList(Math.max(ids.size() - MAX_SUSPECT_IDS, 0), ids.size());
  }
}
