package org.baton.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.baton.api.MemberConfig;
import org.baton.api.MemberStatus;
import org.baton.api.MessageId;
import org.baton.api.NamedSender;
import org.baton.api.Peer;
import org.baton.api.Refusal;
import org.baton.api.Resolution;
import org.baton.api.Restart;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.api.ZoneStatus;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.assembly.SettingRequest;
import org.baton.core.assembly.StackMember;
import org.baton.core.block.Compressors;
import org.baton.core.latency.LatencyHistogram;
import org.baton.core.latency.Stage;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.member.diagnostics.MessageTap;
import org.baton.core.member.send.PipelinedSender;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.platform.Platform;
import org.baton.core.state.GroupState;
import org.baton.core.text.PlainTextLogger;
import org.baton.runtime.admin.AdminServer;
import org.baton.runtime.disk.FileDisk;
import org.baton.runtime.memory.NodeDirectory;
import org.baton.transport.TcpNetwork;
import org.baton.transport.security.ReloadingCredentials;
import org.slf4j.Logger;

/** A {@link StackMember} with its threads and its network. */
final class RuntimeMember implements ManagedMember {
  private static final Logger LOG = PlainTextLogger.getLogger(RuntimeMember.class);
  private static final SecureRandom ID_GENERATOR = new SecureRandom();

  /** Leaves the watchdog time to replace a protocol thread that is stuck. */
  private static final Duration NETWORK_CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration CALLBACK_TIMEOUT = Duration.ofSeconds(1);

  private final StackMember member;
  private final TcpNetwork network;
  private final RuntimePlatform platform;
  private final SubscriberService subscribers;
  private final Watchdog watchdog;
  private final Thread watchdogThread;

  private RuntimeMember(
      StackMember member, TcpNetwork network, ProtocolLoop loop, RuntimePlatform platform) {
    this.member = member;
    this.network = network;
    this.platform = platform;
    Peer self = member.getSelf();
    subscribers = new SubscriberService(self, member.getHistoryFeed());
    watchdog =
        new Watchdog(
            member.getGuard(),
            RuntimePlatform.createThreadBuilder("protocol", self),
            () -> {
              platform
                  .getThreadPriorities()
                  .addThread(Thread.currentThread(), ThreadPriorities.Role.PROTOCOL);
              loop.run(member);
            },
            failure -> {
              member.fail(failure);
              member.runOnce();
            });
    // This thread keeps the JVM alive while the member runs.
    watchdogThread =
        RuntimePlatform.createThreadBuilder("watchdog", self).daemon(false).unstarted(watchdog);
  }

  /** Binds the address, and runs the member that {@code createMember} returns. */
  static RuntimeMember start(
      MemberConfig config,
      long maxLogBytes,
      BiFunction<MemberConfig, Optional<ReloadingCredentials>, ModuleLoader> createLoader,
      BiFunction<Peer, Platform, StackMember> createMember) {
    BatonRuntime.checkAdvertisedAddress(config);
    Compressors.loadLibraries();
    TcpNetwork network = TcpNetwork.bind(config);
    FileDisk disk = null;
    try {
      disk =
          config
              .dataDirectory()
              .map(it -> openDisk(it, config.allowsVolatileDataDirectory()))
              .orElse(null);
      long sharedMemoryId =
          config
              .sharedMemoryDirectory()
              .map(path -> NodeDirectory.computeSharedMemoryId(path, config.group(), config.host()))
              .orElse(0L);
      Peer self = createIdentity(config, network.getPort(), sharedMemoryId);
      JarReleaseDetector jars =
          new JarReleaseDetector(createLoader.apply(config, network.getCredentials()));
      RuntimePlatform platform =
          new RuntimePlatform(
              self,
              network,
              disk,
              config.sharedMemoryDirectory().filter(_ -> sharedMemoryId != 0),
              maxLogBytes,
              jars);
      ProtocolLoop loop = platform.getProtocolExecutor();
      StackMember stackMember = createMember.apply(self, platform);
      RuntimeMember member = new RuntimeMember(stackMember, network, loop, platform);
      var _ = stackMember.whenTerminated().thenRun(platform::releaseDeliveryThread);
      network.setAdminHandler(new AdminServer(member));
      network.setSubscriberHandler(member.subscribers);
      network.start(self, stackMember.getReceiver());
      member.watchdog.replaceThreadWhen(jars::pollRelease, loop);
      member.watchdogThread.start();
      return member;
    } catch (RuntimeException | Error e) {
      network.close();
      if (disk != null) {
        RuntimePlatform.unlock(disk);
      }
      throw e;
    }
  }

  private static FileDisk openDisk(Path directory, boolean mayBeVolatile) {
    try {
      return FileDisk.open(directory, mayBeVolatile);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the data directory " + directory + ": " + e, e);
    }
  }

  private static Peer createIdentity(MemberConfig config, int boundPort, long sharedMemoryId) {
    String address = config.advertisedAddress().replaceFirst(":0+$", ":" + boundPort);
    String name = config.name().equals(config.advertisedAddress()) ? address : config.name();
    return new Peer(
        ID_GENERATOR.nextLong(1, Long.MAX_VALUE), name, config.host(), address, sharedMemoryId);
  }

  ThreadPriorities getThreadPriorities() {
    return platform.getThreadPriorities();
  }

  @Override
  public Peer getSelf() {
    return member.getSelf();
  }

  @Override
  public long getGroupId() {
    return member.getGroupId();
  }

  @Override
  public CompletableFuture<View> whenJoined() {
    return member.whenJoined();
  }

  @Override
  public CompletableFuture<Termination> whenTerminated() {
    return member.whenTerminated();
  }

  @Override
  public CompletableFuture<SendResult> multicast(ByteBuffer payload) {
    return member.multicast(payload);
  }

  @Override
  public long offer(ByteBuffer payload) {
    return member.offer(payload);
  }

  @Override
  public void watchSnapshotWork(BooleanSupplier isRunning) {
    member.watchSnapshotWork(isRunning);
  }

  @Override
  public void watchConsumption(LongSupplier consumedIndex) {
    member.watchConsumption(consumedIndex);
  }

  @Override
  public PipelinedSender createPipelinedSender(Runnable onAccepted) {
    return member.createPipelinedSender(onAccepted);
  }

  @Override
  public long getAcceptedSequence() {
    return member.getAcceptedSequence();
  }

  @Override
  public boolean awaitCapacity(int payloadBytes, Duration timeout) throws InterruptedException {
    return member.awaitCapacity(payloadBytes, timeout);
  }

  @Override
  public CompletableFuture<NamedSender> openSender(String name) {
    return member.openSender(name);
  }

  @Override
  public Map<String, Long> getSenderNames() {
    return member.getSenderNames();
  }

  @Override
  public CompletableFuture<Long> readBarrier() {
    return member.readBarrier();
  }

  @Override
  public Resolution resolve(MessageId id) {
    return member.resolve(id);
  }

  @Override
  public CompletableFuture<SwapRecord> swap(SwapRequest request) {
    return member.swap(request);
  }

  @Override
  public MemberStatus getStatus() {
    MemberStatus status = member.getStatus();
    Map<String, Long> counters = new TreeMap<>(status.counters());
    counters.putAll(network.getCounters());
    counters.putAll(subscribers.getCounters());
    counters.put("threads_abandoned", watchdog.getAbandonedThreadCount());
    return new MemberStatus(
        status.view(),
        status.roles(),
        status.modules(),
        status.hasMajority(),
        status.orderedIndex(),
        status.swaps(),
        status.departures(),
        status.archive(),
        Collections.unmodifiableMap(counters));
  }

  @Override
  public CompletableFuture<Long> shutDownGroup() {
    return member.shutDownGroup();
  }

  @Override
  public CompletableFuture<Restart> forceRestart() {
    return member.forceRestart();
  }

  @Override
  public boolean takeFoundingAuthorization() {
    return member.takeFoundingAuthorization();
  }

  @Override
  public boolean hasPendingCallbacks() {
    return member.hasPendingCallbacks();
  }

  @Override
  public boolean permitsOperatorSends() {
    return member.permitsOperatorSends();
  }

  @Override
  public String getGroup() {
    return member.getGroup();
  }

  @Override
  public CompletableFuture<Diagnostics> collectDiagnostics(Diagnostics.Coverage coverage) {
    return member.collectDiagnostics(coverage);
  }

  @Override
  public LatencyHistogram getSendLatencies() {
    return member.getSendLatencies();
  }

  @Override
  public Map<Stage, LatencyHistogram> getStageLatencies() {
    return member.getStageLatencies();
  }

  @Override
  public long getRefusalCount(Refusal reason) {
    return member.getRefusalCount(reason);
  }

  @Override
  public ZoneStatus getZoneStatus() {
    return member.getZoneStatus();
  }

  @Override
  public Optional<GroupState> findDurableState() {
    return member.findDurableState();
  }

  @Override
  public CompletableFuture<SettingRequest.Result> advanceSetting(SettingRequest request) {
    return member.advanceSetting(request);
  }

  @Override
  public CompletableFuture<Optional<String>> requestLevel(int level, String requester) {
    return member.requestLevel(level, requester);
  }

  @Override
  public Map<String, Long> getSubscriberLags() {
    return subscribers.getLags();
  }

  @Override
  public MessageTap openTap() {
    return member.openTap();
  }

  @Override
  public CompletableFuture<Optional<String>> requestEviction(long memberId, String reason) {
    return member.requestEviction(memberId, reason);
  }

  @Override
  public CompletableFuture<Void> leave() {
    return member.leave();
  }

  /** Waits until the address is free, and briefly for {@link Application#onTerminated}. */
  @Override
  public void close() {
    member.close();
    if (!waitUninterruptibly(watchdogThread::join, NETWORK_CLOSE_TIMEOUT)) {
      LOG.warn("{} is still closing after {}", getSelf(), NETWORK_CLOSE_TIMEOUT);
    } else if (platform.getCurrentThreadRole() != Platform.ThreadRole.DELIVERY
        && !awaitCallbacks()) {
      LOG.warn("{} is closed, but one of its callbacks is still running", getSelf());
    }
  }

  private boolean awaitCallbacks() {
    CountDownLatch idle = new CountDownLatch(1);
    platform.getDeliveryExecutor().execute(idle::countDown);
    return waitUninterruptibly(
        timeout -> idle.await(timeout.toNanos(), NANOSECONDS), CALLBACK_TIMEOUT);
  }

  interface TimedWait {
    /** Returns false after {@code timeout}. */
    boolean waitFor(Duration timeout) throws InterruptedException;
  }

  /** Waits through interrupts, and then restores the thread's interrupt status. */
  static boolean waitUninterruptibly(TimedWait wait, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean wasInterrupted = false;
    try {
      while (true) {
        try {
          return wait.waitFor(Duration.ofNanos(deadlineNanos - System.nanoTime()));
        } catch (InterruptedException _) {
          wasInterrupted = true;
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
