package org.baton.simulator.platform;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.baton.core.memory.InProcessNode;
import org.baton.core.memory.InProcessSpoolStorage;
import org.baton.core.memory.NodeRegion;
import org.baton.core.node.log.SavedReplica;
import org.baton.core.stack.HandlerGuard;
import org.jspecify.annotations.Nullable;

/** What the processes of one simulation share. Only one thread uses it. */
public final class World {
  private final EventQueue events = new EventQueue();
  private final SeededRandom random;
  private final Trace trace;
  private final SimulatedNetwork network;

  private final Map<Long, InProcessNode> nodesById = new HashMap<>();
  private boolean areLogsExtensible;
  private final Map<String, Long> clockErrorsByHost = new HashMap<>();
  private long startEpochMicros;
  private final ByteInterner interner = new ByteInterner();
  private volatile @Nullable HandlerGuard activeGuard;
  private @Nullable Function<SimulatedProcess, ProcessCosts> costFactory;
  private BiConsumer<Long, SavedReplica> replicaObserver = (_, _) -> {};
  private boolean hasRealChunks;
  private long maxRepairTailBytes = Long.MAX_VALUE;
  private LongSupplier logBytes = () -> NodeRegion.DEFAULT_LOG_BYTES;
  private final List<InProcessSpoolStorage> spools = new ArrayList<>();
  private long spoolBytes;
  private long maxTaskDelayNanos = MICROSECONDS.toNanos(200);

  /** {@code traceOutput} receives the lines of the trace, or is null. */
  public World(long seed, @Nullable Consumer<String> traceOutput) {
    random = new SeededRandom(seed);
    trace = new Trace(events, traceOutput);
    network = new SimulatedNetwork(events, random.split());
  }

  public EventQueue getEvents() {
    return events;
  }

  public long getNanos() {
    return events.getNanos();
  }

  /** Returns what a correct wall clock shows. */
  public long getEpochMicros() {
    return startEpochMicros + NANOSECONDS.toMicros(getNanos());
  }

  /** Sets the date of virtual time 0, so that a wall clock can be slow. */
  public void setStartEpochMicros(long micros) {
    startEpochMicros = micros;
  }

  /** Steps the wall clock of {@code host} to {@code errorMicros} ahead of the correct time. */
  public void setClockError(String host, long errorMicros) {
    clockErrorsByHost.put(host, errorMicros);
  }

  long getClockOffsetMicros(String host) {
    return startEpochMicros + clockErrorsByHost.getOrDefault(host, 0L);
  }

  public Trace getTrace() {
    return trace;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SeededRandom splitRandom() {
    return random.split();
  }

  /** Small chunks make short runs reuse memory. A world with costs carries real data rates. */
  InProcessNode createNode(long nodeId) {
    InProcessNode node =
        new InProcessNode(
            hasCosts() || hasRealChunks ? 1 << 20 : 16 << 10,
            hasCosts() ? interner::internBytes : null,
            events::getNanos);
    node.setLogCapacityBytes(logBytes.getAsLong());
    node.setSpoolStorage(createSpoolStorage());
    node.setSpareBytes(areLogsExtensible ? Long.MAX_VALUE : 0);
    nodesById.put(nodeId, node);
    return node;
  }

  /**
   * Gives the nodes that are created from now on the chunk size, and so the reserve, of a real one.
   */
  public void useRealChunks() {
    hasRealChunks = true;
  }

  InProcessSpoolStorage createSpoolStorage() {
    var storage = new InProcessSpoolStorage();
    storage.setCapacityBytes(spoolBytes);
    spools.add(storage);
    return storage;
  }

  /**
   * Sets the capacity of each node's spool. It starts as 0, as in a full temporary directory, so
   * that a slow application suffices to make a script read the archives.
   */
  public void setSpoolBytes(long byteCount) {
    spoolBytes = byteCount;
    spools.forEach(it -> it.setCapacityBytes(byteCount));
  }

  public List<InProcessSpoolStorage> listSpools() {
    return List.copyOf(spools);
  }

  /** Draws the size of the log of each node that is created from now on. */
  public void setLogBytes(LongSupplier sizes) {
    logBytes = sizes;
  }

  /**
   * Lets every present and future node extend its log. Until then, the hosts' directories count as
   * full, so that no extension hides a shortage that running members cause.
   */
  public void allowLogExtensions() {
    areLogsExtensible = true;
    nodesById.values().forEach(node -> node.setSpareBytes(Long.MAX_VALUE));
  }

  /** Returns the memory of a node, unless it is private. */
  public Optional<InProcessNode> findNode(long nodeId) {
    return Optional.ofNullable(nodesById.get(nodeId));
  }

  long getMaxTaskDelayNanos() {
    return maxTaskDelayNanos;
  }

  /** A node that lags by more than {@code byteCount} skips ahead. */
  public void setMaxRepairTailBytes(long byteCount) {
    maxRepairTailBytes = byteCount;
  }

  long getMaxRepairTailBytes() {
    return maxRepairTailBytes;
  }

  /** Limits how long a thread takes to wake. Background tasks take up to 20 times as long. */
  public void setMaxTaskDelayNanos(long delayNanos) {
    maxTaskDelayNanos = delayNanos;
  }

  /** Charges the work of every process that starts from now on. */
  public void setCosts(Function<SimulatedProcess, ProcessCosts> factory) {
    costFactory = factory;
  }

  public boolean hasCosts() {
    return costFactory != null;
  }

  /** A world with costs carries real data rates, at which members cannot each keep a copy. */
  @Nullable ByteInterner findInterner() {
    return hasCosts() ? interner : null;
  }

  ProcessCosts createCosts(SimulatedProcess process) {
    return costFactory == null ? ProcessCosts.NONE : costFactory.apply(process);
  }

  /** {@code observer} gets the id and the state of a shared node after each of its turns. */
  public void setReplicaObserver(BiConsumer<Long, SavedReplica> observer) {
    replicaObserver = observer;
  }

  void reportReplica(long nodeId, SavedReplica replica) {
    replicaObserver.accept(nodeId, replica);
  }

  void setActiveGuard(HandlerGuard guard) {
    activeGuard = guard;
  }

  /** Returns the handler of a swappable module that is running, or null. Thread-safe. */
  public HandlerGuard.@Nullable Execution getCurrentExecution() {
    HandlerGuard guard = activeGuard;
    return guard == null ? null : guard.getCurrentExecution();
  }
}
