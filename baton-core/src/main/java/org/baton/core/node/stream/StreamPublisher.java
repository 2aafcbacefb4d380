package org.baton.core.node.stream;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.core.memory.MemberSlot;
import org.baton.core.service.Archives;
import org.baton.core.service.Flow;
import org.baton.core.service.Group;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeStream;
import org.baton.core.service.StreamRecord;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;

/** Collects the records for the node's members, and adds the node's status. */
public final class StreamPublisher implements ProtocolModule, NodeStream, Group.Events {
  /** The last record of each of these types holds until the next, so it follows a gap again. */
  private static final Set<Class<?>> LASTING_TYPES =
      Set.of(
          StreamRecord.Durable.class,
          StreamRecord.Grant.class,
          StreamRecord.Linked.class,
          StreamRecord.MarkerRequested.class,
          StreamRecord.Closed.class);

  private final Map<Class<?>, StreamRecord> lastingRecords = new LinkedHashMap<>();
  private final Archives archives;
  private final NodeMembers members;
  private final NodeLog log;
  private final StreamEncoder encoder;
  private final Timer statusTimer;
  private final Timer tickTimer;
  private final Flow flow;
  private final Counters.Counter checkpointCount;
  private final Counters.Counter throttledCheckpointCount;
  private final List<StreamRecord> records = new ArrayList<>();

  /** These go last, because the same turn may find further slots durable. */
  private final List<StreamRecord> closingRecords = new ArrayList<>();

  private List<MemberSlot> archivers = List.of();
  private long durableSlot;
  private long consumedSlot;
  private boolean throttled;
  private boolean isStatusDue;
  private boolean isTickDue;
  private boolean hasEntered;

  public StreamPublisher(ModuleContext context, LocalMember local, NodeLog log) {
    this.log = log;
    this.encoder = new StreamEncoder(log);
    this.statusTimer = new Timer(context, () -> isStatusDue = true);
    this.tickTimer = new Timer(context, () -> isTickDue = true);
    this.members = context.require(NodeMembers.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.checkpointCount = local.counters().register("checkpoints");
    this.throttledCheckpointCount = local.counters().register("checkpoints_throttled");
    context.subscribe(Group.SERVICE, this);
    context.provide(NodeStream.SERVICE, this);
  }

  @Override
  public void publish(StreamRecord record) {
    if (record instanceof StreamRecord.Closed) {
      closingRecords.add(record);
      log.getMemory().listMembers().forEach(MemberSlot::markRemoved);
    } else {
      records.add(record);
    }
    if (LASTING_TYPES.contains(record.getClass())) {
      lastingRecords.put(record.getClass(), record);
    } else if (record instanceof StreamRecord.Skipped) {
      log.markResumePosition();
      List.copyOf(lastingRecords.values()).forEach(this::publish);
      isStatusDue = true;
    }
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    hasEntered = true;
    archivers =
        log.getMemory().listMembers().stream()
            .filter(member -> member.getMemberId() != members.getDelegateId())
            .filter(member -> state.isArchiving(member.getMemberId()))
            .toList();
    isStatusDue = true;
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    throttled = flow.isThrottled();
    consumedSlot = checkpoint.consumedSlot();
    checkpointCount.increment();
    throttledCheckpointCount.add(throttled ? 1 : 0);
    isStatusDue = true;
  }

  /** Publishes {@code firstRecords} before the other records of this turn. */
  public void publishFirst(List<StreamRecord> firstRecords) {
    records.addAll(0, firstRecords);
  }

  /** Also appends the records to the node's log. Called when the stack is idle. */
  public List<StreamRecord> takeRecords() {
    if (isStatusDue || isTickDue) {
      isTickDue = false;
      tickTimer.cancel();
      log.recordTick();
    }
    if (log.isShort()) {
      // A node that cannot hold its next slot executes no checkpoint.
      tickTimer.scheduleIfIdle(TimingConfig.DEFAULT.getHeartbeatIntervalNanos());
    }
    if (isStatusDue) {
      isStatusDue = false;
      records.add(new StreamRecord.Status(throttled, archives.describeMembers(), consumedSlot));
    }
    records.addAll(closingRecords);
    closingRecords.clear();
    if (log.isEnabled() && hasEntered) {
      for (StreamRecord record : records) {
        encoder.append(record);
        scheduleWakeUp(record);
      }
      // An applicant gives up on a node that publishes nothing.
      statusTimer.scheduleIfIdle(TimingConfig.DEFAULT.getGracePeriodNanos());
    }
    List<StreamRecord> taken = List.copyOf(records);
    records.clear();
    return taken;
  }

  /** Until a slot is durable, it concerns only the archives, unless it changes the state. */
  private void scheduleWakeUp(StreamRecord record) {
    boolean concernsAll = record instanceof StreamRecord.Closed;
    if (record instanceof StreamRecord.Executed executed) {
      concernsAll = executed.change().isPresent();
      log.wakeMembersAfterCommit(archivers);
    } else if (record instanceof StreamRecord.Durable durable) {
      concernsAll = durable.slotIndex() > durableSlot;
      durableSlot = durable.slotIndex();
    }
    if (concernsAll) {
      log.wakeFollowersAfterCommit();
    }
  }
}
