package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.archive.Archives;
import org.baton.core.flow.Flow;
import org.baton.core.membership.MemberHealth.State;
import org.baton.core.membership.MemberHealth.ThrottleCause;
import org.baton.core.system.LocalMember;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/** Presents a coordinator's {@link HealthTable} to operators. */
public final class HealthInspector {
  /** Throttling alternates within 100 ms, which is too fast for a poll to see. */
  private static final long THROTTLE_EXPIRY_NANOS = SECONDS.toNanos(5);

  /** Above the lag that a tolerated pause leaves behind. */
  private static final long LAGGING_NANOS = MILLISECONDS.toNanos(1300);

  private final Peer self;
  private final long retentionBytes;
  private final Clock clock;
  private final Archives archives;
  private final HealthTable health;
  private final Flow flow;
  private final SuspicionLog suspicions = new SuspicionLog();
  private final Map<Peer, ThrottleCause> throttleCauses = new HashMap<>();
  private long throttledNanos;

  HealthInspector(
      LocalMember local, Clock clock, Archives archives, HealthTable health, Flow flow) {
    this.self = local.self();
    this.retentionBytes = local.config().retentionBytes();
    this.clock = clock;
    this.archives = archives;
    this.health = health;
    this.flow = flow;
  }

  public GroupHealth inspectGroup() {
    Map<Long, MemberHealth> members = new LinkedHashMap<>();
    health.getEntries().forEach(entry -> members.put(entry.peer.id(), describeEntry(entry)));
    return new GroupHealth(
        self, members, suspicions.listSuspicions(clock.getNanos()), getMaxSendWaitNanos());
  }

  public GroupHealth inspectMember(long memberId) {
    HealthTable.Entry entry = health.find(memberId);
    return new GroupHealth(
        self,
        entry == null ? Map.of() : Map.of(memberId, describeEntry(entry)),
        List.of(),
        getMaxSendWaitNanos());
  }

  private long getMaxSendWaitNanos() {
    return health.getEntries().stream()
        .flatMap(entry -> Stream.ofNullable(entry.getFreshStatus(clock.getNanos())))
        .mapToLong(Status::sendWaitNanos)
        .max()
        .orElse(0);
  }

  void recordSuspicions(Peer accuser, Status status) {
    for (List<Long> suspectIds : List.of(status.suspectIds(), status.downIds())) {
      for (long suspectId : suspectIds) {
        HealthTable.Entry suspect = health.find(suspectId);
        if (suspect != null) {
          suspicions.recordSuspicion(suspect.peer, accuser, clock.getNanos());
        }
      }
    }
  }

  void recordCheckpoint(Roster roster) {
    long nowNanos = clock.getNanos();
    if (flow.isThrottled()) {
      throttledNanos = nowNanos;
      Map<Peer, ThrottleCause> causes = new HashMap<>();
      for (HealthTable.Entry entry : health.getEntries()) {
        if (roster.isVoter(entry.peer.id())) {
          findThrottleCause(entry).ifPresent(cause -> causes.put(entry.peer, cause));
        }
      }
      // The cause can disappear between the proposal of a checkpoint and its execution.
      if (!causes.isEmpty()) {
        throttleCauses.clear();
        throttleCauses.putAll(causes);
      }
    } else if (nowNanos - throttledNanos > THROTTLE_EXPIRY_NANOS) {
      throttleCauses.clear();
    }
  }

  private Optional<ThrottleCause> findThrottleCause(HealthTable.Entry entry) {
    Status status = entry.getFreshStatus(clock.getNanos());
    if (status == null) {
      return Optional.empty();
    }
    if (getLagNanos(entry) > status.snapshotDelayNanos()
        && status.consumedSlot() < status.executedSlot()) {
      return Optional.of(ThrottleCause.LAG);
    }
    if (status.retainedBytes() > retentionBytes) {
      return Optional.of(ThrottleCause.RETENTION);
    }
    return flow.isWaitingForArchives()
            && archives.listMemberIds(_ -> true).contains(entry.peer.id())
        ? Optional.of(ThrottleCause.DISK)
        : Optional.empty();
  }

  private MemberHealth describeEntry(HealthTable.Entry entry) {
    Status status = entry.status;
    return new MemberHealth(
        classifyEntry(entry),
        NANOSECONDS.toMillis(getLagNanos(entry)),
        NANOSECONDS.toMillis(getSilenceNanos(entry)),
        status == null ? 0 : status.retainedBytes(),
        status == null ? 0 : status.executedSlot(),
        Optional.ofNullable(throttleCauses.get(entry.peer)));
  }

  private State classifyEntry(HealthTable.Entry entry) {
    if (entry.unresponsive) {
      return State.UNRESPONSIVE;
    }
    if (getLagNanos(entry) > LAGGING_NANOS) {
      return State.LAGGING;
    }
    if (suspicions.isSuspected(entry.peer, clock.getNanos())) {
      return State.SUSPECTED;
    }
    return entry.status != null && entry.status.leaving() ? State.LEAVING : State.HEALTHY;
  }

  /** Unlike the silence that evicts, this does not restart while there is no majority. */
  private long getSilenceNanos(HealthTable.Entry entry) {
    long nowNanos = clock.getNanos();
    return entry.lastHeardNanos > 0
        ? nowNanos - entry.lastHeardNanos
        : entry.getSilenceNanos(nowNanos);
  }

  /** An unresponsive member is assumed to have consumed nothing since its last report. */
  private long getLagNanos(HealthTable.Entry entry) {
    Status status = entry.status;
    if (status == null) {
      return 0;
    }
    // A learner consumes nothing until its snapshot arrives.
    long slotIndex =
        status.consumedSlot() == 0 && !status.ready()
            ? status.executedSlot()
            : status.consumedSlot();
    long asOfNanos = entry.unresponsive ? clock.getNanos() : entry.statusNanos;
    return flow.getLag(slotIndex, asOfNanos).nanos();
  }
}
