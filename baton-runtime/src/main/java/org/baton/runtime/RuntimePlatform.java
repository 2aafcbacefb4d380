package org.baton.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.random.RandomGenerator;
import org.baton.api.Peer;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.SpoolStorage;
import org.baton.core.platform.Disk;
import org.baton.core.platform.IndexedDisk;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.platform.Network;
import org.baton.core.platform.Platform;
import org.baton.core.platform.Platform.ThreadRole;
import org.baton.core.text.PlainText;
import org.baton.core.text.PlainTextLogger;
import org.baton.runtime.disk.FileDisk;
import org.baton.runtime.disk.SpoolFiles;
import org.baton.runtime.memory.DeliveryThread;
import org.baton.runtime.memory.NodeDirectory;
import org.baton.runtime.memory.PrivateSpoolStorage;
import org.baton.transport.TcpNetwork;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** The real threads, clock, network and temporary files of one member. */
final class RuntimePlatform implements Platform {
  private static final Logger LOG = PlainTextLogger.getLogger(RuntimePlatform.class);
  private static final Duration DISK_CLOSE_TIMEOUT = Duration.ofSeconds(3);
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long IDLE_THREAD_TIMEOUT_SECONDS = 1;

  /** A wake-up and a reading of the log. See journal/decisions/slot-rate.md. */
  private static final long FOLLOWER_COST_NANOS = 70_000;

  /** bin/member-options sets the property. */
  static final int MEMBERS_PER_CORE = Math.max(Integer.getInteger("baton.membersPerCore", 1), 1);

  private final TcpNetwork network;
  private final @Nullable FileDisk disk;
  private final Optional<Disk> indexedDisk;
  private final NodeDirectory nodeDirectory;
  private final ModuleLoader moduleLoader;
  private final ProtocolLoop protocolLoop;
  private final RandomGenerator random;
  private final DeliveryThread deliveryThread;
  private final ResultExecutor resultExecutor;
  private final ThreadPoolExecutor backgroundExecutor;
  private final CodecExecutor codecExecutor;
  private final ThreadPriorities priorities = new ThreadPriorities();

  RuntimePlatform(
      Peer self,
      TcpNetwork network,
      @Nullable FileDisk disk,
      Optional<Path> sharedMemoryDirectory,
      long maxLogBytes,
      ModuleLoader moduleLoader) {
    this.disk = disk;
    this.indexedDisk = Optional.ofNullable(disk).map(IndexedDisk::new);
    this.network = network;
    this.moduleLoader = moduleLoader;
    deliveryThread =
        new DeliveryThread(
            priorities.createFactory(
                createThreadBuilder("delivery", self).daemon(false),
                ThreadPriorities.Role.DELIVERY));
    nodeDirectory =
        new NodeDirectory(
            sharedMemoryDirectory,
            maxLogBytes,
            self.id(),
            priorities.createFactory(
                createThreadBuilder("node", self).daemon(), ThreadPriorities.Role.NODE),
            deliveryThread);
    random = new SplittableRandom(self.id());
    resultExecutor =
        new ResultExecutor(createThreadBuilder("result", self).daemon(false).factory());
    // Unbounded, because a snapshot or a class initializer that blocks must not delay other work.
    // One thread stays, because starting one blocks the protocol thread until it is scheduled.
    backgroundExecutor =
        new ThreadPoolExecutor(
            1,
            Integer.MAX_VALUE,
            IDLE_THREAD_TIMEOUT_SECONDS,
            SECONDS,
            new SynchronousQueue<>(),
            createThreadBuilder("background", self).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    codecExecutor =
        new CodecExecutor(
            createThreadBuilder("codec", self).daemon().factory(),
            Runtime.getRuntime().availableProcessors());
    protocolLoop = new ProtocolLoop(network, codecExecutor);
  }

  @SuppressWarnings("ThreadPriorityCheck") // A thread would inherit the priority of its creator.
  static Thread.Builder.OfPlatform createThreadBuilder(String role, Peer self) {
    return Thread.ofPlatform()
        .priority(Thread.NORM_PRIORITY)
        .name("baton-" + role + "-" + PlainText.escape(self));
  }

  /**
   * Called after the last callback. Until then one thread runs them all, for thread-confined state.
   */
  void releaseDeliveryThread() {
    deliveryThread.release();
  }

  ThreadPriorities getThreadPriorities() {
    return priorities;
  }

  @Override
  public ThreadRole getCurrentThreadRole() {
    if (deliveryThread.isCurrentThread()) {
      return ThreadRole.DELIVERY;
    }
    return resultExecutor.isCurrentThread() ? ThreadRole.RESULT : ThreadRole.OTHER;
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public int getMembersPerCore() {
    return MEMBERS_PER_CORE;
  }

  @Override
  public boolean isWarmedUp() {
    return WarmUpGroup.hasRunSeveralNodes();
  }

  @Override
  public long getFollowerCostNanos() {
    return FOLLOWER_COST_NANOS;
  }

  @Override
  public void setDelegate(boolean isDelegate) {
    priorities.setFollower(!isDelegate);
  }

  @Override
  public void watchSignals(@Nullable NodeMemory memory) {
    protocolLoop.setSignalSource(memory);
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public ModuleLoader getModuleLoader() {
    return moduleLoader;
  }

  @Override
  public ProtocolLoop getProtocolExecutor() {
    return protocolLoop;
  }

  @Override
  public Executor getDeliveryExecutor() {
    return deliveryThread;
  }

  @Override
  public Executor getResultExecutor() {
    return resultExecutor;
  }

  @Override
  public void recordResultProgress() {
    resultExecutor.recordProgress();
  }

  @Override
  public Executor getCodecExecutor(int byteCount) {
    return codecExecutor.selectExecutor(byteCount);
  }

  @Override
  public Executor getBackgroundExecutor() {
    return backgroundExecutor;
  }

  @Override
  public Optional<Disk> getDisk() {
    return indexedDisk;
  }

  @Override
  public long getMaxHeapBytes() {
    return MAX_HEAP_BYTES;
  }

  @Override
  public NodeMemory createNodeMemory() {
    return nodeDirectory.createNode();
  }

  @Override
  public Optional<NodeMemory> attachNodeMemory(long nodeId) {
    return nodeDirectory.attachToNode(nodeId);
  }

  @Override
  public SpoolStorage createPrivateSpoolStorage() {
    return new PrivateSpoolStorage();
  }

  @Override
  public SeekableByteChannel createSpoolFile() throws IOException {
    return new SpoolFiles(Optional.ofNullable(disk).map(FileDisk::getDirectory)).createFile();
  }

  @Override
  public void shutDown() {
    protocolLoop.stop();
    backgroundExecutor.shutdown();
    codecExecutor.shutDown();
    resultExecutor.stopIdleThreads();
    nodeDirectory.close();
    network.close();
    if (disk == null) {
      backgroundExecutor.shutdownNow();
    } else {
      closeDisk(disk);
    }
  }

  /**
   * A disk that hangs keeps the directory locked, but does not keep the member from terminating.
   * The interrupts can hang too: each closes its thread's channel, and waits for the running write.
   */
  private void closeDisk(FileDisk disk) {
    Thread closer =
        Thread.ofPlatform()
            .name("baton-disk-close")
            .daemon()
            .start(
                () -> {
                  backgroundExecutor.shutdownNow();
                  unlock(disk);
                });
    try {
      if (!closer.join(DISK_CLOSE_TIMEOUT)) {
        LOG.warn("data directory {} stays locked until a write to it returns", disk);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  static void unlock(FileDisk disk) {
    try {
      disk.close();
    } catch (IOException e) {
      LOG.warn("cannot unlock data directory {}", disk, e);
    }
  }
}
