package org.baton.core.memory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
  public static final int MAX_MESSAGE_BYTES = MessageRing.MAX_MESSAGE_BYTES;
  public static final int MAX_REPORT_BYTES = MemberSlot.MAX_REPORT_BYTES;

  private static final long INITIAL_HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private record MemberList(long attachCount, List<MemberSlot> slots) {}

  private final NodeRegion region;
  private final long nodeId;
  private final int slotIndex;
  private final MemberSlot self;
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

  /** Returns false if the node of {@code region} is closed, or has no living member. */
  public static boolean isAttachable(NodeRegion region) {
    return !Head.read(region).state().isClosed()
        && IntStream.range(0, (int) region.getWord(Layout.SLOT_COUNT))
            .anyMatch(region::isThreadAlive);
  }

  /** Returns a new view of the node's cache, whose first write goes to the cache's start. */
  public NodeCache openCache() {
    return new NodeCache(region);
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
   * Returns the space for the log, as the delegate last measured it: what the rings, the reserve,
   * other files and the pins of former members leave. It is {@link Long#MAX_VALUE} before the first
   * measurement.
   */
  public long getLogCapacityBytes() {
    long capacityBytes = region.getWord(Layout.LOG_CAPACITY);
    return capacityBytes == 0 ? Long.MAX_VALUE : capacityBytes;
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

  /** Returns null if the member never attached, or if it is gone and its slot was reused. */
  public @Nullable MemberSlot findMember(long memberId) {
    for (MemberSlot slot : listMembers()) {
      if (slot.getMemberId() == memberId) {
        return slot;
      }
    }
    return null;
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

  /** Without heartbeats, this member appears paused although its node thread runs. */
  public void setHeartbeatEnabled(boolean enabled) {
    isHeartbeatEnabled = enabled;
  }

  public void wakeNodeThread() {
    region.wakeThread(slotIndex);
  }

  /**
   * Returns a view from the record at {@code position} to the published end, or null if the log was
   * truncated beyond {@code position}. A member can have three open readers, including its {@link
   * PinnedRecords}.
   */
  public synchronized @Nullable LogReader openReader(long position) {
    if (closed) {
      return null;
    }
    if (position < 0 || position > getState().end()) {
      throw new IllegalArgumentException("position " + position + " is outside " + getState());
    }
    Pin pin = openPin(Pin.FIRST_READER_INDEX, Pin.COUNT_PER_SLOT);
    pin.setRange(position, position);
    LogReader reader = new LogReader(this, pin, position);
    if (reader.refresh()) {
      return reader;
    }
    reader.close();
    return null;
  }

  /**
   * Pins a range that an open reader, or other {@link PinnedRecords}, of this member covers now.
   */
  public synchronized PinnedRecords pinRecords(long start, long end) {
    Pin pin = openPin(Pin.FIRST_READER_INDEX + 1, Pin.COUNT_PER_SLOT);
    pin.setRange(start, end);
    return new PinnedRecords(this, pin);
  }

  /**
   * Deposes the holder of {@code expectedTerm}, and returns the writer of the next term. Returns
   * null if the term has changed or the node is closed. This member's previous writer must be
   * closed. Nobody is woken.
   */
  public synchronized @Nullable LogWriter tryTakeOver(long expectedTerm) {
    if (closed) {
      return null;
    }
    Pin pin = openPin(Pin.WRITER_INDEX, Pin.FIRST_READER_INDEX);
    for (Head head = readHead();
        !closed && head.state().term() == expectedTerm && !head.state().isClosed();
        head = readHead()) {
      NodeState next = head.state().withDelegate(expectedTerm + 1, self.getMemberId());
      pin.setRange(next.start(), next.end());
      Head published = publish(head, next, head.lastSegmentAddress());
      if (published != null) {
        return new LogWriter(this, pin, published);
      }
    }
    closePin(pin);
    return null;
  }

  /** Deposes the delegate for good. The log stays readable. */
  public synchronized void closeNode() {
    for (Head head = readHead(); !closed && !head.state().isClosed(); head = readHead()) {
      publish(head, head.state().toClosed(), head.lastSegmentAddress());
    }
    wakeOtherMembers();
  }

  /** Sets {@link MemberSlot#getAcknowledgedPosition}. */
  public synchronized void acknowledge(long position) {
    if (!closed) {
      self.set(Layout.ACKNOWLEDGED, position);
    }
  }

  /** Replaces this member's report, of at most {@link #MAX_REPORT_BYTES}. */
  public synchronized void publishReport(byte[] report) {
    if (!closed) {
      self.writeReport(report);
    }
  }

  /**
   * Queues a message of at most {@link #MAX_MESSAGE_BYTES} for the delegate, or returns false if
   * the ring is full. Messages arrive in order, and at most once. A message is lost only to the
   * holder of a term that ends after this call began.
   */
  public synchronized boolean offerMessage(int byteCount, Consumer<ByteBuffer> body) {
    return !closed && self.getRing().offer(byteCount, body);
  }

  /** Wakes the delegate's node thread, unless an earlier signal has not been polled yet. */
  public void signalDelegate() {
    if (!isDelegateSignalled() && region.compareAndSetWord(Layout.DELEGATE_SIGNAL, 0, 1)) {
      region.wakeThread(Head.readPublisherSlot(region));
    }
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
    region.wakeOtherThreads(getSlotCount());
  }

  synchronized void closePin(Pin pin) {
    pin.setStart(Pin.UNUSED);
    openPinCount--;
    closeRegionIfUnused();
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
        "a member can have only %d open %s"
            .formatted(toIndex - fromIndex, fromIndex == Pin.WRITER_INDEX ? "writer" : "readers"));
  }

  private void closeRegionIfUnused() {
    if (closed && openPinCount == 0) {
      region.close();
    }
  }

  private void initializeSlot() throws IOException {
    int chunkBytes = region.getChunkBytes();
    // The log is written only once a second member has attached.
    long reservedBytes =
        self.getMemberId() == nodeId
            ? chunkBytes
            : (long) ChunkAllocator.MIN_CHUNK_COUNT * chunkBytes;
    if (!region.allocate(Layout.getChunkAddress(0, chunkBytes), reservedBytes)
        || !region.allocate(Layout.getSlotAddress(slotIndex), Layout.SLOT_DATA_BYTES)) {
      throw new IOException(
          "cannot allocate " + (reservedBytes + Layout.SLOT_DATA_BYTES) + " bytes");
    }
    self.clear();
    updateWord(Layout.SLOT_COUNT, count -> Math.max(count, slotIndex + 1));
    region.startThread(this::runNodeThread);
    self.set(Layout.MEMBER_ID, self.getMemberId());
    updateWord(Layout.ATTACH_COUNT, count -> count + 1);
    signalDelegate();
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
