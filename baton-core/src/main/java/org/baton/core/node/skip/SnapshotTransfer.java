package org.baton.core.node.skip;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.node.block.RepairTail;
import org.baton.core.node.repair.Pull;
import org.baton.core.node.repair.PullScheduler;
import org.baton.core.node.repair.RepairSources;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.system.ChannelIds;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.Since;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Asks other nodes whether this one has fallen out of their tails, and fetches a snapshot if it
 * has. One request brings at most one part, so a slow requester fills no queue.
 */
@SuppressWarnings("ArrayRecordComponent")
final class SnapshotTransfer {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;
  private static final Codec<Content> CONTENT_CODEC = Codec.of(Content.class);
  private static final int MAX_PART_BYTES = Transport.MAX_MESSAGE_BYTES / 2;

  /** After a {@link Miss}, the neighbors have this long to answer with a {@link Hit}. */
  private static final long MISS_TIMEOUT_NANOS = TIMING.getGracePeriodNanos();

  /** After a {@link Hit}, the repair of the next slot may take this long. */
  private static final long REPAIR_TIMEOUT_NANOS = TIMING.getProbationNanos();

  private static final int MAX_PART_ATTEMPTS = 8;

  /**
   * A snapshot, with the bytes of its open blocks.
   *
   * @param durableSlot the source's durable point, which may precede the snapshot
   */
  record Content(NodeSnapshot snapshot, List<byte[]> blocks, @Since(3) long durableSlot) {}

  sealed interface Message {}

  /**
   * @param canRepair the requester knows the receiver, and can therefore pull blocks from it
   * @param isForced the requester takes any later snapshot
   */
  record Query(long executedSlot, boolean canRepair, boolean isForced) implements Message {}

  /** The sender cannot repair what follows {@code executedSlot}, but a longer tail might. */
  record Miss(long executedSlot) implements Message {}

  /** The sender retains everything that follows {@code executedSlot}. */
  record Hit(long executedSlot) implements Message {}

  record PartRequest(long slotIndex, int offset) implements Message {}

  record Part(long slotIndex, int offset, int totalBytes, byte[] bytes) implements Message {}

  /** This node, as a source and a receiver of snapshots. */
  interface LocalNode {
    /** Returns the slot of the snapshot that other nodes may skip to, or 0. */
    long getOfferedSlot();

    /** Tells whether the offered slot is stable or durable. Otherwise it is a last resort. */
    boolean isOfferedSlotSettled();

    Content readOfferedContent();

    /** Tells whether the next slot is decided, and lacks nothing but space in the node's log. */
    boolean isNextSlotRefused();
  }

  /** An encoded {@link Content}, of which another node has yet to request a part. */
  private record Upload(long slotIndex, byte[] bytes) {}

  private static final class Download {
    final Peer source;
    final long slotIndex;
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int attemptCount;

    Download(Peer source, long slotIndex) {
      this.source = source;
      this.slotIndex = slotIndex;
    }
  }

  private final Clock clock;
  private final Group group;
  private final GroupLog log;
  private final RepairTail tail;
  private final LocalNode node;
  private final Channel<Message> channel;
  private final PullScheduler scheduler;
  private final Timer uploadTimer;
  private final Pull pull = new Pull(this::sendRequest);
  private final Map<Long, Upload> uploadsByNodeId = new HashMap<>();

  /** An answer to an earlier query may be seconds old, and the node has advanced since. */
  private final Set<Long> queriedNodeIds = new HashSet<>();

  private @Nullable Roster roster;
  private @Nullable Download download;
  private @Nullable Content received;

  /** A running node that is ahead. The nodes that this one knows may all have stopped. */
  private @Nullable Peer runningSource;

  private @Nullable Peer missSource;
  private long missedSlot = -1;
  private long missNanos;
  private long hitSlot = -1;
  private long refusedSlot;
  private int queryCount;

  SnapshotTransfer(ModuleContext context, RepairTail tail, LocalNode node) {
    this.clock = context.require(Clock.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.tail = tail;
    this.node = node;
    this.channel =
        new Channel<>(context, ChannelIds.NODE_SNAPSHOTS, Message.class, this::onMessage);
    this.scheduler = new PullScheduler(context, TIMING::getHeartbeatIntervalNanos);
    this.uploadTimer = new Timer(context, uploadsByNodeId::clear);
  }

  void updateRoster(Roster newRoster) {
    if (roster == null) {
      postponeQuery(TIMING.getStallTimeoutNanos());
    }
    roster = newRoster;
    scheduler.updateRoster(newRoster);
    pull.setOriginId(newRoster.getLeader().id());
  }

  /** Queries start after {@code delayNanos}, unless this is called again. */
  void postponeQuery(long delayNanos) {
    download = null;
    queriedNodeIds.clear();
    runningSource = null;
    queryCount = 0;
    pull.resetAttempts();
    scheduler.schedulePull(pull, delayNanos);
  }

  void recordRunningSource(Peer source) {
    runningSource = source;
  }

  @Nullable Content pollReceivedContent() {
    Content content = received;
    received = null;
    return content;
  }

  private void sendRequest(Peer knownSource) {
    if (download != null && ++download.attemptCount < MAX_PART_ATTEMPTS) {
      requestNextPart(download);
      return;
    }
    download = null;
    long executedSlot = group.getExecutedSlot();
    if (missSource != null
        && missedSlot == executedSlot
        && clock.getNanos() - missNanos
            >= (hitSlot == executedSlot ? REPAIR_TIMEOUT_NANOS : MISS_TIMEOUT_NANOS)) {
      sendQuery(List.of(missSource), new Query(executedSlot, false, true));
      missSource = null;
      return;
    }
    // Every other query avoids the running source, which is usually the leader.
    Peer source = knownSource;
    if (runningSource != null && ++queryCount % 2 == 0) {
      source = runningSource;
      runningSource = null;
    }
    // Members usually free the log between two queries.
    long previousRefusedSlot = refusedSlot;
    refusedSlot = node.isNextSlotRefused() ? executedSlot + 1 : 0;
    boolean isForced = refusedSlot > 0 && refusedSlot == previousRefusedSlot;
    boolean canRepair = requireNonNull(roster).getRank(source.id()) >= 0;
    sendQuery(List.of(source), new Query(executedSlot, canRepair, isForced));
  }

  private void sendQuery(List<Peer> sources, Query query) {
    sources.forEach(source -> queriedNodeIds.add(source.id()));
    channel.send(sources, query);
  }

  private void requestNextPart(Download current) {
    channel.send(current.source, new PartRequest(current.slotIndex, current.bytes.size()));
  }

  private void onMessage(Peer source, Message message) {
    switch (message) {
      case Query query -> onQuery(source, query);
      case Miss(long executedSlot) -> onMiss(source, executedSlot);
      case Hit(long executedSlot) -> {
        // Only a node that was about to skip needs a source other than the usual ones.
        if (executedSlot == missedSlot && executedSlot != hitSlot) {
          hitSlot = executedSlot;
          log.catchUpFrom(source);
        }
      }
      case PartRequest(long slotIndex, int offset) -> {
        Upload upload = uploadsByNodeId.get(source.id());
        if (upload != null && upload.slotIndex == slotIndex) {
          sendPart(source, upload, offset);
        }
      }
      case Part part -> onPart(source, part);
    }
  }

  private void onMiss(Peer source, long executedSlot) {
    missSource = source;
    if (executedSlot != missedSlot && executedSlot == group.getExecutedSlot()) {
      missedSlot = executedSlot;
      missNanos = clock.getNanos();
      sendQuery(
          RepairSources.listNeighbors(requireNonNull(roster)),
          new Query(executedSlot, true, false));
    }
  }

  private void onQuery(Peer requester, Query query) {
    long slotIndex = node.getOfferedSlot();
    if (query.executedSlot() >= slotIndex) {
      return;
    }
    boolean isBeforeTail = query.executedSlot() < tail.getStartSlot();
    // A node that skips undurable slots gives up its copies, so it must have found no repair.
    if (node.isOfferedSlotSettled()
        ? query.isForced() || (isBeforeTail && tail.isFull())
        : query.isForced() && isBeforeTail) {
      var upload = new Upload(slotIndex, CONTENT_CODEC.encode(node.readOfferedContent()));
      sendPart(requester, upload, 0);
    } else if (isBeforeTail || !query.canRepair()) {
      channel.send(requester, new Miss(query.executedSlot()));
    } else {
      channel.send(requester, new Hit(query.executedSlot()));
    }
  }

  private void sendPart(Peer requester, Upload upload, int offset) {
    int end = Math.min(offset + MAX_PART_BYTES, upload.bytes.length);
    byte[] bytes = Arrays.copyOfRange(upload.bytes, offset, end);
    channel.send(requester, new Part(upload.slotIndex, offset, upload.bytes.length, bytes));
    if (upload.bytes.length > MAX_PART_BYTES) {
      uploadsByNodeId.put(requester.id(), upload);
      uploadTimer.schedule(TIMING.getProbationNanos());
    }
  }

  private void onPart(Peer source, Part part) {
    if (download == null
        && queriedNodeIds.contains(source.id())
        && part.offset() == 0
        && part.slotIndex() > group.getExecutedSlot()) {
      download = new Download(source, part.slotIndex());
    }
    Download current = download;
    if (current == null
        || !current.source.equals(source)
        || current.slotIndex != part.slotIndex()
        || current.bytes.size() != part.offset()) {
      return;
    }
    current.bytes.writeBytes(part.bytes());
    current.attemptCount = 0;
    if (current.bytes.size() < part.totalBytes()) {
      requestNextPart(current);
      scheduler.schedulePull(pull, TIMING.getStallTimeoutNanos());
    } else {
      received = CONTENT_CODEC.decode(current.bytes.toByteArray());
      postponeQuery(TIMING.getStallTimeoutNanos());
    }
  }
}
