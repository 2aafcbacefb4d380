package org.baton.core.node.liveness;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.Suspicions;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.state.Membership;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Tells the failure detector of the silences that this node observes, and records its suspicions.
 * The other swappable modules get those, and the nodes that the stack itself finds silent. See
 * journal/decisions/failure-detectors.md.
 */
final class DetectorAdapter implements Suspicions, FailureDetector.Events {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  private final PeerLiveness liveness;
  private final NodeMembers members;
  private final Clock clock;
  private final Transport transport;
  private final FailureDetector detector;
  private final Suspicions.Events events;
  private final Timer timer;
  private final Set<Long> suspectIds = new LinkedHashSet<>();
  private FailureDetector.@Nullable Events subscribers;
  private @Nullable Roster roster;
  private List<Peer> followers = List.of();
  private Set<Peer> reportedMembers = Set.of();
  private Set<Peer> announcedSuspects = Set.of();

  /** No suspicion evicts before this node has a detector, which may declare a timeout. */
  private long declaredTimeoutNanos = Long.MAX_VALUE;

  DetectorAdapter(FixedModuleContext context, PeerLiveness liveness) {
    this.liveness = liveness;
    this.members = context.require(NodeMembers.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.detector = context.require(FailureDetector.SERVICE);
    this.events = context.getNotifier(Suspicions.SERVICE);
    this.timer = new Timer(context, this::runPeriod);
    context.interceptNotifications(
        FailureDetector.SERVICE,
        next -> {
          subscribers = next;
          return this;
        });
    context.provide(Suspicions.SERVICE, this);
  }

  void updateRoster(Membership membership, Roster newRoster) {
    roster = newRoster;
    followers =
        membership.findNode(newRoster.getSelf().id()).orElseThrow().listMemberIds().stream()
            .filter(memberId -> memberId != members.getDelegateId())
            .flatMap(memberId -> membership.findMember(memberId).stream())
            .toList();
    timer.schedule(0);
  }

  boolean isSuspected(long memberId) {
    return suspectIds.contains(memberId);
  }

  @Override
  public List<Long> listSuspectIds() {
    return suspectIds.stream().filter(this::isOtherNode).toList();
  }

  @Override
  public long getEvictionTimeoutNanos(boolean isSuspected) {
    return isSuspected ? declaredTimeoutNanos : Long.MAX_VALUE;
  }

  @Override
  public void resetDetector() {
    declaredTimeoutNanos = 0;
    suspectIds.clear();
    timer.schedule(0);
  }

  @Override
  public void repeatSuspicions() {
    announcedSuspects.forEach(requireNonNull(subscribers)::onSuspect);
  }

  @Override
  public void onSuspect(Peer member) {
    if (suspectIds.size() < Membership.MAX_MEMBERS && suspectIds.add(member.id())) {
      events.onNewSuspect();
      timer.schedule(0);
    }
  }

  @Override
  public void onTrust(Peer member) {
    if (suspectIds.remove(member.id())) {
      timer.schedule(0);
    }
  }

  @Override
  public void onEvictionTimeoutDeclared(long timeoutNanos) {
    declaredTimeoutNanos = timeoutNanos;
  }

  private void runPeriod() {
    if (roster == null) {
      return;
    }
    List<Peer> silentNodes = liveness.listSilentNodes();
    reportSilences(silentNodes);
    announceSuspects(silentNodes, roster);
    boolean isUrgent =
        !reportedMembers.isEmpty() || roster.getCoordinators().contains(roster.getSelf());
    long idleNanos =
        isUrgent ? 0 : TIMING.getHeartbeatIntervalNanos() - TIMING.getTickIntervalNanos();
    timer.schedule(idleNanos + TIMING.getNanosUntilTick(clock.getNanos()));
  }

  private void reportSilences(List<Peer> silentNodes) {
    Map<Peer, Long> silences = new LinkedHashMap<>();
    for (Peer node : silentNodes) {
      long unheardNanos = clock.getNanos() - transport.getLastHeardNanos(node);
      silences.put(node, Math.min(liveness.getSilenceNanos(node), unheardNanos));
    }
    followers.stream()
        .filter(follower -> !members.hasExited(follower.id()))
        .forEach(follower -> silences.put(follower, members.getSilenceNanos(follower.id())));
    silences.values().removeIf(nanos -> nanos < TIMING.getGracePeriodNanos());
    reportedMembers.stream()
        .filter(member -> !silences.containsKey(member))
        .forEach(member -> detector.reportSilence(member, 0));
    silences.forEach(detector::reportSilence);
    reportedMembers = silences.keySet();
  }

  /** A node that probes no other one relies on the demotions, which all nodes know. */
  private void announceSuspects(List<Peer> silentNodes, Roster current) {
    Set<Peer> suspects = new LinkedHashSet<>(silentNodes);
    listSuspectIds().forEach(nodeId -> suspects.add(requireNonNull(current.findMember(nodeId))));
    current.getDemotedMembers().stream()
        .filter(node -> !liveness.isResponsive(node) || liveness.isOverdue(node))
        .forEach(suspects::add);
    Set<Peer> previous = announcedSuspects;
    announcedSuspects = suspects;
    FailureDetector.Events next = requireNonNull(subscribers);
    previous.stream().filter(node -> !suspects.contains(node)).forEach(next::onTrust);
    suspects.stream().filter(node -> !previous.contains(node)).forEach(next::onSuspect);
  }

  private boolean isOtherNode(long memberId) {
    return roster != null && roster.getRank(memberId) >= 0 && memberId != roster.getSelf().id();
  }
}
