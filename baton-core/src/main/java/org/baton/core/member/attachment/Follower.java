package org.baton.core.member.attachment;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.baton.core.member.delivery.StreamConsumer;
import org.baton.core.member.send.RunForwarder;
import org.baton.core.memory.LogReader;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.NodeState;
import org.baton.core.node.stream.RecordTypes;
import org.baton.core.node.stream.ReportCodec;
import org.baton.core.node.stream.RingMessages;
import org.baton.core.node.stream.StreamDecoder;
import org.baton.core.platform.Platform;
import org.baton.core.service.MemberReport;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.stack.TurnBudget;
import org.baton.core.state.GroupState;
import org.baton.core.timing.TimingConfig;

/**
 * A member's reading and writing of its node's memory, on its delivery thread or its node thread.
 *
 * <p>Hundreds of followers may share a machine, and a wake-up of the protocol thread costs more
 * than a slot's messages. That thread therefore gets only the records for which modules must run.
 *
 * <p>If the log has overrun this member, it continues at the log's end, and asks the delegate for a
 * {@link StreamRecord.Skipped}. It ignores the stream up to that record.
 *
 * <p>A delegate has a suspended follower, which keeps its position and its report current.
 */
public final class Follower {
  private static final long POLL_INTERVAL_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  /** Half of the interval in which the leader turns the reports into a credit. */
  private static final long REPORT_INTERVAL_NANOS = 2 * TimingConfig.DEFAULT.getBatchDelayNanos();

  /** A member that lags fetches, and so pins, one of this many parts of the log at a time. */
  private static final int FETCHES_PER_LOG = 32;

  /** The node published it no earlier than at {@code publishedNanos}. */
  private record RawRecord(int type, ByteBuffer body, long endPosition, long publishedNanos) {}

  private final Platform platform;
  private final NodeMemory memory;
  private final StreamConsumer consumer;
  private final MemberPort port;
  private final Runnable onNodeSilent;

  // Guarded by reader.
  private final LogReader reader;
  private volatile long readPosition;
  private volatile boolean suspended;

  /** The log ended at {@code seenEnd} at {@code seenNanos}, which dates the records after it. */
  private long seenEnd;

  private long seenNanos;
  private volatile boolean isOverrun;
  private volatile boolean hasUnfetchedRecords;

  /** Applies once all fetched records are consumed. */
  private volatile long fetchedFloor;

  // Guarded by this object, which either thread may hold for as long as modules run.
  private final StreamDecoder decoder;

  private final RunForwarder forwarder;

  // Guarded by reportCodec.
  private final ReportCodec reportCodec = new ReportCodec();
  private MemberReport.Details reportedDetails = MemberReport.Details.INITIAL;
  private volatile long reportNanos;

  // Confined to the node thread.
  private long polledPosition;
  private volatile long idleNanos;
  private long pollNanos;
  private long signalNanos;

  private final Queue<RawRecord> rawRecords = new ConcurrentLinkedQueue<>();
  private final Predicate<RawRecord> needsNoModules = this::needsNoModules;
  private final LogPins pins;
  private final AtomicBoolean isHandedOver = new AtomicBoolean();
  private volatile long fetchedNanos;

  private volatile boolean hasReadStream;

  // Confined to the protocol thread.
  private boolean isBudgetExhausted;

  /** {@code onNodeSilent} runs on the protocol thread if the log ends before the admission. */
  public Follower(
      Platform platform,
      NodeMemory memory,
      LogReader reader,
      StreamConsumer consumer,
      MemberPort port,
      Runnable onNodeSilent) {
    this.platform = platform;
    this.memory = memory;
    this.consumer = consumer;
    this.port = port;
    this.onNodeSilent = onNodeSilent;
    this.reader = reader;
    this.pins = new LogPins(memory, reader);
    this.readPosition = reader.getEnd();
    this.decoder = new StreamDecoder(this::readRecord, platform.getNetwork().getAllocator());
    this.fetchedNanos = platform.nanoTime();
    this.pollNanos = fetchedNanos;
    this.seenNanos = fetchedNanos;
    this.signalNanos = fetchedNanos;
    this.reportNanos = fetchedNanos;
    this.polledPosition = readPosition;
    this.forwarder = new RunForwarder(port.sendQueue(), memory);
  }

  /** Tells whether a delegate has published to this member, which therefore misses no admission. */
  public boolean hasReadStream() {
    return hasReadStream;
  }

  /** Returns how long this member has polled the log without finding a record. Thread-safe. */
  public long getIdleNanos() {
    return idleNanos;
  }

  public LogPins getPins() {
    return pins;
  }

  /** Runs on the node thread, and returns the time until it must run again. */
  public long poll() {
    long previousNanos = pollNanos;
    pollNanos = platform.nanoTime();
    long timeoutNanos = readLog();
    idleNanos =
        readPosition > polledPosition
            ? 0
            : idleNanos + Math.min(pollNanos - previousNanos, POLL_INTERVAL_NANOS);
    polledPosition = readPosition;
    if (!suspended && idleNanos > SilentNodePolicy.MIN_IDLE_NANOS && !consumer.hasEntered()) {
      platform.getProtocolExecutor().execute(onNodeSilent);
    }
    publishReport(pollNanos);
    if (pins.hasOverrunSlots()) {
      platform.getProtocolExecutor().execute(() -> {});
    }
    // A deposed delegate may have taken the signal for the ring's runs.
    if (!suspended
        && (isOverrun
            || (pollNanos - signalNanos >= POLL_INTERVAL_NANOS
                && !memory.getOwnSlot().getRunRing().isEmpty()))) {
      signalNanos = pollNanos;
      memory.signalDelegate();
    }
    return timeoutNanos;
  }

  /** Leaves any further work to the node thread, because a callback may follow. */
  void readOnDeliveryThread() {
    if (readLog() < POLL_INTERVAL_NANOS || isOverrun) {
      memory.wakeNodeThread();
    }
  }

  void publishReportIfDue() {
    long nowNanos = platform.nanoTime();
    if (nowNanos - reportNanos >= REPORT_INTERVAL_NANOS) {
      publishReport(nowNanos);
    }
  }

  /** Returns the time until it must run again. */
  private long readLog() {
    memory.answerWakeUp(platform.getMembersPerCore());
    fetchRecords();
    if (suspended) {
      return POLL_INTERVAL_NANOS;
    }
    if (!isHandedOver.get()) {
      consumeWithoutModules();
    }
    boolean isRingFull = forwarder.isRetryDue() && !forwarder.forwardRuns();
    if (hasUnfetchedRecords && !isHandedOver.get()) {
      return 0;
    }
    return isRingFull ? TimingConfig.DEFAULT.getBatchDelayNanos() : POLL_INTERVAL_NANOS;
  }

  /**
   * Applies the records that another thread has handed over, within {@code budget} and at least
   * one. {@link #endHandover} follows.
   */
  public synchronized void consumeOnProtocolThread(TurnBudget budget) {
    RawRecord first = rawRecords.peek();
    long firstEnd = first == null ? 0 : first.endPosition();
    consumeRecords(record -> record.endPosition() == firstEnd || !budget.isExhausted());
    isBudgetExhausted = budget.isExhausted();
  }

  /** Runs on the protocol thread, which alone reads undurable slots without this object's lock. */
  public void copyOverrunSlots() {
    if (pins.hasOverrunSlots()) {
      synchronized (this) {
        pins.copyOverrunSlots();
      }
      memory.wakeNodeThread();
    }
  }

  /**
   * The protocol thread has published the results of the records that it has applied. Returns false
   * if it must apply more at once.
   */
  public boolean endHandover() {
    if (isBudgetExhausted && !rawRecords.isEmpty()) {
      return false;
    }
    if (isHandedOver.getAndSet(false) && (hasUnfetchedRecords || !rawRecords.isEmpty())) {
      memory.wakeNodeThread();
    }
    return true;
  }

  /** Thread-safe. */
  public void submit(NodeRequest request) {
    if (request instanceof NodeRequest.ReportChanged) {
      memory.wakeNodeThread();
    } else {
      RingMessages.submitRequest(memory, request);
    }
  }

  /** Thread-safe. */
  public void onSendQueued() {
    if (!forwarder.forwardRuns()) {
      memory.wakeNodeThread();
    }
  }

  /**
   * Applies the published records, and from then on only those of {@link #consumeOwnRecords}.
   * Called on the protocol thread. Returns false if this member has stopped reading.
   */
  public boolean suspend() {
    forwarder.setSuspended(true);
    while (!suspended) {
      synchronized (reader) {
        if (!fetchRecords()) {
          return false;
        }
        suspended = !hasUnfetchedRecords;
      }
      consumeRecords(_ -> true);
    }
    return true;
  }

  /** Continues after this member's last commit. */
  public void resume() {
    forwarder.setSuspended(false);
    suspended = false;
    memory.wakeNodeThread();
  }

  /**
   * Applies the records that this member, as the delegate, has just published with {@code state}.
   * Its application reads the slots from the log, where the messages are decompressed already.
   */
  public synchronized void consumeOwnRecords(
      List<StreamRecord> records, NodeState state, long beforeCommitNanos) {
    boolean isInLog;
    synchronized (reader) {
      fetchedNanos = beforeCommitNanos;
      seenNanos = beforeCommitNanos;
      isInLog = state.end() > readPosition && reader.refresh(state.end());
    }
    for (StreamRecord record : records) {
      if (record instanceof StreamRecord.Skipped) {
        endOverrun();
      }
      if (!isOverrun) {
        if (isInLog
            && record instanceof StreamRecord.Executed executed
            && executed.slot().getMessageCount() > 0) {
          attachPackedRuns(executed.slot(), state.end());
        }
        applyRecord(record, beforeCommitNanos);
      }
    }
    // A successor may have overrun these records already, and they must not be applied again.
    readPosition = Math.max(readPosition, state.end());
    if (isInLog) {
      pins.addFloor(state.floor());
    }
  }

  /** Queues the next records of the stream. Returns false if this member has stopped reading. */
  public boolean fetchRecords() {
    synchronized (reader) {
      if (suspended || !reader.isOpen()) {
        return reader.isOpen();
      }
      long nowNanos = platform.nanoTime();
      long publishedEnd = memory.getState().end();
      RawRecord first = rawRecords.peek();
      long consumedEnd = first == null ? readPosition : first.endPosition();
      if (!reader.refresh(consumedEnd + 1 + memory.getLogCapacityBytes() / FETCHES_PER_LOG)
          && first == null) {
        beginOverrun();
      }
      for (; readPosition < reader.getEnd(); readPosition = reader.getNextPosition(readPosition)) {
        int type = reader.getType(readPosition);
        if (type == RecordTypes.SKIPPED) {
          endOverrun();
        }
        if (RecordTypes.isStream(type) && !isOverrun) {
          rawRecords.add(
              new RawRecord(
                  type,
                  reader.read(readPosition),
                  reader.getNextPosition(readPosition),
                  fetchedNanos));
        }
      }
      fetchedFloor = reader.getFloor();
      hasUnfetchedRecords = readPosition < publishedEnd;
      if (readPosition >= seenEnd) {
        fetchedNanos = hasUnfetchedRecords ? seenNanos : nowNanos;
        seenEnd = publishedEnd;
        seenNanos = nowNanos;
      }
      return true;
    }
  }

  /** Ends the validity of every slot. Thread-safe. */
  public void close() {
    stopReading();
    pins.close();
  }

  /** Pins only the slots that are not durable, and the one in a callback. Thread-safe. */
  public synchronized void stopReading() {
    synchronized (reader) {
      rawRecords.clear();
      pins.releaseRecords(port.backlog().getReleasedSlot());
      reader.close();
    }
  }

  /** No record is queued, so nothing refers to the reader's view except the pinned slots. */
  private void beginOverrun() {
    reader.skipToEnd();
    readPosition = reader.getEnd();
    pins.addFloor(reader.getFloor());
    isOverrun = true;
    memory.setResumePosition(readPosition);
  }

  private void endOverrun() {
    isOverrun = false;
    memory.setResumePosition(NodeMemory.NO_POSITION);
  }

  /** Moves {@link #readPosition} past the record of {@code slot}, which lies before {@code end}. */
  private void attachPackedRuns(ExecutedSlot slot, long end) {
    GroupState state = consumer.findState();
    synchronized (reader) {
      for (long position = readPosition;
          state != null && reader.isOpen() && position < end;
          position = reader.getNextPosition(position)) {
        if (reader.getType(position) == RecordTypes.EXECUTED
            && decoder.tryAttachRuns(reader.read(position), slot, state)) {
          readPosition = reader.getNextPosition(position);
          pinSlot(slot, reader.read(position), readPosition);
          return;
        }
      }
    }
  }

  private synchronized void consumeWithoutModules() {
    if (isHandedOver.get()) {
      return;
    }
    boolean wasStateDurable = consumer.isStateDurable();
    consumer.beginBatch();
    boolean isComplete = consumeRecords(needsNoModules);
    consumer.endBatchWithoutModules();
    if (!isComplete || consumer.isStateDurable() != wasStateDurable) {
      isHandedOver.set(true);
      platform.getProtocolExecutor().execute(() -> {});
    }
  }

  private boolean needsNoModules(RawRecord record) {
    return hasReadStream
        && record.type() != RecordTypes.EXECUTED_WITH_STATE
        && record.type() != RecordTypes.SKIPPED
        && !consumer.isArchiving();
  }

  /** Returns false if it has stopped at a record that does not match {@code filter}. */
  private synchronized boolean consumeRecords(Predicate<RawRecord> filter) {
    long floor = fetchedFloor;
    // A record stays queued while it is consumed, so that the reader keeps it.
    for (RawRecord record = rawRecords.peek(); record != null; record = rawRecords.peek()) {
      if (!filter.test(record)) {
        return false;
      }
      consumeRecord(record);
      rawRecords.poll();
    }
    pins.addFloor(floor);
    return true;
  }

  private void consumeRecord(RawRecord record) {
    hasReadStream = true;
    ByteBuffer body = record.body();
    long publishedNanos = record.publishedNanos();
    switch (record.type()) {
      case RecordTypes.DURABLE -> applyRecord(StreamDecoder.decodeDurable(body), publishedNanos);
      case RecordTypes.NOTICE, RecordTypes.SKIPPED ->
          applyRecord(StreamDecoder.decodeNotice(body), publishedNanos);
      default -> {
        var executed = decoder.decodeSlot(body, consumer.findState());
        pinSlot(executed.slot(), body, record.endPosition());
        applyRecord(executed, publishedNanos);
        pins.addFloor(StreamDecoder.peekFloorPosition(body));
      }
    }
  }

  private void pinSlot(ExecutedSlot slot, ByteBuffer body, long endPosition) {
    slot.setLogRange(StreamDecoder.peekFirstBlockPosition(body), endPosition);
    pins.addSlot(slot);
  }

  private void applyRecord(StreamRecord record, long publishedNanos) {
    long executedSlot = consumer.getExecutedPosition().slotIndex();
    consumer.accept(record, publishedNanos);
    if (record instanceof StreamRecord.Durable durable) {
      pins.setDurableSlot(durable.slotIndex());
    } else if (record instanceof StreamRecord.Skipped gap
        && gap.position().slotIndex() > executedSlot) {
      // The held slots have become part of the gap.
      pins.setDurableSlot(executedSlot);
    }
  }

  /** Also releases the records that the application has consumed or dropped. */
  private void publishReport(long nowNanos) {
    synchronized (reportCodec) {
      reportNanos = nowNanos;
      long overrunSlot = pins.releaseRecords(port.backlog().getReleasedSlot());
      if (overrunSlot > 0) {
        port.backlog().dropSlots(overrunSlot);
      }
      MemberReport report = port.report().get();
      memory.publishReport(reportCodec.encode(report));
      if (!report.details().equals(reportedDetails)) {
        reportedDetails = report.details();
        if (!suspended) {
          RingMessages.submitRequest(memory, new NodeRequest.ReportChanged());
        }
      }
    }
  }

  private ByteBuffer readRecord(long position) {
    synchronized (reader) {
      return reader.read(position);
    }
  }
}
