package org.baton.core.memory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One member's attachment to the memory of its node. No method waits for another member, and any
 * member may stop or die between any two instructions. Thread-safe; after {@link #close}, methods
 * have no effect.
 */
public final class NodeMemory implements AutoCloseable {
  public static final long NO_POSITION = -1;
  public static final int MAX_REPORT_BYTES = MemberSlot.MAX_REPORT_BYTES;

  private static final long INITIAL_HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private record MemberList(long attachCount, List<MemberSlot> slots) {}

  private final NodeRegion region;
  private final long nodeId;
  private final int slotIndex;
  private final MemberSlot self;
  private final NodeSpool spool;
  private volatile Head cachedHead;
  private volatile MemberList cachedMembers = new MemberList(0, List.of());
  private volatile LongSupplier task = () -> INITIAL_HEARTBEAT_INTERVAL_NANOS;
  private volatile boolean isHeartbeatEnabled = true;
  private int openPinCount;
  private boolean closed;

  private NodeMemory(NodeRegion region, long nodeId, int slotIndex, long memberId) {
    this.nodeId = nodeId;
    this.region = region;
    this.slotIndex = slotIndex;
    self = new MemberSlot(region, slotIndex, memberId);
    spool = new NodeSpool(region);
    cachedHead = Head.read(region);
  }

  /** Takes ownership of {@code region}, and closes it if there is no slot or no memory. */
  public static NodeMemory attach(NodeRegion region, long nodeId, long memberId)
      throws IOException {
    try {
      NodeMemory memory = new NodeMemory(region, nodeId, region.claimSlot(), memberId);
      memory.initializeSlot();
      return memory;
    } catch (IOException e) {
      region.close();
      throw e;
    }
  }

  /** Returns false if the node of {@code region} has no living member. */
  public static boolean isAttachable(NodeRegion region) {
    return IntStream.range(0, (int) region.getWord(Layout.SLOT_COUNT))
        .anyMatch(region::isThreadAlive);
  }

  /** Returns a new view of the node's cache. */
  public NodeCache openCache() {
    return new NodeCache(this, region);
  }

  public NodeSpool getSpool() {
    return spool;
  }

  public long getNodeId() {
    return nodeId;
  }

  /** See {@link NodeRegion#getChunkBytes}. */
  public int getChunkBytes() {
    return region.getChunkBytes();
  }

  /** Returns false if no other member can ever attach. */
  public boolean isShared() {
    return region.isShared();
  }

  /**
   * Returns the log's initial size, or 0 until a second member attaches and so allocates the log.
   */
  public long getLogCapacityBytes() {
    return region.getWord(Layout.LOG_CHUNK_COUNT) * region.getChunkBytes();
  }

  /** See {@link NodeRegion#prefault}. */
  public void prefaultLog() {
    region.prefault(Layout.getChunkAddress(0, region.getChunkBytes()), getLogCapacityBytes());
  }

  /** Reads the clock of the heartbeats. */
  public long getHostNanos() {
    return region.getHostNanos();
  }

  /** Costs one read while the state is unchanged. */
  public NodeState getState() {
    return readHead().state();
  }

  /**
   * Returns the attached members, this one included. A dead one stays until its slot is reused. The
   * result is the same object until another member attaches.
   */
  public List<MemberSlot> listMembers() {
    MemberList members = cachedMembers;
    long attachCount = region.getWord(Layout.ATTACH_COUNT);
    if (members.attachCount() != attachCount) {
      List<MemberSlot> slots = new ArrayList<>();
      for (int index = 0; index < getSlotCount(); index++) {
        long memberId = region.getWord(Layout.getSlotWord(index, Layout.MEMBER_ID));
        if (memberId != 0) {
          slots.add(new MemberSlot(region, index, memberId));
        }
      }
      members = new MemberList(attachCount, List.copyOf(slots));
      cachedMembers = members;
    }
    return members.slots();
  }

  /** Returns true if another attached member is alive. */
  public boolean hasOtherMembers() {
    for (int index = getSlotCount() - 1; index >= 0; index--) {
      if (index != slotIndex && region.isThreadAlive(index)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns null if the member never attached, or if it is gone and its slot was reused. A member
   * that has attached twice also has a dead slot, and the result is the other one.
   */
  public @Nullable MemberSlot findMember(long memberId) {
    MemberSlot found = null;
    for (MemberSlot slot : listMembers()) {
      if (slot.getMemberId() == memberId && (found == null || slot.isAlive())) {
        found = slot;
      }
    }
    return found;
  }

  /**
   * Sets what the node thread does after it has written a heartbeat: at once, after each wake-up,
   * and when the nanoseconds that {@code newTask} returned have passed. Wake-ups may be spurious.
   * The task must not throw. A node that is not shared has no node thread.
   */
  public void setNodeThreadTask(LongSupplier newTask) {
    task = newTask;
    wakeNodeThread();
  }

  /** See {@link NodeRegion#setDeliveryTask}. */
  public void setDeliveryTask(Runnable deliveryTask) {
    region.setDeliveryTask(deliveryTask);
  }

  /**
   * While this is true, {@link LogWriter#wakeFollowers} wakes the node thread. A member that sets
   * it then checks {@link #isWakeUpPending}, so one of its threads reads the log.
   */
  public void setDelivering(boolean isDelivering) {
    setOwnWord(Layout.IS_DELIVERING, isDelivering ? 1 : 0);
  }

  /** Returns true from {@link LogWriter#wakeFollowers} until {@link #answerWakeUp}. */
  public boolean isWakeUpPending() {
    return self.isWakeUpPending();
  }

  /**
   * Precedes a reading of the log. During callbacks the node thread answers, whose higher priority
   * would hide their wait for a shared core. So that answer lowers the delay by at most one part in
   * {@code membersPerCore}. See journal/decisions/slot-rate.md.
   */
  public synchronized void answerWakeUp(int membersPerCore) {
    if (!closed && self.isWakeUpPending()) {
      long lastNanos = self.get(Layout.IS_DELIVERING) == 0 ? 0 : self.getWakeUpDelayNanos();
      long minNanos = lastNanos - lastNanos / membersPerCore;
      self.set(Layout.WAKE_UP_DELAY, Math.max(self.getPendingWakeUpNanos(), minNanos));
      self.set(Layout.WAKE_UP_TIME, 0);
    }
  }

  /** This member no longer counts in its node's votes, although its node thread may still run. */
  public void stopAcknowledging() {
    setOwnWord(Layout.IS_TERMINATING, 1);
  }

  /** Without heartbeats, this member appears paused although its node thread runs. */
  public void setHeartbeatEnabled(boolean enabled) {
    isHeartbeatEnabled = enabled;
  }

  /** See {@link MemberSlot#markRemoved}. */
  public boolean isRemoved() {
    return self.isRemoved();
  }

  public void wakeNodeThread() {
    region.wakeThread(slotIndex);
  }

  /**
   * Returns this member's view from {@link NodeState#floor} to the published end, or null if this
   * attachment is closed.
   */
  public synchronized @Nullable LogReader openReader() {
    if (closed) {
      return null;
    }
    LogReader reader = new LogReader(this, openPin(Pin.READER_INDEX, Pin.READER_INDEX + 1));
    reader.skipToEnd();
    return reader;
  }

  /** Returns an empty range. A member can have two {@link PinnedRecords} at a time. */
  public synchronized PinnedRecords openPinnedRecords() {
    return new PinnedRecords(this, pinRange(0, 0));
  }

  /** Pins a range of published records, or returns null if the log has given up its start. */
  public synchronized @Nullable PinnedRecords tryPinRecords(long start, long end) {
    if (closed && openPinCount == 0) {
      return null;
    }
    Pin pin = pinRange(start, end);
    // A writer publishes a start before it reads the pins, so one of the two sees the other.
    if (getState().start() <= start) {
      return new PinnedRecords(this, pin);
    }
    closePin(pin);
    return null;
  }

  /**
   * Deposes the holder of {@code expectedTerm}, and returns the writer of the next term. Returns
   * null if the term has changed. This member's previous writer must be closed. Nobody is woken.
   */
  public synchronized @Nullable LogWriter tryTakeOver(long expectedTerm) {
    if (closed) {
      return null;
    }
    Pin pin = openPin(Pin.WRITER_INDEX, Pin.READER_INDEX);
    for (Head head = readHead();
        !closed && head.state().term() == expectedTerm;
        head = readHead()) {
      NodeState next = head.state().withDelegate(expectedTerm + 1, self.getMemberId());
      pin.setRange(Math.max(next.start(), next.checkpoint()), next.end());
      Head published = publish(head, next, head.lastSegmentAddress());
      if (published != null) {
        return new LogWriter(this, pin, published);
      }
    }
    closePin(pin);
    return null;
  }

  /** Asks the delegate to keep the records from {@code position} on, unless it needs the space. */
  public void setBacklogPosition(long position) {
    setOwnWord(Layout.BACKLOG_POSITION, position);
  }

  /**
   * Asks the delegate for a record at or after {@code position} from which this member can resume
   * the stream. {@link #NO_POSITION} withdraws the request.
   */
  public void setResumePosition(long position) {
    setOwnWord(Layout.RESUME_POSITION, position);
  }

  /** The delegate tells whether the node or all of its members lag, or are about to again. */
  public void setLagging(boolean isLagging) {
    if (isLagging != isLagging()) {
      region.setWord(Layout.IS_LAGGING, isLagging ? 1 : 0);
    }
  }

  public boolean isLagging() {
    return region.getWord(Layout.IS_LAGGING) != 0;
  }

  /** Replaces this member's report, of at most {@link #MAX_REPORT_BYTES}. */
  public synchronized void publishReport(byte[] report) {
    if (!closed) {
      self.writeReport(report);
    }
  }

  /** Returns this member's slot, which is the only one to whose rings it may write. */
  public MemberSlot getOwnSlot() {
    return self;
  }

  /** Signals the delegate, unless it will look at the rings of runs anyway. */
  public void signalRuns() {
    if (region.getWord(Layout.RUN_SIGNAL) == 0
        && region.compareAndSetWord(Layout.RUN_SIGNAL, 0, 1)) {
      signalDelegate();
    }
  }

  /** Makes the next {@link #signalRuns} signal. The delegate then looks at the rings once more. */
  public void awaitRunSignal() {
    region.setWord(Layout.RUN_SIGNAL, 0);
  }

  /**
   * Wakes the delegate's node thread, unless an earlier signal has not been polled yet, or the
   * delegate is polling.
   */
  public void signalDelegate() {
    if (!isDelegateSignalled() && region.compareAndSetWord(Layout.DELEGATE_SIGNAL, 0, 1)) {
      int delegateIndex = Head.readPublisherSlot(region);
      if (region.getWord(Layout.getSlotWord(delegateIndex, Layout.IS_POLLING)) == 0) {
        region.wakeThread(delegateIndex);
      }
    }
  }

  /** While this is true, this member checks {@link #isDelegateSignalled} before it sleeps. */
  public void setPolling(boolean isPolling) {
    setOwnWord(Layout.IS_POLLING, isPolling ? 1 : 0);
  }

  /** Returns true from {@link #signalDelegate} until {@link LogWriter#pollSignal}. */
  public boolean isDelegateSignalled() {
    return region.getWord(Layout.DELEGATE_SIGNAL) != 0;
  }

  /** Stops the node thread, so that this member counts as dead. Open views stay valid. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      self.getRequestRing().close();
      self.getRunRing().close();
      region.stopThread();
      closeRegionIfUnused();
    }
  }

  Head readHead() {
    Head head = cachedHead;
    if (!head.isCurrent(region)) {
      head = Head.read(region);
      cachedHead = head;
    }
    return head;
  }

  synchronized @Nullable Head publish(Head expected, NodeState next, long lastSegmentAddress) {
    return closed ? null : expected.replace(region, slotIndex, next, lastSegmentAddress);
  }

  void wakeOtherMembers() {
    long hostNanos = region.getHostNanos();
    for (MemberSlot member : listMembers()) {
      if (member.getMemberId() != self.getMemberId()) {
        member.announceWakeUp(hostNanos);
      }
    }
    region.wakeOtherDeliveryThreads(getSlotCount());
  }

  synchronized void closePin(Pin pin) {
    pin.setStart(Pin.UNUSED);
    openPinCount--;
    closeRegionIfUnused();
  }

  synchronized void setOwnWord(int field, long value) {
    if (!closed) {
      self.set(field, value);
    }
  }

  private Pin pinRange(long start, long end) {
    Pin pin = openPin(Pin.READER_INDEX + 1, Pin.COUNT_PER_SLOT);
    pin.setRange(start, end);
    return pin;
  }

  private Pin openPin(int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      Pin pin = new Pin(region, slotIndex, index);
      if (!pin.isUsed()) {
        openPinCount++;
        return pin;
      }
    }
    throw new IllegalStateException(
        "the pins from %d to %d of this member are in use".formatted(fromIndex, toIndex - 1));
  }

  private void closeRegionIfUnused() {
    if (closed && openPinCount == 0) {
      region.close();
    }
  }

  private void initializeSlot() throws IOException {
    allocateRange(Layout.getSlotAddress(slotIndex), Layout.SLOT_DATA_BYTES);
    // A lone member writes no log. Of two members that allocate it at once, the first sets its
    // size.
    if (self.getMemberId() != nodeId && getLogCapacityBytes() == 0) {
      int chunkBytes = region.getChunkBytes();
      long chunkCount = Math.min(region.computeLogBytes() / chunkBytes, Layout.MAX_CHUNK_COUNT);
      allocateRange(Layout.getChunkAddress(0, chunkBytes), chunkCount * chunkBytes);
      if (region.compareAndSetWord(Layout.LOG_CHUNK_COUNT, 0, chunkCount)) {
        region.useHugePages(Layout.getChunkAddress(0, chunkBytes), chunkCount * chunkBytes);
      }
    }
    self.clear();
    updateWord(Layout.SLOT_COUNT, count -> Math.max(count, slotIndex + 1));
    region.startThread(this::runNodeThread);
    self.set(Layout.MEMBER_ID, self.getMemberId());
    updateWord(Layout.ATTACH_COUNT, count -> count + 1);
    signalDelegate();
  }

  private void allocateRange(long address, long byteCount) throws IOException {
    if (!region.allocate(address, byteCount)) {
      throw new IOException("cannot allocate " + byteCount + " bytes");
    }
  }

  private long runNodeThread() {
    if (isHeartbeatEnabled) {
      self.set(Layout.HEARTBEAT, region.getHostNanos());
    }
    return task.getAsLong();
  }

  private int getSlotCount() {
    return (int) region.getWord(Layout.SLOT_COUNT);
  }

  private void updateWord(int index, LongUnaryOperator function) {
    long value;
    do {
      value = region.getWord(index);
    } while (!region.compareAndSetWord(index, value, function.applyAsLong(value)));
  }
}
