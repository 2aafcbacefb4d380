package org.baton.core.node.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.core.service.Archives;
import org.baton.core.service.Flow;
import org.baton.core.service.ObservedMember;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.ResponseTimes;
import org.baton.core.service.Status;
import org.baton.core.service.Statuses;
import org.baton.core.state.GroupState;
import org.baton.core.state.Node;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/** Presents a coordinator's {@link Statuses} to operators, by member. */
public final class HealthInspector {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  private final Peer self;

  private final Clock clock;
  private final Archives archives;
  private final Flow flow;
  private final PeerLiveness liveness;
  private final ResponseTimes responseTimes;
  private final Statuses statuses;
  private final SuspicionLog suspicions = new SuspicionLog();
  private final Map<Long, MemberHealth.ThrottleCause> throttleCauses = new HashMap<>();
  private List<Node> nodes = List.of();
  private long leaderId;
  private String orderModule = "";
  private long throttledNanos;

  HealthInspector(ModuleContext context, LocalMember local, Statuses statuses) {
    this.self = local.self();

    this.clock = context.require(Clock.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.responseTimes = context.require(ResponseTimes.SERVICE);
    this.statuses = statuses;
  }

  public GroupHealth inspectGroup() {
    return describeMembers(_ -> true, suspicions.listSuspicions(clock.getNanos()));
  }

  public GroupHealth inspectMember(long memberId) {
    return describeMembers(id -> id == memberId, List.of());
  }

  void updateState(GroupState state, Roster roster) {
    nodes = state.membership().nodes();
    leaderId = roster.getLeader().id();
    orderModule = state.deployment().getInstallation(ModuleKind.TOTAL_ORDER).spec().name();
  }

  void recordSuspicions(Peer accuser, Status status) {
    if (status.suspectIds().isEmpty()) {
      return;
    }
    Set<Long> suspectIds = new HashSet<>(status.suspectIds());
    Peer accusingMember = getDelegate(accuser);
    for (Node node : nodes) {
      if (suspectIds.contains(node.id())) {
        suspicions.recordSuspicion(node.delegate(), accusingMember, clock.getNanos());
      }
    }
  }

  /** A cause outlasts the throttling, which alternates too fast for a poll to see. */
  void recordThrottleCauses() {
    Map<Long, MemberHealth.ThrottleCause> causes = new HashMap<>();
    if (flow.isThrottled()) {
      throttledNanos = clock.getNanos();
      nodes.stream()
          .flatMap(node -> node.voterIds().stream())
          .forEach(
              id ->
                  statuses
                      .findFreshReport(id)
                      .flatMap(this::findThrottleCause)
                      .ifPresent(cause -> causes.put(id, cause)));
    }
    if (!causes.isEmpty() || clock.getNanos() - throttledNanos > TIMING.removalDeadlineNanos()) {
      throttleCauses.clear();
      throttleCauses.putAll(causes);
    }
  }

  private Optional<MemberHealth.ThrottleCause> findThrottleCause(ObservedMember member) {
    if (getLagNanos(member, member.receivedNanos()) > member.report().snapshotDelayNanos()
        && member.getConsumedSlot() < member.nodeStatus().executedSlot()) {
      return Optional.of(MemberHealth.ThrottleCause.LAG);
    }
    return flow.isWaitingForArchives()
            && archives.listMemberIds(_ -> true).contains(member.report().memberId())
        ? Optional.of(MemberHealth.ThrottleCause.DISK)
        : Optional.empty();
  }

  private GroupHealth describeMembers(LongPredicate isSelected, List<Suspicion> listedSuspicions) {
    Map<Long, MemberHealth> members = new LinkedHashMap<>();
    long maxSendWaitNanos = 0;
    for (Node node : nodes) {
      for (long memberId : node.listMemberIds()) {
        long sendWaitNanos =
            statuses.findFreshReport(memberId).map(it -> it.report().sendWaitNanos()).orElse(0L);
        maxSendWaitNanos = Math.max(maxSendWaitNanos, sendWaitNanos);
        if (isSelected.test(memberId)) {
          members.put(memberId, describeMember(memberId, node));
        }
      }
    }
    return new GroupHealth(
        getDelegate(self),
        members,
        listedSuspicions,
        maxSendWaitNanos,
        describeLatency(isSelected));
  }

  private GroupLatency describeLatency(LongPredicate isSelected) {
    Map<Peer, Status> freshStatuses = statuses.getFreshStatuses();
    Set<Peer> slowNodes = new HashSet<>(responseTimes.listSlowNodes());
    List<LatencyAnalysis.NodeSample> samples = new ArrayList<>();
    Set<Long> listedIds = new HashSet<>();
    for (Node node : nodes) {
      Peer peer = node.toPeer();
      Status status = freshStatuses.get(peer);
      samples.add(
          new LatencyAnalysis.NodeSample(
              node.id(),
              peer.host(),
              status == null ? Map.of() : status.latencies(),
              liveness.getRoundTripNanos(peer),
              responseTimes.getResponseNanos(peer),
              slowNodes.contains(peer)));
      if (node.listMemberIds().stream().anyMatch(isSelected::test)) {
        listedIds.add(node.id());
      }
    }
    return new LatencyAnalysis(samples)
        .describeGroup(it -> listedIds.contains(it.nodeId()), leaderId, orderModule);
  }

  private MemberHealth describeMember(long memberId, Node node) {
    ObservedMember member = statuses.findLastReport(memberId).orElse(null);
    if (member == null) {
      Peer peer = node.toPeer();
      long silenceMillis = NANOSECONDS.toMillis(liveness.getSilenceNanos(peer));
      MemberHealth.State state =
          liveness.isOverdue(peer) ? MemberHealth.State.UNRESPONSIVE : MemberHealth.State.HEALTHY;
      return new MemberHealth(state, 0, silenceMillis, 0, 0, Optional.empty(), false);
    }
    // An unresponsive member is assumed to have consumed nothing since its last report.
    boolean isResponsive = statuses.findFreshReport(memberId).isPresent();
    long lagNanos = getLagNanos(member, isResponsive ? member.receivedNanos() : clock.getNanos());
    return new MemberHealth(
        isResponsive ? classifyMember(member, node, lagNanos) : MemberHealth.State.UNRESPONSIVE,
        NANOSECONDS.toMillis(lagNanos),
        NANOSECONDS.toMillis(clock.getNanos() - member.receivedNanos()),
        member.nodeStatus().retainedBytes(),
        member.nodeStatus().executedSlot(),
        Optional.ofNullable(throttleCauses.get(memberId)),
        member.getDisk().failed());
  }

  private MemberHealth.State classifyMember(ObservedMember member, Node node, long lagNanos) {
    if (lagNanos > TIMING.getMaxHealthySilenceNanos()) {
      return MemberHealth.State.LAGGING;
    }
    if (suspicions.isSuspected(node.delegate(), clock.getNanos())) {
      return MemberHealth.State.SUSPECTED;
    }
    return member.isLeaving() ? MemberHealth.State.LEAVING : MemberHealth.State.HEALTHY;
  }

  /** A learner consumes nothing until its snapshot arrives. */
  private long getLagNanos(ObservedMember member, long asOfNanos) {
    long slotIndex =
        member.getConsumedSlot() == 0 && !member.isReady()
            ? member.nodeStatus().executedSlot()
            : member.getConsumedSlot();
    return flow.getLag(slotIndex, asOfNanos).nanos();
  }

  private Peer getDelegate(Peer node) {
    return nodes.stream()
        .filter(it -> it.id() == node.id())
        .map(Node::delegate)
        .findAny()
        .orElse(node);
  }
}
