package org.baton.core.block;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.platform.SharedMemory;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges blocks with the other members of this host, through {@link SharedMemory}.
 *
 * <p>Waking every reader for every block would cost more than reading it. A reader therefore looks
 * a block up when a slot names it, and only coordinators are told of new blocks.
 */
final class SharedBlocks {
  private static final long MIN_POLL_NANOS = MILLISECONDS.toNanos(1);
  private static final long MAX_POLL_NANOS = MILLISECONDS.toNanos(16);
  private static final long ACTIVITY_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final int MAX_SEARCH_DISTANCE = 16;

  /** Takes ownership of a block that was found. */
  interface Receiver {
    /** {@code routed} is false if the member that shared the block had to repair it. */
    void onFound(Lane lane, Block block, boolean routed);
  }

  private final Peer self;
  private final @Nullable SharedMemory memory;
  private final Receiver receiver;
  private final Clock clock;
  private final Channel<Cut> channel;
  private final Timer pollTimer;
  private final Timer evictionTimer;
  private final Counters.Counter foundBlocks;
  private final long routedNamespace;
  private final long repairedNamespace;
  private final Set<Lane> incompleteLanes = new LinkedHashSet<>();

  private List<Peer> readers = List.of();
  private List<Peer> coordinators = List.of();

  private long lastActivityNanos = Long.MIN_VALUE / 2;
  private long pollNanos = MIN_POLL_NANOS;

  /**
   * @param storeId equal on all members, and different for a trial's store, which reuses block ids
   * @param channel tells a member of blocks that it should obtain
   */
  SharedBlocks(
      ModuleContext context,
      LocalMember local,
      long storeId,
      Receiver receiver,
      Channel<Cut> channel) {
    this.self = local.self();
    this.memory = local.platform().getSharedMemory().orElse(null);
    this.receiver = receiver;
    this.clock = context.require(Clock.SERVICE);
    this.channel = channel;
    this.pollTimer = new Timer(context, this::pollIncompleteLanes);
    this.evictionTimer = new Timer(context, this::evictUnchanged);
    this.foundBlocks = local.counters().register("blocks_from_shared_memory");
    this.routedNamespace = storeId;
    this.repairedNamespace = ~storeId;
  }

  void updateRoster(Roster roster) {
    if (memory != null) {
      List<Peer> hostMembers =
          roster.getMembers().stream()
              .filter(member -> member.sharedMemoryId() == self.sharedMemoryId())
              .toList();

      readers = hostMembers.stream().filter(member -> !member.equals(self)).toList();
      coordinators = readers.stream().filter(roster.getCoordinators()::contains).toList();
    }
  }

  /** Starts the periodic eviction, which only one store of a member may run. Idempotent. */
  void startEviction() {
    if (memory != null) {
      evictionTimer.scheduleIfIdle(0);
    }
  }

  /** Returns the other members that share memory with this one. */
  List<Peer> getReaders() {
    return readers;
  }

  /** Returns false if the readers need {@code block} over the network. */
  boolean shareRouted(Block block) {
    return share(block, routedNamespace);
  }

  /** Saves the readers from repairing {@code block} too. */
  void shareRepaired(Block block) {
    if (isActive()) {
      share(block, repairedNamespace);
    }
  }

  /** Reads the blocks that {@code lane} is known to lack, now or when they are shared. */
  void fill(Lane lane) {
    if (!readUpTo(lane, lane.getKnownPosition()) && isActive()) {
      incompleteLanes.add(lane);
      pollTimer.scheduleIfIdle(pollNanos);
    }
  }

  /** Reads blocks of {@code lane} that nobody has announced, also beyond lost ones. */
  void searchLane(Lane lane) {
    for (long sequence = lane.getHeldPosition() + 1;
        sequence <= lane.getKnownPosition() + MAX_SEARCH_DISTANCE;
        sequence++) {
      if (lane.isMissing(sequence)) {
        readBlock(lane, sequence, routedNamespace);
      }
    }
  }

  /** Extends the held prefix of {@code lane}, and tells whether it reached {@code sequence}. */
  private boolean readUpTo(Lane lane, long sequence) {
    while (lane.getHeldPosition() < sequence) {
      if (!readBlock(lane, lane.getHeldPosition() + 1)) {
        return false;
      }
    }
    return true;
  }

  private boolean readBlock(Lane lane, long sequence) {
    return readBlock(lane, sequence, routedNamespace)
        || readBlock(lane, sequence, repairedNamespace);
  }

  private boolean readBlock(Lane lane, long sequence, long namespace) {
    if (memory == null || readers.isEmpty()) {
      return false;
    }
    BlockId id = new BlockId(lane.getWriterId(), sequence);
    ByteBuf bytes = memory.find(new SharedMemory.Key(namespace, id));
    if (bytes == null) {
      return false;
    }
    lastActivityNanos = clock.getNanos();
    foundBlocks.increment();
    receiver.onFound(lane, Block.adopt(bytes), namespace == routedNamespace);
    return true;
  }

  private boolean share(Block block, long namespace) {
    if (memory == null || readers.isEmpty() || block.getSharedCopy() != null) {
      return true;
    }
    var key = new SharedMemory.Key(namespace, block.getId());
    ByteBuf bytes = memory.publish(key, block.getSharedByteCount(), block::writeShared);
    if (bytes == null) {
      return false;
    }
    lastActivityNanos = clock.getNanos();
    // The copy is retained with the block, so it cannot be overwritten before all have read it.
    block.setSharedCopy(Block.adopt(bytes));
    channel.send(coordinators, new Cut(List.of(block.getId())));
    return true;
  }

  private void pollIncompleteLanes() {
    incompleteLanes.removeIf(lane -> readUpTo(lane, lane.getKnownPosition()) || !isActive());
    if (incompleteLanes.isEmpty()) {
      pollNanos = MIN_POLL_NANOS;
    } else {
      pollNanos = Math.min(2 * pollNanos, MAX_POLL_NANOS);
      pollTimer.schedule(pollNanos);
    }
  }

  /** Tells whether the multicast module has lately shared blocks on this host. */
  private boolean isActive() {
    return clock.getNanos() - lastActivityNanos < ACTIVITY_TIMEOUT_NANOS;
  }

  private void evictUnchanged() {
    requireNonNull(memory).evictUnchanged();
    evictionTimer.schedule(SharedMemory.EVICTION_INTERVAL.toNanos());
  }
}
