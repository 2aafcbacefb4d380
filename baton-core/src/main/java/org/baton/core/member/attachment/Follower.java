package org.baton.core.member.attachment;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.baton.core.block.Block;
import org.baton.core.block.SealedRun;
import org.baton.core.member.delivery.StreamConsumer;
import org.baton.core.member.send.RunForwarder;
import org.baton.core.memory.LogReader;
import org.baton.core.memory.NodeMemory;
import org.baton.core.node.stream.RecordTypes;
import org.baton.core.node.stream.ReportCodec;
import org.baton.core.node.stream.RingMessages;
import org.baton.core.node.stream.StreamDecoder;
import org.baton.core.node.stream.UnloadedBlocks;
import org.baton.core.platform.Platform;
import org.baton.core.service.MemberReport;
import org.baton.core.service.NodeRequest;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.GroupState;
import org.baton.core.timing.TimingConfig;

/**
 * A member's reading and writing of its node's memory, on the node thread.
 *
 * <p>Hundreds of followers may share a machine, and a wake-up of the protocol thread costs more
 * than a slot's messages. That thread therefore gets only the records for which modules must run.
 *
 * <p>A delegate has a suspended follower, which keeps its position and its report current.
 */
public final class Follower {
  private static final long POLL_INTERVAL_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  /** The node published it no earlier than at {@code publishedNanos}. */
  private record RawRecord(int type, ByteBuffer body, long endPosition, long publishedNanos) {}

  private final Platform platform;
  private final NodeMemory memory;
  private final StreamConsumer consumer;
  private final MemberPort port;
  private final Runnable onLogLost;

  // Guarded by reader.
  private final LogReader reader;
  private volatile long readPosition;
  private volatile boolean suspended;

  // Guarded by this object, which either thread may hold for as long as modules run.
  private final StreamDecoder decoder;

  // Confined to the node thread.
  private final RunForwarder forwarder;
  private final ReportCodec reportCodec = new ReportCodec();
  private MemberReport.Details reportedDetails = MemberReport.Details.INITIAL;
  private long idleNanos;

  private final Queue<RawRecord> rawRecords = new ConcurrentLinkedQueue<>();
  private final LogPins pins;
  private final UnloadedBlocks unloadedBlocks;
  private final AtomicBoolean isHandedOver = new AtomicBoolean();
  private final AtomicBoolean needsSignal = new AtomicBoolean();
  private volatile long fetchedNanos;

  private volatile boolean hasReadStream;

  /**
   * {@code onLogLost} runs on the protocol thread if the log has moved on, or if it ends before
   * this member's admission.
   */
  public Follower(
      Platform platform,
      NodeMemory memory,
      LogReader reader,
      UnloadedBlocks unloadedBlocks,
      StreamConsumer consumer,
      MemberPort port,
      Runnable onLogLost) {
    this.platform = platform;
    this.memory = memory;
    this.consumer = consumer;
    this.port = port;
    this.onLogLost = onLogLost;
    this.reader = reader;
    this.unloadedBlocks = unloadedBlocks;
    this.pins = new LogPins(memory, reader);
    this.readPosition = reader.getEnd();
    this.decoder = new StreamDecoder(this::readRecord, platform.getNetwork().getAllocator());
    this.fetchedNanos = platform.nanoTime();

    this.forwarder =
        new RunForwarder(port.sendQueue(), this::offerRun, platform.getCrowding(), fetchedNanos);
  }

  /** Tells whether a delegate has published to this member, which therefore misses no admission. */
  public boolean hasReadStream() {
    return hasReadStream;
  }

  public LogPins getPins() {
    return pins;
  }

  public UnloadedBlocks getUnloadedBlocks() {
    return unloadedBlocks;
  }

  /** Runs on the node thread, and returns the time until it must run again. */
  public long poll() {
    port.backlog().dropSlots(pins.findLastExcessSlot(memory.getLogCapacityBytes() / 8));
    long term = memory.getState().term();
    long previousNanos = fetchedNanos;
    long previousEnd = readPosition;
    boolean isIntact = fetchRecords();
    idleNanos =
        readPosition > previousEnd
            ? 0
            : idleNanos + Math.min(fetchedNanos - previousNanos, POLL_INTERVAL_NANOS);
    long timeoutNanos = POLL_INTERVAL_NANOS;
    if (!suspended) {
      if (!isIntact
          || (idleNanos > TimingConfig.DEFAULT.getMaxHealthySilenceNanos()
              && !consumer.hasEntered())) {
        platform.getProtocolExecutor().execute(onLogLost);
      }
      if (!isHandedOver.get()) {
        consumeOnNodeThread();
      }
      timeoutNanos = Math.min(timeoutNanos, forwardRuns(term));
    }
    publishReport();
    if (needsSignal.getAndSet(false)) {
      memory.signalDelegate();
    }
    return timeoutNanos;
  }

  /** Applies the records that the node thread has handed over. {@link #endHandover} follows. */
  public synchronized void consumeOnProtocolThread() {
    for (RawRecord record = rawRecords.poll(); record != null; record = rawRecords.poll()) {
      consumeRecord(record);
    }
  }

  /** The protocol thread has published the results of the records that it has applied. */
  public void endHandover() {
    if (isHandedOver.getAndSet(false) && !rawRecords.isEmpty()) {
      memory.wakeNodeThread();
    }
  }

  /** Thread-safe. */
  public void submit(NodeRequest request) {
    if (request instanceof NodeRequest.ReportChanged) {
      memory.wakeNodeThread();
    } else {
      RingMessages.offerRequest(memory, request);
      memory.signalDelegate();
    }
  }

  /** Thread-safe. */
  public void onSendQueued() {
    if (!forwarder.isPollScheduled()) {
      memory.wakeNodeThread();
    }
  }

  /**
   * Applies the published records, and from then on reads only as far as {@link #skipRecords} says.
   * Called on the protocol thread. Returns false if records are lost.
   */
  public boolean suspend() {
    synchronized (reader) {
      if (!fetchRecords()) {
        return false;
      }
      suspended = true;
    }
    consumeOnProtocolThread();
    return true;
  }

  /** Continues after this member's last commit. */
  public void resume() {
    suspended = false;
    memory.wakeNodeThread();
  }

  /** As the delegate, this member has applied the records before {@code position} itself. */
  public void skipRecords(long position, long floorPosition, long beforeCommitNanos) {
    synchronized (reader) {
      fetchedNanos = beforeCommitNanos;
      if (position > readPosition && reader.refresh()) {
        readPosition = position;
        memory.acknowledge(position);
        pins.addFloor(floorPosition);
      }
    }
  }

  /**
   * Lets the delegate's application read a slot that it has just committed from the log, where the
   * messages are decompressed already.
   */
  public synchronized void attachPackedRuns(ExecutedSlot slot) {
    GroupState state = consumer.findState();
    synchronized (reader) {
      if (state == null || !reader.refresh()) {
        return;
      }
      for (long position = readPosition;
          position < reader.getEnd();
          position = reader.getNextPosition(position)) {
        if (reader.getType(position) == RecordTypes.EXECUTED
            && decoder.tryAttachRuns(reader.read(position), slot, state)) {
          pins.addSlot(slot, StreamDecoder.peekFirstBlockPosition(reader.read(position)));
          return;
        }
      }
    }
  }

  /**
   * Queues the new records of the stream, and acknowledges them. Returns false if some are lost.
   */
  public boolean fetchRecords() {
    synchronized (reader) {
      if (suspended) {
        return true;
      }
      long previousNanos = fetchedNanos;
      fetchedNanos = platform.nanoTime();
      if (!reader.refresh()) {
        return false;
      }
      for (; readPosition < reader.getEnd(); readPosition = reader.getNextPosition(readPosition)) {
        int type = reader.getType(readPosition);
        if (type == RecordTypes.ACKNOWLEDGEMENT_REQUEST) {
          needsSignal.set(true);
        } else if (RecordTypes.isStream(type)) {
          rawRecords.add(
              new RawRecord(
                  type,
                  reader.read(readPosition),
                  reader.getNextPosition(readPosition),
                  previousNanos));
        }
      }
      memory.acknowledge(readPosition);
      return true;
    }
  }

  /** Ends the validity of every slot. Thread-safe. */
  public void close() {
    stopReading();
    pins.releaseBacklog();
  }

  /** Keeps only the slots that the application has yet to consume. Thread-safe. */
  public synchronized void stopReading() {
    synchronized (reader) {
      rawRecords.clear();
      pins.releaseRecords(port.backlog().getReleasedSlot());
      reader.close();
    }
    unloadedBlocks.releaseBlocks(Long.MAX_VALUE);
  }

  private synchronized void consumeOnNodeThread() {
    boolean wasStateDurable = consumer.isStateDurable();
    consumer.beginBatch();
    RawRecord record;
    while ((record = rawRecords.peek()) != null
        && hasReadStream
        && record.type() != RecordTypes.EXECUTED_WITH_STATE && record.type() != RecordTypes.SKIPPED
        && !consumer.isArchiving()) {
      consumeRecord(rawRecords.remove());
    }
    consumer.endNodeThreadBatch();
    if (record != null || consumer.isStateDurable() != wasStateDurable) {
      isHandedOver.set(true);
      platform.getProtocolExecutor().execute(() -> {});
    }
  }

  private void consumeRecord(RawRecord record) {
    hasReadStream = true;
    ByteBuffer body = record.body();
    long publishedNanos = record.publishedNanos();
    switch (record.type()) {
      case RecordTypes.DURABLE ->
          consumer.accept(StreamDecoder.decodeDurable(body), publishedNanos);
      case RecordTypes.NOTICE, RecordTypes.SKIPPED -> consumer.accept(StreamDecoder.decodeNotice(body), publishedNanos);
      case RecordTypes.FLOOR -> pins.addFloor(body.getLong());
      case RecordTypes.UNLOADED_RANGE ->
          copyUnloadedBlocks(body.getLong(), body.getLong(), body.getLong());
      case RecordTypes.STABLE_SLOT -> unloadedBlocks.releaseBlocks(body.getLong());
      default -> {
        var executed = decoder.decodeSlot(body, consumer.findState(), consumer.isArchiving());
        executed.slot().setLogPosition(record.endPosition());
        pins.addSlot(executed.slot(), StreamDecoder.peekFirstBlockPosition(body));
        consumer.accept(executed, publishedNanos);
        pins.addFloor(StreamDecoder.peekFloorPosition(body));
      }
    }
  }

  /**
   * A successor also restores blocks from below its predecessor's floor. Those are stable, or this
   * member has copied them already.
   */
  private void copyUnloadedBlocks(long slotIndex, long startPosition, long endPosition) {
    var allocator = platform.getNetwork().getAllocator();
    synchronized (reader) {
      try {
        for (long position = Math.max(startPosition, pins.getFloorPosition());
            position < endPosition;
            position = reader.getNextPosition(position)) {
          if (reader.getType(position) == RecordTypes.BLOCK) {
            unloadedBlocks.retainBlock(Block.borrow(reader.read(position), allocator), slotIndex);
          }
        }
      } catch (OutOfMemoryError _) {
        // The application shares that memory, so it can end before the limit.
      }
    }
  }

  /** Also releases the records that the application has consumed or dropped. */
  private void publishReport() {

    MemberReport report = port.report().get();
    pins.releaseRecords(report.releasedSlot());
    memory.publishReport(reportCodec.encode(report));
    if (!report.details().equals(reportedDetails)) {
      reportedDetails = report.details();
      if (!suspended) {
        RingMessages.offerRequest(memory, new NodeRequest.ReportChanged());
        needsSignal.set(true);
      }
    }
  }

  /** A delegate does not read its own ring, so no run may enter it after {@link #suspend}. */
  private long forwardRuns(long term) {
    synchronized (reader) {
      return suspended
          ? Long.MAX_VALUE
          : forwarder.forwardRuns(term, consumer.getExecutedPosition().lastIndex(), fetchedNanos);
    }
  }

  private boolean offerRun(SealedRun run) {
    needsSignal.set(true);
    return RingMessages.offerRun(memory, run);
  }

  private ByteBuffer readRecord(long position) {
    synchronized (reader) {
      return reader.read(position);
    }
  }
}
