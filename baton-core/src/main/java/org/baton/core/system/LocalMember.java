package org.baton.core.system;

import org.baton.api.Application;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.api.Snapshot;
import org.baton.core.latency.MessageTracer;
import org.baton.core.platform.Platform;
import org.baton.core.stack.TurnBudget;
import org.baton.core.timing.BatchInterval;
import org.baton.core.timing.GroupClock;

/**
 * What the fixed modules of one member are constructed with.
 *
 * @param self on the node side, the node and not the member
 * @param member the member in this process, on both sides. Messages name it, because a node has the
 *     id of its creator and the name of a delegate
 * @param hasState see {@link Application#hasState}
 */
public record LocalMember(
    Peer self,
    Peer member,
    MemberConfig config,
    boolean hasState,
    Platform platform,
    Counters counters,
    TurnBudget turnBudget,
    BatchInterval batchInterval,
    GroupClock groupClock,
    SwapStopwatch swapStopwatch,
    MessageTracer tracer) {
  public LocalMember(
      Peer self, MemberConfig config, boolean hasState, Platform platform, Counters counters) {
    this(
        self,
        self,
        config,
        hasState,
        platform,
        counters,
        new TurnBudget(platform::nanoTime),
        new BatchInterval(),
        new GroupClock(platform::nanoTime, platform::getEpochMicros),
        new SwapStopwatch(platform::nanoTime),
        new MessageTracer(self.id(), platform::nanoTime, platform::getEpochMicros));
  }

  public LocalMember withSelf(Peer newSelf) {
    return new LocalMember(
        newSelf,
        member,
        config,
        hasState,
        platform,
        counters,
        turnBudget,
        batchInterval,
        groupClock,
        swapStopwatch,
        tracer);
  }

  /** Runs on the delivery thread. */
  public Snapshot takeSnapshot(Application application) {
    return hasState ? application.takeSnapshot() : _ -> {};
  }

  /** Explains why a group whose {@code hasState} is {@code groupHasState} refuses a member. */
  public static String describeStateMismatch(boolean groupHasState) {
    return groupHasState
        ? "this application has no state, but the group has; implement takeSnapshot and restore, or give 'baton member --socket' a client with state"
        : "this application has state, but the group has none, and so no snapshot to restore; found a new group with this application";
  }
}
