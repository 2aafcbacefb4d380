package org.baton.core.node.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.baton.core.block.SealedRun;
import org.baton.core.credit.CostLedger;
import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.MessageRing;
import org.baton.core.service.DelegatePort;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.MemberReport;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeRequest;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.Position;
import org.baton.core.state.Command;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;

/** Receives the reports, requests, runs and acknowledgements of this node's members. */
public final class NodeMembersModule implements ProtocolModule, NodeMembers, Group.Events {
  /**
   * What one poll takes from the run rings even after the turn's budget. A starved delegate spends
   * every budget on its input, and one run per turn would not carry a busy sender.
   */
  private static final long MIN_RUN_COST_PER_POLL = 4 << 20;

  /** Another member of this node, with its last report. */
  private static final class FollowerEntry {
    final MemberSlot slot;
    final ReportCodec codec = new ReportCodec();
    Optional<MemberReport> report = Optional.empty();
    long reportVersion;

    FollowerEntry(MemberSlot slot) {
      this.slot = slot;
    }

    Optional<MemberReport> readReport() {
      long version = slot.getReportVersion();
      byte[] bytes = version == reportVersion ? null : slot.readReport();
      if (bytes != null) {
        reportVersion = version;
        report = Optional.of(codec.decode(slot.getMemberId(), bytes));
      }
      return report;
    }
  }

  private final LocalMember local;
  private final DelegatePort delegate;
  private final NodeLog nodeLog;
  private final ByteBufAllocator allocator;
  private final GroupLog log;
  private final NodeMembers.Events events;
  private final AcknowledgementCounter acknowledgements;
  private final Map<Long, FollowerEntry> followers = new LinkedHashMap<>();
  private final Map<Long, Long> detachedSinceNanos = new HashMap<>();
  private List<Long> memberIds = List.of();

  public NodeMembersModule(
      ModuleContext context, LocalMember local, DelegatePort delegate, NodeLog nodeLog) {
    this.local = local;
    this.delegate = delegate;
    this.nodeLog = nodeLog;
    this.allocator = local.platform().getNetwork().getAllocator();
    this.log = context.require(GroupLog.SERVICE);
    this.events = context.getNotifier(NodeMembers.SERVICE);
    this.acknowledgements = new AcknowledgementCounter(context, nodeLog, events);
    context.subscribe(Group.SERVICE, this);
    context.provide(NodeMembers.SERVICE, this);
  }

  /** Handles the followers' requests, within the turn's budget and at least one of each. */
  public void pollRequests() {
    for (FollowerEntry follower : followers.values()) {
      MemberSlot slot = follower.slot;
      drainRing(
          slot,
          slot.getRequestRing(),
          message -> {
            acceptRequest(slot.getMemberId(), RingMessages.decodeRequest(message));
            return !local.turnBudget().isExhausted();
          });
      if (local.turnBudget().isExhausted() && !slot.getRequestRing().isEmpty() && slot.isAlive()) {
        nodeLog.getMemory().signalDelegate();
      }
    }
  }

  @Override
  public List<SealedRun> takeFollowerRuns() {
    List<SealedRun> runs = new ArrayList<>();
    takeRunsInto(runs);
    if (runs.isEmpty() && !followers.isEmpty()) {
      nodeLog.getMemory().awaitRunSignal();
      takeRunsInto(runs);
    }
    return runs;
  }

  private void takeRunsInto(List<SealedRun> runs) {
    long[] takenCost = {0};
    for (FollowerEntry follower : followers.values()) {
      MemberSlot slot = follower.slot;
      drainRing(
          slot,
          slot.getRunRing(),
          message -> {
            SealedRun run = SealedRun.readFrom(slot.getMemberId(), message);
            runs.add(run);
            takenCost[0] += CostLedger.computeCost(run.getMessageCount(), run.getByteCount());
            return takenCost[0] < MIN_RUN_COST_PER_POLL || !local.turnBudget().isExhausted();
          });
    }
  }

  /** Stops after a message for which {@code handler} returns false. */
  private void drainRing(MemberSlot sender, MessageRing ring, Predicate<ByteBuf> handler) {
    if (!ring.isEmpty()) {
      nodeLog.getWriter().drainRing(sender, ring, allocator, handler);
    }
  }

  public void acceptRequest(long memberId, NodeRequest request) {
    if (memberIds.isEmpty()) {
      return;
    }
    if (request instanceof NodeRequest.Submit(Command command)) {
      log.submit(command);
    } else {
      events.onRequest(memberId, request);
    }
  }

  /** A member attaches before it applies, and detaches only if it has not entered yet. */
  @Override
  public void onEpoch(EpochStart start) {
    Membership membership = start.state().membership();
    Node node = membership.findNode(nodeLog.getMemory().getNodeId()).orElseThrow();
    memberIds = node.listMemberIds();
    Set<Long> followerIds = new HashSet<>(memberIds);
    followerIds.remove(getDelegateId());
    followers.values().stream()
        .map(it -> it.slot)
        .filter(slot -> !node.contains(slot.getMemberId()))
        .forEach(MemberSlot::markRemoved);
    followers.keySet().retainAll(followerIds);
    detachedSinceNanos.keySet().retainAll(followerIds);
    for (long memberId : memberIds) {
      if (followerIds.contains(memberId) && !followers.containsKey(memberId)) {
        MemberSlot slot = nodeLog.getMemory().findMember(memberId);
        if (!node.voterIds().contains(memberId) && (slot == null || !slot.isAlive())) {
          detachedSinceNanos.putIfAbsent(memberId, local.platform().nanoTime());
        } else if (slot != null) {
          detachedSinceNanos.remove(memberId);
          followers.put(memberId, new FollowerEntry(slot));
        }
      }
    }
    List<MemberSlot> votingFollowers =
        node.voterIds().stream()
            .flatMap(id -> Stream.ofNullable(followers.get(id)))
            .map(it -> it.slot)
            .toList();
    acknowledgements.enterEpoch(
        membership.epoch(), votingFollowers, node.voterIds().contains(getDelegateId()));
  }

  @Override
  public long getDelegateId() {
    return delegate.memberId();
  }

  @Override
  public boolean isTermRecorded(Membership membership) {
    Node node = membership.findNode(nodeLog.getMemory().getNodeId()).orElseThrow();
    return node.term() >= nodeLog.getWriter().getState().term();
  }

  @Override
  public MemberReport getDelegateReport() {
    return delegate.report().get();
  }

  @Override
  public List<Long> listMemberIds() {
    return memberIds;
  }

  @Override
  public Optional<MemberReport> findReport(long memberId) {
    return memberId == getDelegateId()
        ? Optional.of(getDelegateReport())
        : Optional.ofNullable(followers.get(memberId)).flatMap(FollowerEntry::readReport);
  }

  @Override
  public List<MemberReport> listReports() {
    return memberIds.stream().flatMap(memberId -> findReport(memberId).stream()).toList();
  }

  @Override
  public long getSilenceNanos(long memberId) {
    if (memberId == getDelegateId()) {
      return 0;
    }
    FollowerEntry follower = followers.get(memberId);
    return follower == null ? Long.MAX_VALUE : follower.slot.getSilenceNanos();
  }

  @Override
  public boolean hasExited(long memberId) {
    return getSilenceNanos(memberId) == Long.MAX_VALUE;
  }

  @Override
  public OptionalLong findDetachedNanos(long memberId) {
    Long sinceNanos = detachedSinceNanos.get(memberId);
    return sinceNanos == null
        ? OptionalLong.empty()
        : OptionalLong.of(local.platform().nanoTime() - sinceNanos);
  }

  @Override
  public long getWakeUpNanos() {
    long[] delays = new long[followers.size()];
    int count = 0;
    for (FollowerEntry follower : followers.values()) {
      if (follower.slot.isAlive()) {
        delays[count++] = follower.slot.getWakeUpDelayNanos();
      }
    }
    Arrays.sort(delays, 0, count);
    return count == 0 ? 0 : delays[(count - 1) / 2];
  }

  @Override
  public long getReleasedSlot() {
    return getDelegateReport().releasedSlot();
  }

  @Override
  public long getMaxUndurableBytes() {
    return nodeLog.getMaxUndurableBytes();
  }

  @Override
  public int countAcknowledgements(Position slot) {
    return acknowledgements.countVoters(slot);
  }
}
