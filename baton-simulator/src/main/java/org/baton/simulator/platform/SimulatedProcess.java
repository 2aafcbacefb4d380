package org.baton.simulator.platform;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SeekableByteChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.baton.api.Peer;
import org.baton.core.assembly.StackMember;
import org.baton.core.memory.InProcessNode;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.SpoolStorage;
import org.baton.core.platform.Disk;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.IndexedDisk;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Priority;
import org.baton.core.platform.Platform;
import org.baton.core.platform.Release;
import org.baton.core.stack.AbandonedThreadError;
import org.baton.core.stack.HandlerTimeBudget;
import org.jspecify.annotations.Nullable;

/** The platform of one incarnation of a member. It can be paused, starved of CPU and crashed. */
public final class SimulatedProcess implements Platform, Network {
  /** How long a handler that never returns stalls its member before the thread is replaced. */
  private static final long WATCHDOG_TIMEOUT_NANOS =
      HandlerTimeBudget.MAX_HANDLER_NANOS + MILLISECONDS.toNanos(100);

  private static final long MAX_INBOX_BYTES = 16 << 20;

  /** What the real transport reads from one connection in one turn. */
  private static final long MAX_CONNECTION_BYTES_PER_TURN = 256 << 10;

  /** As in the runtime. */
  private static final int MIN_OFFLOADED_BYTES = 32 << 10;

  private static final long NEVER = Long.MAX_VALUE;
  private static final byte[] NO_BODY = {};

  private final World world;
  private final EventQueue events;
  private final SeededRandom random;
  private final RandomGenerator protocolRandom;
  private final int nodeIndex;
  private final Peer self;
  private final Release release;
  private final String name;
  private ModuleLoader loader;
  private final @Nullable NodeDisk disk;
  private final Optional<Disk> indexedDisk;
  private final long clockOriginNanos;
  private final TrackingAllocator allocator = new TrackingAllocator();
  private final List<MemoryFile> spoolFiles = new ArrayList<>();
  private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
  private final Map<SimulatedProcess, ArrayDeque<Frame>> bulkInboxes = new LinkedHashMap<>();
  private final SerialExecutor deliveryThread;
  private final SerialExecutor resultThread;
  private final SerialExecutor backgroundThread;

  private final SerialExecutor codecThread;
  private final SerialExecutor nodeThread;
  private final List<NodeMemory> nodeMemories = new ArrayList<>();
  private @Nullable StackMember member;
  private ProcessCosts costs = ProcessCosts.NONE;
  private long inboxBytes;

  /** With costs, what each control connection has delivered in this turn. */
  private final Map<SimulatedProcess, Long> turnBytesBySource = new HashMap<>();

  private boolean isInboxYielding;
  private long wakeupNanos = NEVER;
  private long alarmNanos = NEVER;
  private long alarmEventNanos = NEVER;
  private long busyUntilNanos;

  /** While this is in the future, it is the time that the running handler has reached. */
  private long handlerEndNanos;

  private long maxStallNanos;
  private long resultDelayNanos;
  private @Nullable Runnable interruption;
  private long remainingStepCount;
  private List<Peer> standbyPeers = List.of();
  private GroupTag groupTag = GroupTag.NONE;
  private Consumer<Frame> frameObserver = _ -> {};
  private int pauseCount;
  private boolean isTemporaryDirectoryFull;
  private long maxHeapBytes = 1L << 30;
  private int membersPerCore = 1;
  private long wakeUpCount;
  private boolean isTurnBudgetExhausted;
  private boolean isInTurn;
  private boolean crashed;
  private boolean silent;
  private boolean shutDown;

  /** {@code disk} is null for a memory-only member. */
  public SimulatedProcess(
      World world,
      int nodeIndex,
      Peer self,
      Release release,
      ModuleLoader loader,
      @Nullable NodeDisk disk) {
    this.release = release;
    this.disk = disk;
    this.indexedDisk = Optional.ofNullable(disk).map(NodeDisk::getFiles).map(IndexedDisk::new);
    this.world = world;
    this.events = world.getEvents();
    this.random = world.splitRandom();
    this.protocolRandom = random.split().getGenerator();
    this.nodeIndex = nodeIndex;
    this.self = self;
    this.name = self.toString();
    this.loader = loader;
    clockOriginNanos = random.getGenerator().nextLong() >> 2;
    deliveryThread = new SerialExecutor(events, this::drawTaskDelayNanos, this::runTask);
    resultThread = new SerialExecutor(events, this::drawTaskDelayNanos, this::runTask);
    nodeThread =
        new SerialExecutor(
            events,
            () -> addStarvation(random.nextLong(world.getMaxTaskDelayNanos() + maxStallNanos)),
            this::runTask);
    codecThread =
        new SerialExecutor(events, () -> addStarvation(drawTaskDelayNanos()), this::runTask);
    backgroundThread = new SerialExecutor(events, () -> 0, this::runTask);
  }

  /** Starts to listen, and to drive the member that was created on this platform. */
  public void start(StackMember startedMember) {
    member = startedMember;
    costs = world.createCosts(this);
    world.getNetwork().attach(this);
  }

  public int getNodeIndex() {
    return nodeIndex;
  }

  public Peer getSelf() {
    return self;
  }

  /** Stops all threads until a matching {@link #resume}. Frames queue up meanwhile. */
  public void pause() {
    pauseCount++;
    List.of(deliveryThread, resultThread, backgroundThread, nodeThread, codecThread)
        .forEach(SerialExecutor::suspend);
  }

  public void resume() {
    pauseCount--;
    List.of(deliveryThread, resultThread, backgroundThread, nodeThread, codecThread)
        .forEach(SerialExecutor::resume);
    wakeAfter(drawTaskDelayNanos());
  }

  public boolean isPaused() {
    return pauseCount > 0;
  }

  /**
   * Runs {@code action} in the middle of this process's work, after {@code stepCount} more steps. A
   * step is the sending of a frame, a write of an entry to the node's memory, or either side of a
   * compare-and-set. Null cancels the previous action.
   */
  public void interruptAfter(long stepCount, @Nullable Runnable action) {
    remainingStepCount = stepCount;
    interruption = action;
  }

  void countStep() {
    Runnable action = interruption;
    if (action != null && isListening() && remainingStepCount-- == 0) {
      interruption = null;
      action.run();
      world.getTrace().setActiveMember(crashed ? null : name);
    }
  }

  /** Tells whether this process holds the term of a node that another one could take over. */
  public boolean isDelegateWithFollowers() {
    return isListening()
        && !nodeMemories.isEmpty()
        && nodeMemories.getLast().getState().delegateId() == self.id()
        && nodeMemories.getLast().hasOtherMembers();
  }

  /** Deschedules the protocol thread and the node thread for up to {@code nanos} at a time. */
  public void setMaxStallNanos(long nanos) {
    maxStallNanos = nanos;
  }

  /** Makes the calling handler take {@code nanos}, unless the watchdog abandons it first. */
  public void occupyProtocolThread(long nanos) {
    if (nanos < WATCHDOG_TIMEOUT_NANOS) {
      advanceThreadTo(getThreadNanos() + nanos);
    } else {
      requireNonNull(requireNonNull(member).getGuard().getCurrentExecution()).tryAbandon();
    }
  }

  /** Charges the cost of one message to the delivery thread. */
  public void chargeDelivery() {
    deliveryThread.occupyUntil(costs.chargeDelivery(events.getNanos()));
  }

  /** Charges work on the node's memory, if the protocol thread does it. */
  void chargeMemory(long writtenBytes, long allocatedBytes) {
    if (isInTurn) {
      advanceThreadTo(costs.chargeMemory(writtenBytes, allocatedBytes, getThreadNanos()));
    }
  }

  /** Extends {@code delayNanos} until the host runs. */
  private long addStarvation(long delayNanos) {
    return costs.findRunnableNanos(events.getNanos() + delayNanos) - events.getNanos();
  }

  /** Returns the bytes that were ever appended to the files of its disk. */
  public long countWrittenBytes() {
    return disk == null ? 0 : disk.getFiles().getWrittenBytes();
  }

  private void advanceThreadTo(long timeNanos) {
    handlerEndNanos = timeNanos;
    busyUntilNanos = Math.max(busyUntilNanos, timeNanos);
  }

  private long getThreadNanos() {
    return Math.max(events.getNanos(), handlerEndNanos);
  }

  /**
   * Disconnects the process for good. It still runs its shutdown, invisibly to other members, so
   * that its buffers can be checked for leaks.
   *
   * @param isSilent the machine died, so nothing refuses connections to its address
   */
  public void crash(boolean isSilent) {
    crashed = true;
    silent = isSilent;
    resultThread.stop();
    nodeMemories.forEach(NodeMemory::close);
    costs.onProcessEnded();
    if (disk != null) {
      disk.interruptTasks();
      if (isSilent) {
        disk.losePower();
      }
    }
    world.getNetwork().resetConnections(this);
  }

  public boolean isCrashed() {
    return crashed;
  }

  public boolean isShutDown() {
    return shutDown;
  }

  /** Returns the bytes in buffers that the member has not released. */
  public long getRetainedBytes() {
    return allocator.getLiveBytes();
  }

  /** Describes the resources that the member has not released. */
  public List<String> describeLeaks() {
    List<String> leaks = new ArrayList<>();
    if (allocator.getLiveBufferCount() > 0) {
      leaks.add(allocator.getLiveBufferCount() + " buffers");
    }
    long fileCount = spoolFiles.stream().filter(MemoryFile::isOpen).count();
    if (fileCount > 0) {
      leaks.add(fileCount + " spool files");
    }
    return leaks;
  }

  boolean isSilent() {
    return silent;
  }

  public boolean isListening() {
    return !crashed && !shutDown;
  }

  public void receive(Frame frame) {
    if (inboxBytes < MAX_INBOX_BYTES || frame.priority() == Priority.CONTROL) {
      inboxBytes += frame.getByteCount();
      costs.onFrameArrived(frame);
      if (world.hasCosts() && frame.priority() == Priority.BULK) {
        bulkInboxes.computeIfAbsent(frame.source(), _ -> new ArrayDeque<>()).add(frame);
        runProtocolLoop();
      } else {
        handleNetworkEvent(() -> deliverControlFrame(frame));
      }
    }
  }

  public void reportBulkFramesLost(Peer peer) {
    handleNetworkEvent(() -> requireNonNull(member).getReceiver().onBulkFramesLost(peer));
  }

  public void reportHandshakeRefused(Peer peer, String reason) {
    handleNetworkEvent(() -> requireNonNull(member).getReceiver().onHandshakeRefused(peer, reason));
  }

  public void reportPeerDown(Peer peer) {
    if (isListening()) {
      handleNetworkEvent(() -> requireNonNull(member).getReceiver().onPeerDown(peer));
    }
  }

  private void deliverControlFrame(Frame frame) {
    deliverFrame(frame);
    isInboxYielding =
        world.hasCosts()
            && turnBytesBySource.merge(frame.source(), (long) frame.getByteCount(), Long::sum)
                >= MAX_CONNECTION_BYTES_PER_TURN;
  }

  private void deliverFrame(Frame frame) {
    int byteCount = frame.getByteCount();
    inboxBytes -= byteCount;
    costs.onFrameRead(frame);
    advanceThreadTo(costs.chargeFrame(frame, getThreadNanos()));
    world.getTrace().updateHash(self.id() + 31L * Arrays.hashCode(frame.header()) + byteCount);
    ByteBuf buffer =
        world.findInterner() != null && frame.body().length > 0
            ? new CompositeByteBuf(
                allocator,
                false,
                2,
                allocator.wrapShared(frame.header()),
                allocator.wrapShared(frame.body()))
            : allocator
                .heapBuffer(byteCount, byteCount)
                .writeBytes(frame.header())
                .writeBytes(frame.body());
    requireNonNull(member)
        .getReceiver()
        .onFrame(frame.source().getSelf(), getTagOf(frame.source()), buffer);
    buffer.release();
  }

  /** A release before level 3 neither sends nor reads tags. */
  private GroupTag getTagOf(SimulatedProcess source) {
    return Math.min(release.maxLevel(), source.release.maxLevel()) < 3
        ? GroupTag.NONE
        : source.groupTag;
  }

  private void handleNetworkEvent(Runnable event) {
    inbox.add(event);
    runProtocolLoop();
  }

  private void wakeAfter(long delayNanos) {
    long timeNanos = Math.max(events.getNanos() + delayNanos, busyUntilNanos);
    if (timeNanos < wakeupNanos) {
      wakeupNanos = timeNanos;
      events.scheduleAt(
          timeNanos,
          () -> {
            if (wakeupNanos == timeNanos) {
              wakeupNanos = NEVER;
              runProtocolLoop();
            }
          });
    }
  }

  /** Runs one iteration. What arrives while the thread is busy forms the next batch. */
  private void runProtocolLoop() {
    if (shutDown || isPaused()) {
      return;
    }
    if (events.getNanos() < busyUntilNanos) {
      wakeAfter(0);
      return;
    }
    StackMember running = requireNonNull(member);
    world.setActiveGuard(running.getGuard());
    world.getTrace().setActiveMember(crashed ? null : name);
    wakeUpCount++;
    advanceThreadTo(costs.chargeWakeUp(getThreadNanos()));
    isInTurn = true;
    try {
      turnBytesBySource.clear();
      isInboxYielding = false;
      for (int count = inbox.size(); count > 0 && !shutDown && !isInboxYielding; count--) {
        inbox.remove().run();
      }
      readBulkFrames();
      busyUntilNanos = getThreadNanos() + 1000 + random.nextLong(20_000 + maxStallNanos);
      if (!shutDown) {

        long delayNanos = running.runOnce();
        reportReplica(running);
        setAlarm(bulkInboxes.isEmpty() && !isInboxYielding ? delayNanos : 0);
      }
    } catch (AbandonedThreadError _) {
      Thread.interrupted();
      busyUntilNanos = getThreadNanos() + WATCHDOG_TIMEOUT_NANOS;
      wakeAfter(0);
    } finally {
      isInTurn = false;
    }
  }

  /** A process that was paused in its turn may have lost its term since the commit. */
  private void reportReplica(StackMember running) {
    if (isListening() && !nodeMemories.isEmpty()) {
      NodeMemory memory = nodeMemories.getLast();
      if (memory.getState().delegateId() == self.id()) {
        running.findSavedReplica().ifPresent(it -> world.reportReplica(memory.getNodeId(), it));
      }
    }
  }

  /** With costs, bulk frames follow the control frames, as in the real transport. */
  private void readBulkFrames() {
    for (ArrayDeque<Frame> frames : List.copyOf(bulkInboxes.values())) {
      for (long byteCount = 0;
          byteCount < MAX_CONNECTION_BYTES_PER_TURN && !frames.isEmpty() && !shutDown; ) {
        byteCount += frames.element().getByteCount();
        deliverFrame(frames.remove());
      }
    }
    bulkInboxes.values().removeIf(ArrayDeque::isEmpty);
  }

  private void setAlarm(long delayNanos) {
    alarmNanos = getThreadNanos() + Math.min(delayNanos, NEVER / 2);
    if (alarmNanos < alarmEventNanos) {
      scheduleAlarmEvent();
    }
  }

  /** An event for an alarm that was postponed reschedules itself, and does not wake the member. */
  private void scheduleAlarmEvent() {
    long timeNanos = alarmNanos;
    alarmEventNanos = timeNanos;
    events.scheduleAt(
        timeNanos,
        () -> {
          if (alarmEventNanos == timeNanos) {
            alarmEventNanos = NEVER;
            if (alarmNanos <= timeNanos) {
              runProtocolLoop();
            } else {
              scheduleAlarmEvent();
            }
          }
        });
  }

  private void runTask(Runnable task) {
    world.getTrace().setActiveMember(crashed ? null : name);
    task.run();
  }

  private long drawTaskDelayNanos() {
    return random.nextLong(world.getMaxTaskDelayNanos());
  }

  /** The wall clocks of the members differ by up to 100 microseconds. */
  @Override
  public long getEpochMicros() {
    return NANOSECONDS.toMicros(nanoTime() - clockOriginNanos)
        + Math.floorMod(clockOriginNanos, 100)
        + world.getClockOffsetMicros(getSelf().host());
  }

  @Override
  public Release getRelease() {
    return release;
  }

  @Override
  public long nanoTime() {
    return clockOriginNanos + getThreadNanos();
  }

  /** Ends each loop of this process's turns after one item, as on a starved host. */
  public void exhaustTurnBudget() {
    isTurnBudgetExhausted = true;
  }

  /** Work without costs exhausts no budget, so one in four such processes has none. */
  @Override
  public long getTurnBudgetNanos() {
    return isTurnBudgetExhausted || (!world.hasCosts() && clockOriginNanos % 4 == 0)
        ? 0
        : Platform.super.getTurnBudgetNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return protocolRandom;
  }

  @Override
  public Network getNetwork() {
    return this;
  }

  @Override
  public ModuleLoader getModuleLoader() {
    return loader;
  }

  @Override
  public Executor getProtocolExecutor() {
    return task -> {
      Runnable submission = () -> costs.runAfterWrites(() -> addProtocolTask(task));
      long delayNanos = resultDelayNanos;
      resultDelayNanos = 0;
      if (delayNanos == 0) {
        submission.run();
      } else {
        events.schedule(delayNanos, submission);
      }
    };
  }

  /** Called in a background task, whose result then reaches the protocol thread later. */
  public void delayTaskResult(long delayNanos) {
    resultDelayNanos = delayNanos;
  }

  private void addProtocolTask(Runnable task) {
    if (!shutDown) {
      inbox.add(task);
      wakeAfter(drawTaskDelayNanos());
    }
  }

  @Override
  public SerialExecutor getDeliveryExecutor() {
    return deliveryThread;
  }

  @Override
  public Executor getResultExecutor() {
    return resultThread;
  }

  /** Without costs, every other process hands off even the smallest task. */
  @Override
  public Executor getCodecExecutor(int byteCount) {
    if (byteCount < MIN_OFFLOADED_BYTES && (world.hasCosts() || (clockOriginNanos & 4) == 0)) {
      return Runnable::run;
    }
    return task -> {
      long endNanos = costs.chargeCodecTask(byteCount, getThreadNanos());
      events.scheduleAt(endNanos, () -> codecThread.execute(task));
    };
  }

  @Override
  public Executor getBackgroundExecutor() {
    return task -> events.schedule(20 * drawTaskDelayNanos(), () -> backgroundThread.execute(task));
  }

  @Override
  public Executor getDiskExecutor() {
    return task -> {
      if (isListening()) {
        requireNonNull(disk).execute(() -> runTask(task));
      }
    };
  }

  @Override
  public Optional<Disk> getDisk() {
    return indexedDisk;
  }

  @Override
  public long getRepairTailBytes() {
    return Math.min(world.getMaxRepairTailBytes(), Platform.super.getRepairTailBytes());
  }

  @Override
  public long getMaxHeapBytes() {
    return maxHeapBytes;
  }

  @Override
  public int getMembersPerCore() {
    return membersPerCore;
  }

  public void setMembersPerCore(int count) {
    membersPerCore = count;
  }

  /** Returns the number of iterations of the protocol thread's loop. */
  public long getWakeUpCount() {
    return wakeUpCount;
  }

  public void setModuleLoader(ModuleLoader newLoader) {
    loader = newLoader;
  }

  public void setTemporaryDirectoryFull(boolean isFull) {
    isTemporaryDirectoryFull = isFull;
  }

  public void setMaxHeapBytes(long byteCount) {
    maxHeapBytes = byteCount;
  }

  @Override
  public NodeMemory createNodeMemory() {
    return self.sharedMemoryId() == 0 || crashed
        ? InProcessNode.attachPrivately(self.id(), createPrivateSpoolStorage())
        : attachTo(world.createNode(self.id()), self.id());
  }

  @Override
  public Optional<NodeMemory> attachNodeMemory(long nodeId) {
    try {
      return world
          .findNode(nodeId)
          .filter(node -> !crashed && node.isAttachable())
          .map(node -> attachTo(node, nodeId));
    } catch (UncheckedIOException _) {
      // The file system is full.
      return Optional.empty();
    }
  }

  private NodeMemory attachTo(InProcessNode node, long nodeId) {
    nodeMemories.add(
        node.attach(nodeId, self.id(), new SimulatedNodeThread(events, nodeThread, this)));
    return nodeMemories.getLast();
  }

  @Override
  public SpoolStorage createPrivateSpoolStorage() {
    return world.createSpoolStorage();
  }

  @Override
  public SeekableByteChannel createSpoolFile() throws IOException {
    if (isTemporaryDirectoryFull) {
      throw new IOException("No space left on device");
    }
    spoolFiles.add(new MemoryFile());
    return spoolFiles.getLast();
  }

  @Override
  public void shutDown() {
    if (shutDown) {
      throw new IllegalStateException(name + " shut its platform down twice");
    }
    shutDown = true;
    inbox.clear();
    bulkInboxes.clear();
    costs.onProcessEnded();
    backgroundThread.stop();
    nodeMemories.forEach(NodeMemory::close);
    if (!crashed) {
      world.getNetwork().resetConnections(this);
      if (disk != null) {
        disk.interruptTasks();
      }
    }
  }

  @Override
  public void send(Peer destination, Priority priority, byte[] header, @Nullable ByteBuf body) {
    countStep();
    byte[] bodyBytes = body == null ? NO_BODY : copyBody(body);
    Frame frame = new Frame(this, destination, priority, header, bodyBytes);
    if (frame.getByteCount() > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "the frame has " + frame.getByteCount() + " bytes; the limit is " + MAX_FRAME_BYTES);
    }
    advanceThreadTo(costs.chargeFrame(frame, getThreadNanos()));
    if (events.getNanos() < handlerEndNanos) {
      events.scheduleAt(handlerEndNanos, () -> transmit(frame));
    } else {
      transmit(frame);
    }
  }

  private byte[] copyBody(ByteBuf body) {
    ByteInterner interner = world.findInterner();
    return interner == null ? ByteBufUtil.getBytes(body) : interner.internBytes(body.nioBuffer());
  }

  private void transmit(Frame frame) {
    if (isListening()) {
      frameObserver.accept(frame);
      costs.transmitFrame(frame, world.getNetwork()::send);
    }
  }

  /** Frames in transit still arrive, which the network contract allows. */
  @Override
  public void disconnect(Peer peer) {
    costs.closeConnections(peer);
  }

  /** Without costs, a frame is in its socket at once. */
  @Override
  public void discardBulkFrames(Peer peer, long maxAgeNanos) {
    costs.discardBulkFrames(peer, maxAgeNanos);
  }

  /** {@code observer} gets each frame that this process sends. */
  public void setFrameObserver(Consumer<Frame> observer) {
    frameObserver = observer;
  }

  public GroupTag getGroupTag() {
    return groupTag;
  }

  @Override
  public void setGroupTag(GroupTag tag) {
    groupTag = tag;
  }

  @Override
  public void setStandbyPeers(List<Peer> peers) {
    standbyPeers = peers;
    peers.forEach(costs::openConnections);
  }

  public List<Peer> getStandbyPeers() {
    return standbyPeers;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return allocator;
  }
}
