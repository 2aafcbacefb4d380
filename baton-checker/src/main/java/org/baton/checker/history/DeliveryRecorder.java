package org.baton.checker.history;

import static java.util.Objects.requireNonNull;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.baton.api.Message;
import org.baton.api.MessageId;
import org.baton.api.Peer;
import org.jspecify.annotations.Nullable;

/**
 * Records deliveries in a form whose size per member is nearly independent of their number:
 *
 * <ul>
 *   <li>the running hash at the end of each chunk of {@link #CHUNK_SIZE} indexes;
 *   <li>the running hash at each of the last {@link #CHUNK_SIZE} indexes, in a ring;
 *   <li>the running hash at every index of a share of the chunks, so that some member has the
 *       reference value for the index at which another one crashed;
 *   <li>for each sender, the last sequence number and a digest of all its messages;
 *   <li>the indexes of the member's own messages;
 *   <li>the indexes of the messages of a share of the senders, which may crash before they deliver
 *       them.
 * </ul>
 */
final class DeliveryRecorder {
  static final int CHUNK_SIZE = 4096;
  static final int CHECKPOINT_BYTES = 16;
  static final int RING_BYTES = CHUNK_SIZE * Integer.BYTES;
  private static final int MIN_COPIES_PER_CHUNK = 8;
  private static final int MAX_RECORDED_ANOMALIES = 100;
  private static final int SENDER_CACHE_SIZE = 2048;

  /** The state of one sender. The cell in the history is updated with a single aligned store. */
  private static final class Sender {
    final long id;
    final ByteBuffer segment;
    final int offset;
    final int index;
    long sequence;
    int digest;
    boolean isSampled;

    Sender(long id, RecordStream stream, LatencyRecorder latency) {
      this.id = id;
      offset = stream.reserve(20);
      segment = stream.getSegment().putLong(offset, id);
      stream.commit(20);
      index = latency.addSender();
    }

    void update(long newSequence, int newDigest) {
      sequence = newSequence;
      digest = newDigest;
      segment.putLong(offset + 8, newSequence << 32 | Integer.toUnsignedLong(newDigest));
    }
  }

  private final Consumer<HistoryEvent> events;
  private final LongSupplier clock;
  private final LatencyRecorder latency;
  private final RecordStream checkpoints;
  private final RecordStream senderCells;
  private final RunRecorder ownRuns;
  private final RunRecorder sampledRuns;
  private final ByteBuffer tail;
  private final PayloadHasher hasher = new PayloadHasher();
  private final Map<Peer, Sender> senders = new LinkedHashMap<>();
  // A direct-mapped cache of the map. A hit touches two cache lines instead of four.
  private final @Nullable Sender[] senderCache = new Sender[SENDER_CACHE_SIZE];
  private final long[] cachedSenderIds = new long[SENDER_CACHE_SIZE];
  private Sender[] senderArray = {};
  private long lastIndex;
  private long runningHash;
  private long timestampMicros;
  private long generation = 1;
  private long callbackCount;
  private int chunkStride = 1;
  private boolean isBatchComplete;
  private long batchStartIndex;

  @SuppressWarnings("unused") // Keeps the loads of prefetchSenders.
  private long prefetchedSum;

  private int rank;
  private int anomalyCount;

  DeliveryRecorder(
      HistorySink sink,
      LongSupplier clock,
      LatencyRecorder latency,
      Consumer<HistoryEvent> events) {
    this.clock = clock;
    this.events = events;
    this.latency = latency;
    checkpoints = new RecordStream(sink, RecordStream.Type.CHECKPOINTS);
    senderCells = new RecordStream(sink, RecordStream.Type.SENDERS);
    ownRuns = new RunRecorder(sink, RecordStream.Type.OWN_RUNS);
    sampledRuns = new RunRecorder(sink, RecordStream.Type.SAMPLED_RUNS);
    RecordStream tailStream = new RecordStream(sink, RecordStream.Type.TAIL);
    int tailBytes = Long.BYTES + RING_BYTES;
    int offset = tailStream.reserve(tailBytes);
    tail = tailStream.getSegment().slice(offset, tailBytes).order(ByteOrder.LITTLE_ENDIAN);
    tailStream.commit(tailBytes);
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getRunningHash() {
    return runningHash;
  }

  void recordDelivery(Message message) {
    if (isBatchComplete) {
      prefetchSenders();
    }
    isBatchComplete = message.isEndOfBatch();
    long index = message.index();
    long sequence = message.sequence();
    if (index != lastIndex + 1) {
      recordAnomaly(new HistoryEvent.IndexSkipped(clock.getAsLong(), lastIndex + 1, index));
    }
    recordTimestamp(message.timestampMicros());
    if (message.number() != 0) {
      recordNamedDelivery(message);
      return;
    }
    Sender sender = findSender(message.sender());
    if (sequence != sender.sequence + 1) {
      recordAnomaly(
          new HistoryEvent.SequenceSkipped(
              clock.getAsLong(), index, new MessageId(sender.id, sequence), sender.sequence + 1));
    }
    ByteBuffer payload = message.payload();
    latency.addDelivery(
        sender.index,
        HistoryRecorder.getScheduledTime(payload, Long.MAX_VALUE),
        message.isEndOfBatch());
    int messageHash = Hashes.hashMessage(sequence, hasher.hashPayload(payload));
    runningHash =
        Hashes.extendRunningHash(runningHash + timestampMicros, index, sender.id, messageHash);
    sender.update(sequence, sender.digest + messageHash);
    storeLastIndex(index);
    if (sender.isSampled) {
      sampledRuns.recordDelivery(message);
    }
    if (index % CHUNK_SIZE == 0) {
      recordCheckpoint();
    }
  }

  /** Each one is an event, so runs with names must be short. */
  private void recordNamedDelivery(Message message) {
    long index = message.index();
    long senderId = message.sender().id();
    String name = message.senderName();
    int payloadHash = hasher.hashPayload(message.payload());
    events.accept(
        new HistoryEvent.NamedDelivery(
            clock.getAsLong(), index, senderId, name, message.number(), payloadHash));
    latency.addDelivery(findSender(message.sender()).index, Long.MAX_VALUE, message.isEndOfBatch());
    int messageHash = Hashes.hashMessage(message.number(), payloadHash ^ name.hashCode());
    runningHash =
        Hashes.extendRunningHash(runningHash + timestampMicros, index, senderId, messageHash);
    storeLastIndex(index);
    if (index % CHUNK_SIZE == 0) {
      recordCheckpoint();
    }
  }

  void recordTimestamp(long micros) {
    if (micros < timestampMicros) {
      recordAnomaly(
          new HistoryEvent.TimeDecreased(clock.getAsLong(), lastIndex, timestampMicros, micros));
    }
    timestampMicros = micros;
  }

  void recordOwnDelivery(Message message) {
    if (message.number() == 0) {
      ownRuns.recordDelivery(message);
    }
  }

  /** Records a callback that is part of the group's sequence. Snapshots carry their number. */
  void recordCallback(HistoryEvent callback) {
    callbackCount++;
    if (callback instanceof HistoryEvent.Restarted restart) {
      generation = restart.generation();
    }
    events.accept(callback);
  }

  /**
   * Spreads the chunks that are kept in full, and the sampled senders, evenly over the members of a
   * view.
   */
  void assignChunks(int memberCount, int ownRank) {
    chunkStride = ownRank < 0 ? 1 : Math.max(1, memberCount / MIN_COPIES_PER_CHUNK);
    rank = ownRank;
    senders.values().forEach(this::assignSender);
  }

  /** Returns the recorder's part of an application snapshot. */
  byte[] saveState() {
    ByteBuffer state = ByteBuffer.allocate(36 + 20 * senders.size());
    state.putLong(lastIndex).putLong(generation).putLong(callbackCount);
    state.putLong(runningHash).putInt(senders.size());
    senders.values().forEach(s -> state.putLong(s.id).putLong(s.sequence).putInt(s.digest));
    return state.array();
  }

  void restoreState(long index, InputStream snapshot, long nowNanos) throws IOException {
    DataInputStream input = new DataInputStream(snapshot);
    long snapshotIndex = input.readLong();
    generation = input.readLong();
    callbackCount = input.readLong();
    events.accept(
        new HistoryEvent.Restored(nowNanos, index, snapshotIndex, generation, callbackCount));
    runningHash = input.readLong();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      findSender(new Peer(input.readLong(), "", "", "")).update(input.readLong(), input.readInt());
    }
    storeLastIndex(index);
  }

  /**
   * On a shared core, a large batch finds each sender's state evicted from the caches. Here those
   * misses overlap. See journal/decisions/dense-machines.md.
   */
  private void prefetchSenders() {
    long sum = 0;
    for (int i = 0; i < senderArray.length && i < lastIndex - batchStartIndex; i++) {
      Sender sender = senderArray[i];
      sum += sender.sequence + sender.segment.get(sender.offset);
    }
    prefetchedSum = sum;
    batchStartIndex = lastIndex;
  }

  private Sender findSender(Peer peer) {
    int cacheIndex = peer.hashCode() & (SENDER_CACHE_SIZE - 1);
    if (cachedSenderIds[cacheIndex] != peer.id()) {
      senderCache[cacheIndex] = findOrAddSender(peer);
      cachedSenderIds[cacheIndex] = peer.id();
    }
    return requireNonNull(senderCache[cacheIndex]);
  }

  private Sender findOrAddSender(Peer peer) {
    Sender sender = senders.get(peer);
    if (sender == null) {
      sender = new Sender(peer.id(), senderCells, latency);
      assignSender(sender);
      senders.put(peer, sender);
      senderArray = senders.values().toArray(Sender[]::new);
    }
    return sender;
  }

  private void assignSender(Sender sender) {
    sender.isSampled = Math.floorMod(sender.id + rank, chunkStride) == 0;
  }

  private void storeLastIndex(long index) {
    lastIndex = index;
    tail.putInt(Long.BYTES + getRingOffset(index), (int) runningHash);
    VarHandle.storeStoreFence();
    tail.putLong(0, index);
  }

  static int getRingOffset(long index) {
    return (int) (index & (CHUNK_SIZE - 1)) * Integer.BYTES;
  }

  private void recordCheckpoint() {
    boolean keepsChunk = (lastIndex / CHUNK_SIZE + rank) % chunkStride == 0;
    int length = CHECKPOINT_BYTES + (keepsChunk ? RING_BYTES : 0);
    int offset = checkpoints.reserve(length);
    checkpoints
        .getSegment()
        .putLong(offset, lastIndex)
        .putLong(offset + 8, runningHash)
        .put(offset + CHECKPOINT_BYTES, tail, Long.BYTES, length - CHECKPOINT_BYTES);
    checkpoints.commit(length);
  }

  private void recordAnomaly(HistoryEvent anomaly) {
    if (anomalyCount < MAX_RECORDED_ANOMALIES) {
      anomalyCount++;
      events.accept(anomaly);
    }
  }
}
