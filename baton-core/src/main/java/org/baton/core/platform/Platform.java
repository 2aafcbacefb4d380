package org.baton.core.platform;

import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.baton.core.memory.InProcessSpoolStorage;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.SpoolStorage;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/** The threads, time, network and storage of one member. */
public interface Platform {
  /** The executor, if any, that runs the application's code on a thread. */
  enum ThreadRole {
    DELIVERY,
    RESULT,
    OTHER
  }

  /** Returns a monotonic time with an arbitrary origin. */
  long nanoTime();

  /** Returns the wall clock, which is only for timestamps and the names of files. */
  long getEpochMicros();

  default long getEpochSeconds() {
    return getEpochMicros() / 1_000_000;
  }

  /** Returns the generator for the protocol thread. */
  RandomGenerator getRandom();

  default Release getRelease() {
    return Release.CURRENT;
  }

  /** Returns at least 1. Members that share a core may wait for it, and poll less often. */
  default int getMembersPerCore() {
    return 1;
  }

  /** Tells whether a delegate's code is compiled, so that a takeover is short. Thread-safe. */
  default boolean isWarmedUp() {
    return true;
  }

  /** Returns the CPU time that a slot costs each follower, without its messages' callbacks. */
  default long getFollowerCostNanos() {
    return 0;
  }

  /** Returns the time after which the loops of one turn of the protocol thread stop. */
  default long getTurnBudgetNanos() {
    return TimingConfig.DEFAULT.getTickIntervalNanos() / 2;
  }

  /** Returns the limit of the JVM's heap. */
  default long getMaxHeapBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns the size of the stable blocks that a delegate retains for the repairs of other nodes.
   */
  default long getRepairTailBytes() {
    // The limit of the heap is also the default limit of direct memory.
    return Math.min(64 << 20, getMaxHeapBytes() / 8);
  }

  /** Tells whether this member is its node's delegate, whose threads other members wait for. */
  default void setDelegate(boolean isDelegate) {}

  /**
   * Lets the protocol thread, which calls this, watch for its followers' signals while it is awake.
   * Null ends that. See {@link NodeMemory#setPolling}.
   */
  default void watchSignals(@Nullable NodeMemory memory) {}

  Network getNetwork();

  ModuleLoader getModuleLoader();

  /** Runs tasks in order on the protocol thread, between handlers. The stack runs after them. */
  Executor getProtocolExecutor();

  /** Runs the application's callbacks in order. */
  Executor getDeliveryExecutor();

  /** Completes the application's futures in order. */
  Executor getResultExecutor();

  /** A result task that completes several futures calls this before each, to show its progress. */
  default void recordResultProgress() {}

  /** A platform on which the application cannot block need not tell its threads apart. */
  default ThreadRole getCurrentThreadRole() {
    return ThreadRole.OTHER;
  }

  /**
   * Returns the executor for a task that compresses, decompresses or copies {@code byteCount}
   * bytes, and never blocks. It runs the task on a worker, in any order, or on the calling thread
   * if that costs less than the hand-off. It keeps running tasks after {@link #shutDown}.
   */
  default Executor getCodecExecutor(int byteCount) {
    return Runnable::run;
  }

  /** Runs blocking work, such as disk access and class loading, in any order. */
  Executor getBackgroundExecutor();

  /**
   * Runs the tasks that use the data directory, in any order. It stops with the background
   * executor.
   */
  default Executor getDiskExecutor() {
    return getBackgroundExecutor();
  }

  /**
   * Returns the locked data directory, unless the member is memory-only. {@link #shutDown} unlocks
   * it.
   */
  default Optional<Disk> getDisk() {
    return Optional.empty();
  }

  /** Returns the memory that this member shares with others on its host, if any. */
  default Optional<SharedMemory> getSharedMemory() {
    return Optional.empty();
  }

  /**
   * Creates the memory of a node that has this member's id and is in term 0. It is private if this
   * member cannot share memory. Blocks. {@link #shutDown} closes it, but not its views.
   */
  NodeMemory createNodeMemory();

  /**
   * Attaches to a node that a member with this member's {@link org.baton.api.Peer#sharedMemoryId}
   * created. Empty if it is missing, closed or full, or has no living member. Blocks. {@link
   * #shutDown} closes it, but not its views.
   */
  Optional<NodeMemory> attachNodeMemory(long nodeId);

  /** Returns storage for the spool of a private node. Does not block. */
  default SpoolStorage createPrivateSpoolStorage() {
    return new InProcessSpoolStorage();
  }

  /** Creates an empty temporary file that is deleted when it is closed. Blocks. */
  SeekableByteChannel createSpoolFile() throws IOException;

  /**
   * Stops the network, the protocol executor and the background executor, which drop later tasks.
   * Called once, on the protocol thread. The delivery and result executors keep running tasks, but
   * hold no thread while they are idle.
   */
  void shutDown();
}
