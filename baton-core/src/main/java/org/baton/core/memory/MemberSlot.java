package org.baton.core.memory;

import java.lang.invoke.VarHandle;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/**
 * What one attached member shows to the others. A slot is reused after its member is gone, so each
 * getter checks the owner after it has read the value. Thread-safe.
 */
public final class MemberSlot {
  static final int MAX_REPORT_BYTES = Layout.REPORT_ENTRY_BYTES - Layout.ENTRY_HEADER_BYTES;

  private static final long MAX_WAIT_NANOS =
      TimingConfig.DEFAULT.getHeartbeatIntervalNanos()
          + TimingConfig.DEFAULT.getTickIntervalNanos();

  private final NodeRegion region;
  private final int slotIndex;
  private final long memberId;
  private final MessageRing requestRing;
  private final MessageRing runRing;

  MemberSlot(NodeRegion region, int slotIndex, long memberId) {
    this.region = region;
    this.slotIndex = slotIndex;
    this.memberId = memberId;
    requestRing =
        createRing(0, Layout.REQUEST_RING_BYTES, Layout.REQUESTS_START, Layout.REQUESTS_END);
    runRing =
        createRing(
            Layout.REQUEST_RING_BYTES,
            Layout.RING_BYTES - Layout.REQUEST_RING_BYTES,
            Layout.RUNS_START,
            Layout.RUNS_END);
  }

  public long getMemberId() {
    return memberId;
  }

  public MessageRing getRequestRing() {
    return requestRing;
  }

  public MessageRing getRunRing() {
    return runRing;
  }

  /** Returns false as soon as the member has detached or its process has died. */
  public boolean isAlive() {
    return region.isThreadAlive(slotIndex) && isOwner();
  }

  /** Returns the time since the member's node thread last ran, or Long.MAX_VALUE if it is dead. */
  public long getSilenceNanos() {
    long nowNanos = region.getHostNanos();
    long silenceNanos = region.isShared() ? Math.max(0, nowNanos - get(Layout.HEARTBEAT)) : 0;
    return isAlive() ? silenceNanos : Long.MAX_VALUE;
  }

  /** Tells the member's node thread that the group has removed the member. */
  public void markRemoved() {
    set(Layout.REMOVED_ID, memberId);
  }

  public boolean isRemoved() {
    return get(Layout.REMOVED_ID) == memberId;
  }

  public void wakeNodeThread() {
    region.wakeThread(slotIndex);
  }

  /**
   * Returns how long the member takes to read the log after a wake-up, as of its last {@link
   * NodeMemory#answerWakeUp}. A paused member thus keeps its usual value.
   */
  public long getWakeUpDelayNanos() {
    return get(Layout.WAKE_UP_DELAY);
  }

  /** See {@link NodeRegion#isThreadWaiting}. */
  public boolean isWaiting() {
    return region.isThreadWaiting(slotIndex) && isAcknowledging();
  }

  /**
   * Like {@link #isWaiting}, unless a heartbeat is overdue. A thread that a freezer has halted may
   * stay in the kernel's queue beyond its timeout.
   */
  public boolean isWaitingWithHeartbeat() {
    return getSilenceNanos() <= MAX_WAIT_NANOS && isWaiting();
  }

  /** Tells whether the member has written a heartbeat after {@code hostNanos}. */
  public boolean hasRunSince(long hostNanos) {
    return get(Layout.HEARTBEAT) - hostNanos > 0 && isAcknowledging();
  }

  /**
   * Returns the lowest position from {@code minPosition} on that the member has yet to read or to
   * deliver, or Long.MAX_VALUE. If it needs a lower one, it is overrun for that purpose.
   */
  public long findRequiredPosition(long minPosition) {
    Pin reader = new Pin(region, slotIndex, Pin.READER_INDEX);
    long readPosition = reader.getEnd();
    long backlogPosition = get(Layout.BACKLOG_POSITION);
    long position =
        Math.min(
            reader.isUsed() && readPosition >= minPosition ? readPosition : Long.MAX_VALUE,
            backlogPosition >= minPosition ? backlogPosition : Long.MAX_VALUE);
    // The application of a terminated member may still be consuming its backlog.
    return position < Long.MAX_VALUE && (isAlive() || region.isSlotInUse(slotIndex))
        ? position
        : Long.MAX_VALUE;
  }

  /** Returns the last argument of {@link NodeMemory#setResumePosition}. */
  public long getResumePosition() {
    return get(Layout.RESUME_POSITION);
  }

  /** Returns a number that changes with each report, and is 0 before the first. */
  public long getReportVersion() {
    return get(Layout.REPORT_VERSION);
  }

  /** Returns a copy of the member's latest report, if it has one. */
  public byte @Nullable [] readReport() {
    for (long version = getReportVersion(); version > 0; version = getReportVersion()) {
      long address = getReportAddress(version);
      byte[] report = new byte[(int) region.readHeader(address)];
      region.readBody(address, report.length).get(report);
      VarHandle.acquireFence();
      if (getReportVersion() == version) {
        return isOwner() ? report : null;
      }
    }
    return null;
  }

  /** Two buffers alternate, so a member that stops in this method blocks no reader. */
  void writeReport(byte[] report) {
    if (report.length > MAX_REPORT_BYTES) {
      throw new IllegalArgumentException(
          "the report has " + report.length + " bytes; the limit is " + MAX_REPORT_BYTES);
    }
    long version = getReportVersion() + 1;
    region.writeEntry(
        getReportAddress(version), report.length, report.length, body -> body.put(report));
    set(Layout.REPORT_VERSION, version);
  }

  /** Erases what the previous owner left, starting with its id. */
  void clear() {
    set(Layout.MEMBER_ID, 0);
    set(Layout.HEARTBEAT, region.getHostNanos());
    set(Layout.RESUME_POSITION, NodeMemory.NO_POSITION);
    set(Layout.BACKLOG_POSITION, NodeMemory.NO_POSITION);
    set(Layout.REPORT_VERSION, 0);
    set(Layout.WAKE_UP_TIME, 0);
    set(Layout.WAKE_UP_DELAY, 0);
    set(Layout.IS_DELIVERING, 0);
    set(Layout.IS_POLLING, 0);
    set(Layout.IS_TERMINATING, 0);
    set(Layout.CACHE_DEMAND, 0);
    requestRing.clear();
    runRing.clear();
    for (int index = 0; index < Pin.COUNT_PER_SLOT; index++) {
      new Pin(region, slotIndex, index).setStart(Pin.UNUSED);
    }
  }

  /** Precedes the wake-up of the delivery threads, which would miss one that is in a callback. */
  void announceWakeUp(long hostNanos) {
    if (!isWakeUpPending()) {
      set(Layout.WAKE_UP_TIME, hostNanos | 1);
    }
    if (get(Layout.IS_DELIVERING) != 0) {
      wakeNodeThread();
    }
  }

  boolean isWakeUpPending() {
    return get(Layout.WAKE_UP_TIME) != 0;
  }

  long getPendingWakeUpNanos() {
    long timeNanos = get(Layout.WAKE_UP_TIME);
    return timeNanos == 0 ? 0 : Math.max(region.getHostNanos() - timeNanos, 0);
  }

  boolean isOwner() {
    return get(Layout.MEMBER_ID) == memberId;
  }

  void set(int field, long value) {
    region.setWord(Layout.getSlotWord(slotIndex, field), value);
  }

  private boolean isAcknowledging() {
    return get(Layout.IS_TERMINATING) == 0 && isAlive();
  }

  private MessageRing createRing(int offset, int capacityBytes, int startField, int endField) {
    return new MessageRing(
        region,
        Layout.getSlotAddress(slotIndex) + offset,
        capacityBytes,
        Layout.getSlotWord(slotIndex, startField),
        Layout.getSlotWord(slotIndex, endField));
  }

  private long getReportAddress(long version) {
    return Layout.getSlotAddress(slotIndex)
        + Layout.RING_BYTES
        + (version % 2) * Layout.REPORT_ENTRY_BYTES;
  }

  long get(int field) {
    return region.getWord(Layout.getSlotWord(slotIndex, field));
  }
}
