package org.baton.core.node.relay;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.node.leaf.Delay;
import org.baton.core.node.relay.RelayMessage.Progress;
import org.baton.core.service.SlotExchange;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Finds the late ones among the nodes to which this node sends slots. A decision shows that a
 * majority holds a slot, so a node that lacks it one timeout later is that far behind the majority.
 */
final class ChildMonitor {
  static final Progress NO_PROGRESS = new Progress(0, 0, 0, 0);

  private record Check(long deadlineNanos, long slotIndex) {}

  private static final class Child {
    /** Earlier slots were the duty of another parent. */
    final long firstSlotIndex;

    Progress progress = NO_PROGRESS;

    Child(long firstSlotIndex) {
      this.firstSlotIndex = firstSlotIndex;
    }
  }

  private final SlotExchange log;
  private final Clock clock;
  private final RelayTimeout timeout;
  private final Consumer<List<Delay>> delayHandler;
  private final Timer decisionTimer;
  private final Timer stallTimer;
  private final Backoff stallBackoff = new Backoff(TimingConfig.DEFAULT.toleratedPauseNanos());
  private final Deque<Check> checks = new ArrayDeque<>();
  private final Map<Peer, Child> children = new LinkedHashMap<>();
  private List<Peer> childList = List.of();
  private List<Peer> relays = List.of();
  private long sentIndex;
  private long checkedIndex;
  private long stalledIndex;
  private long roundStartNanos;

  ChildMonitor(ModuleContext context, RelayTimeout timeout, Consumer<List<Delay>> delayHandler) {
    this.log = context.require(SlotExchange.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.timeout = timeout;
    this.delayHandler = delayHandler;
    this.decisionTimer = new Timer(context, this::checkDecidedSlot);
    this.stallTimer = new Timer(context, this::checkUndecidedSlot);
  }

  /** This node sent a slot to {@code destinations}, of which {@code newRelays} pass it on. */
  void recordSlot(long slotIndex, List<Peer> destinations, List<Peer> newRelays) {
    sentIndex = Math.max(sentIndex, slotIndex);
    if (!destinations.equals(childList)) {
      childList = destinations;
      children.keySet().retainAll(Set.copyOf(destinations));
      destinations.forEach(peer -> children.computeIfAbsent(peer, _ -> new Child(sentIndex)));
      stallTimer.cancel();
    }
    relays = newRelays;
    watchUndecidedSlot();
  }

  void recordDecision(long decidedIndex) {
    stallBackoff.reset();
    stallTimer.cancel();
    watchUndecidedSlot();
    Check check =
        new Check(clock.getNanos() + timeout.getNanos(), Math.min(decidedIndex, sentIndex));
    if (check.slotIndex() > checkedIndex
        && (checks.isEmpty()
            || check.deadlineNanos() - checks.getLast().deadlineNanos()
                >= timeout.getResolutionNanos())) {
      checkedIndex = check.slotIndex();
      checks.add(check);
      decisionTimer.scheduleIfIdle(timeout.getNanos());
    }
  }

  void recordProgress(Peer source, Progress progress) {
    Child child = children.get(source);
    if (child != null) {
      child.progress = progress;
    }
  }

  /** Forgets the slots of an earlier round. */
  void reset() {
    roundStartNanos = clock.getNanos();
    checks.clear();
    children.clear();
    childList = List.of();
    sentIndex = 0;
    checkedIndex = 0;
    decisionTimer.cancel();
    stallTimer.cancel();
  }

  private void watchUndecidedSlot() {
    if (!relays.isEmpty() && sentIndex > log.getDecidedIndex() && !stallTimer.isScheduled()) {
      stalledIndex = sentIndex;
      stallTimer.schedule(stallBackoff.recordAttempt(timeout.getNanos()));
    }
  }

  /** Silent relays can withhold the votes of a majority, so they are found without a decision. */
  private void checkUndecidedSlot() {
    List<Delay> delays = new ArrayList<>();
    for (Peer relay : relays) {
      long receivedIndex = requireNonNull(children.get(relay)).progress.receivedIndex();
      if (Math.max(log.getVote(relay), receivedIndex) < stalledIndex
          && !mayBeInEarlierEpoch(relay)) {
        delays.add(new Delay(relay.id(), relay.id()));
      }
    }
    reportDelays(delays);
  }

  private void checkDecidedSlot() {
    long slotIndex = checks.remove().slotIndex();
    List<Delay> delays = new ArrayList<>();
    children.forEach(
        (peer, child) -> {
          Progress progress = child.progress;
          if (child.firstSlotIndex <= slotIndex
              && Math.max(log.getVote(peer), progress.heldIndex()) < slotIndex
              && !mayBeInEarlierEpoch(peer)) {
            long causeId =
                progress.mostlyHeldIndex() < slotIndex ? peer.id() : progress.awaitedNodeId();
            delays.add(new Delay(peer.id(), causeId));
          }
        });
    if (!checks.isEmpty()) {
      decisionTimer.schedule(checks.element().deadlineNanos() - clock.getNanos());
    }
    reportDelays(delays);
  }

  /** A node that lacks one block of the previous epoch is silent in this one, but not slow. */
  private boolean mayBeInEarlierEpoch(Peer peer) {
    return clock.getNanos() - roundStartNanos < TimingConfig.DEFAULT.getStallTimeoutNanos()
        && log.getVote(peer) == 0
        && requireNonNull(children.get(peer)).progress.equals(NO_PROGRESS);
  }

  private void reportDelays(List<Delay> delays) {
    if (!delays.isEmpty()) {
      delayHandler.accept(delays);
    }
  }
}
