package org.baton.core.member.diagnostics;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.Departure;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.View;
import org.baton.core.member.diagnostics.GroupEvent.Kind;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.PendingSwap;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainText;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.Roster;
import org.slf4j.Logger;
import org.slf4j.helpers.MessageFormatter;

/** Logs one line for each view, departure, role change and swap phase, and retains the latest. */
final class EventLog {
  private static final Logger LOG = PlainTextLogger.getUnlimitedLogger(EventLog.class);
  private static final int MAX_EVENTS = 200;

  private record Line(long nanos, Kind kind, String text, Optional<SwapRecord> swap) {}

  private final LocalMember local;
  private final Counters.Counter viewCount;
  private final Counters.Counter evictionCount;
  private final Map<SwapRecord.State, Counters.Counter> swapCounts =
      new EnumMap<>(SwapRecord.State.class);
  private final ArrayDeque<Line> lines = new ArrayDeque<>();
  private Set<Peer> viewMembers = Set.of();

  EventLog(LocalMember local) {
    this.local = local;
    Counters counters = local.counters();
    viewCount = counters.register("views");
    evictionCount = counters.register("evictions");
    swapCounts.put(SwapRecord.State.COMPLETED, counters.register("swaps_completed"));
    swapCounts.put(SwapRecord.State.ABORTED, counters.register("swaps_aborted"));
    swapCounts.put(SwapRecord.State.ROLLED_BACK, counters.register("swaps_rolled_back"));
  }

  List<GroupEvent> listEvents() {
    long nowNanos = local.platform().nanoTime();
    return lines.stream()
        .map(
            line ->
                new GroupEvent(
                    NANOSECONDS.toMillis(nowNanos - line.nanos()),
                    line.kind(),
                    line.text(),
                    line.swap()))
        .toList();
  }

  void recordView(View view) {
    List<Peer> joiners = new ArrayList<>(view.members());
    joiners.removeAll(viewMembers);
    String joins =
        viewMembers.isEmpty() || joiners.isEmpty()
            ? ""
            : "; joined: " + PlainText.abbreviateList(joiners);
    viewMembers = new HashSet<>(view.members());
    viewCount.increment();
    addLine(
        Kind.VIEW,
        "view {} after index {} has {} members{}",
        view.id(),
        view.index(),
        viewMembers.size(),
        joins);
  }

  /** {@code StreamConsumer} logs this, on whichever thread notices it first. */
  void recordMajority(boolean hasMajority) {
    retainLine(
        Kind.ROLES,
        Optional.empty(),
        hasMajority
            ? "regained contact with a majority"
            : "lost contact with a majority, so sends are refused");
  }

  void recordMembership(Roster before, Roster after, GroupState state) {
    Membership membership = state.membership();
    for (Peer member : before.getMembers()) {
      if (after.getRank(member.id()) < 0) {
        membership.findDeparture(member.id()).ifPresent(this::recordDeparture);
      }
    }
    if (!before.getLeader().equals(after.getLeader())) {
      addLine(Kind.ROLES, "{} succeeds {} as the leader", after.getLeader(), before.getLeader());
    }
    membership.roles().demoted().stream()
        .filter(before::isEligible)
        .collect(
            Collectors.partitioningBy(it -> state.settings().drainedHosts().contains(it.host())))
        .forEach(
            (isDrained, members) -> {
              if (!members.isEmpty()) {
                String cause = isDrained ? "drained" : "demoted as slow or unresponsive";
                addLine(Kind.ROLES, "{}: {}", cause, PlainText.abbreviateList(members));
              }
            });
  }

  void recordTrial(PendingSwap swap) {
    addLine(
        Kind.SWAP_PHASE,
        "swap {}: loaded everywhere; starting the trial of {}",
        swap.getId(),
        swap.modules());
  }

  void recordSwap(SwapRecord swap) {
    Counters.Counter count = swapCounts.get(swap.state());
    if (count != null) {
      count.increment();
    }
    Optional<SwapRecord> subject = Optional.of(swap);
    String id = swap.id();
    List<ModuleSpec> modules = swap.modules();
    switch (swap.state()) {
      case PREPARING ->
          addLine(
              Kind.SWAP_PHASE,
              subject,
              "swap {}: requested by {}; loading {}",
              id,
              swap.requester(),
              modules);
      case VALIDATED ->
          addLine(Kind.SWAP_PHASE, subject, "swap {}: the dry run of {} passed", id, modules);
      case COMPLETED ->
          addLine(
              Kind.SWAP_COMPLETED,
              subject,
              "swap {}: completed; {} active after index {}",
              id,
              modules,
              swap.index());
      case ABORTED ->
          addLine(Kind.SWAP_FAILED, subject, "swap {}: aborted {}: {}", id, modules, swap.reason());
      case REJECTED ->
          addLine(
              Kind.SWAP_FAILED, subject, "swap {}: rejected {}: {}", id, modules, swap.reason());
      case ROLLED_BACK ->
          addLine(
              Kind.ROLLBACK,
              subject,
              "rolled back to {} after index {}: {}",
              modules,
              swap.index(),
              swap.reason());
    }
  }

  private void recordDeparture(Departure departure) {
    if (departure.voluntary()) {
      addLine(Kind.LEAVE, "{} left", departure.member());
    } else {
      evictionCount.increment();
      addLine(Kind.EVICTION, "{} was evicted: {}", departure.member(), departure.reason());
    }
  }

  private void addLine(Kind kind, String pattern, Object... arguments) {
    addLine(kind, Optional.empty(), pattern, arguments);
  }

  private void addLine(Kind kind, Optional<SwapRecord> swap, String pattern, Object... arguments) {
    String text = MessageFormatter.arrayFormat(pattern, arguments).getMessage();
    retainLine(kind, swap, text);
    if (kind == Kind.EVICTION || kind == Kind.SWAP_FAILED || kind == Kind.ROLLBACK) {
      LOG.warn("{}: {}", local.self(), text);
    } else {
      LOG.info("{}: {}", local.self(), text);
    }
  }

  private void retainLine(Kind kind, Optional<SwapRecord> swap, String text) {
    if (lines.size() == MAX_EVENTS) {
      lines.remove();
    }
    lines.add(new Line(local.platform().nanoTime(), kind, text, swap));
  }
}
