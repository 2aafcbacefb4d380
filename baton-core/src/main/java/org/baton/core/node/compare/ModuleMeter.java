package org.baton.core.node.compare;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.block.RunBatch;
import org.baton.core.node.block.BlockObserver;
import org.baton.core.node.compare.ComparisonMessage.Arrival;
import org.baton.core.node.compare.ComparisonMessage.RunLosses;
import org.baton.core.node.compare.ComparisonMessage.Usage;
import org.baton.core.platform.Platform;
import org.baton.core.stack.ServiceStack;
import org.baton.core.system.LocalMember;
import org.baton.core.system.ModuleFrames;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Measures this node's live modules, or those of its trial. It looks at blocks only while the
 * leader keeps asking.
 */
public final class ModuleMeter implements BlockObserver, FailureDetector.Events {
  /** During a shadow, the candidate gets a copy of one in this many live batches. */
  public static final int MIRROR_RATIO = 20;

  private static final int MAX_ARRIVALS = 8;
  private static final int RECENT_RUN_COUNT = 4093;
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private record StoredRun(long writerId, long senderId, long sentEpochMicros, long arrivalNanos) {}

  private final long nodeId;
  private final Platform platform;
  private final Clock clock;
  private final Transport transport;
  private final ServiceStack stack;
  private final ModuleFrames frames;
  private final Map<ModuleKind, Long> lastTakeNanos = new EnumMap<>(ModuleKind.class);
  private final ArrayDeque<StoredRun> storedRuns = new ArrayDeque<>();
  private final RunLossCounter runLosses = new RunLossCounter();
  private List<Long> multicastModuleIds = List.of();
  private long[] recentRunHashes = {};
  private final Map<Peer, Long> suspicionNanos = new HashMap<>();
  private Function<ModuleKind, List<Long>> moduleIds = _ -> List.of();
  private @Nullable Consumer<RunBatch> mirror;
  private long batchCount;
  private boolean isRecording;
  private long recordingEndNanos;
  private boolean isSoleNode;
  private long uploadBytes;
  private long falseSuspicionCount;

  ModuleMeter(ModuleContext context, LocalMember local, ServiceStack stack, ModuleFrames frames) {
    this.nodeId = local.self().id();
    this.platform = local.platform();
    this.clock = context.require(Clock.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.stack = stack;
    this.frames = frames;
    this.batchCount = Math.floorMod(nodeId, MIRROR_RATIO);
  }

  /** {@code newModuleIds} lists the instances of a kind: the main module and its components. */
  public void setModuleIds(Function<ModuleKind, List<Long>> newModuleIds) {
    moduleIds = newModuleIds;
  }

  /** {@code newMirror} gets the copies of the live batches. */
  public void setMirror(@Nullable Consumer<RunBatch> newMirror) {
    mirror = newMirror;
  }

  void setSoleNode(boolean value) {
    isSoleNode = value;
  }

  /** A new detector starts without suspicions, which does not refute those of its predecessor. */
  void forgetSuspicions() {
    suspicionNanos.clear();
  }

  @Override
  public void onOffered(RunBatch batch) {
    if (isRecording) {
      runLosses.recordOffer(batch.getTimestampMicros(), platform.nanoTime());
    }
  }

  @Override
  public void onPassedOn(RunBatch batch) {
    if (isRecording) {
      runLosses.recordAppend(batch.getTimestampMicros());
    }
  }

  @Override
  public void onAppended(RunBatch batch) {
    if (mirror != null && ++batchCount % MIRROR_RATIO == 0) {
      mirror.accept(batch.copyAsSample(platform.getEpochMicros(), MIRROR_RATIO));
    }
  }

  @Override
  public void onSent(Block block, int copyCount) {
    if (!isRecording) {
      return;
    }
    BlockHeader header = block.copyHeader();
    for (int runIndex = 0; runIndex < block.getRunCount(); runIndex++) {
      // A probe has sequence 0.
      if (block.getFirstSequence(runIndex) != 0) {
        uploadBytes += (long) copyCount * header.getByteCount(runIndex);
      }
    }
  }

  @Override
  public void onStored(Block block, long arrivalNanos) {
    isRecording = isRecording && arrivalNanos - recordingEndNanos < 0;
    if (!isRecording || (block.getId().writerId() == nodeId && !isSoleNode)) {
      return;
    }
    BlockHeader header = block.copyHeader();
    StoredRun sample = null;
    for (int runIndex = 0; runIndex < header.getRunCount(); runIndex++) {
      long senderId = header.getSenderId(runIndex);
      long sentEpochMicros = header.getTimestampMicros(runIndex);
      // The probes of an order module's trial have no timestamp, and bypass the multicast module.
      if (sentEpochMicros != 0
          && recordFirstArrival(senderId ^ sentEpochMicros)
          && sample == null) {
        sample = new StoredRun(block.getId().writerId(), senderId, sentEpochMicros, arrivalNanos);
      }
    }
    if (sample != null) {
      if (storedRuns.size() == MAX_ARRIVALS) {
        storedRuns.remove();
      }
      storedRuns.add(sample);
    }
  }

  /** Returns false for a run that has lately arrived, because its repetition is no delay. */
  private boolean recordFirstArrival(long runHash) {
    int index = Math.floorMod(runHash, recentRunHashes.length);
    boolean isFirst = recentRunHashes[index] != runHash;
    recentRunHashes[index] = runHash;
    return isFirst;
  }

  @Override
  public void onSuspect(Peer member) {
    suspicionNanos.putIfAbsent(member, clock.getNanos());
  }

  @Override
  public void onTrust(Peer member) {
    falseSuspicionCount += suspicionNanos.remove(member) == null ? 0 : 1;
  }

  boolean isRunning(ModuleKind kind) {
    return !moduleIds.apply(kind).isEmpty();
  }

  /** Returns the usage since the previous call, or none if that was long ago. */
  Usage takeUsage(ModuleKind kind) {
    long nowNanos = platform.nanoTime();
    Long lastNanos = lastTakeNanos.put(kind, nowNanos);
    long handlerNanos = 0;
    long frameCount = 0;
    for (long moduleId : moduleIds.apply(kind)) {
      handlerNanos += stack.takeHandlerNanos(moduleId);
      frameCount += frames.takeFrameCount(moduleId);
    }
    boolean isMulticast = kind == ModuleKind.RELIABLE_MULTICAST;
    long byteCount = isMulticast ? uploadBytes : 0;
    uploadBytes -= byteCount;
    Optional<RunLosses> losses = isMulticast ? Optional.of(takeLosses(nowNanos)) : Optional.empty();
    List<Arrival> arrivals = isMulticast ? takeArrivals(nowNanos) : List.of();
    long suspicionCount = kind == ModuleKind.FAILURE_DETECTOR ? takeFalseSuspicionCount() : 0;
    return lastNanos == null || nowNanos - lastNanos > IDLE_TIMEOUT_NANOS
        ? new Usage(kind, 0, 0, 0, 0, 0, List.of(), Optional.empty())
        : new Usage(
            kind,
            nowNanos - lastNanos,
            handlerNanos,
            frameCount,
            byteCount,
            suspicionCount,
            arrivals,
            losses);
  }

  /** A replaced instance need not append the batches that it holds. */
  private RunLosses takeLosses(long nowNanos) {
    List<Long> currentIds = moduleIds.apply(ModuleKind.RELIABLE_MULTICAST);
    if (!isRecording || !currentIds.equals(multicastModuleIds)) {
      runLosses.clear();
    }
    multicastModuleIds = currentIds;
    return runLosses.takeLosses(nowNanos);
  }

  private List<Arrival> takeArrivals(long nowNanos) {
    if (recentRunHashes.length == 0) {
      recentRunHashes = new long[RECENT_RUN_COUNT];
    }
    isRecording = true;
    recordingEndNanos = nowNanos + IDLE_TIMEOUT_NANOS;
    long epochMicros = platform.getEpochMicros();
    List<Arrival> arrivals =
        storedRuns.stream()
            .map(
                run ->
                    new Arrival(
                        run.writerId(),
                        run.senderId(),
                        run.sentEpochMicros(),
                        epochMicros - NANOSECONDS.toMicros(nowNanos - run.arrivalNanos())))
            .toList();
    storedRuns.clear();
    return arrivals;
  }

  /** A suspicion is false once the detector withdraws it, or this node hears from the member. */
  private long takeFalseSuspicionCount() {
    int openCount = suspicionNanos.size();
    suspicionNanos
        .entrySet()
        .removeIf(it -> transport.getLastHeardNanos(it.getKey()) > it.getValue());
    long count = falseSuspicionCount + openCount - suspicionNanos.size();
    falseSuspicionCount = 0;
    return count;
  }
}
