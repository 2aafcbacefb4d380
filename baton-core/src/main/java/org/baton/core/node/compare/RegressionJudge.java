package org.baton.core.node.compare;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.baton.api.ModuleComparison;
import org.baton.api.ModuleComparison.Figures;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.node.compare.ComparisonMessage.Usage;
import org.jspecify.annotations.Nullable;

/**
 * Decides on the leader whether one candidate is clearly slower than the module before it.
 *
 * <p>A sample is <b>late</b> if it exceeds that module's p99 by the declared latency and 25 ms. A
 * window of time <b>regresses</b> if over 1% of the samples are late beyond what the {@link
 * ProbeHistory} explains, in most lanes and on most nodes. Three such windows, less the others
 * between them, are a regression. A multicast module's window also regresses if its samples are
 * missing. See journal/decisions/module-comparison.md.
 */
final class RegressionJudge {
  private static final long MAX_ADDED_NANOS = MILLISECONDS.toNanos(25);

  /** The windows double, so that a good module passes soon and a rare delay still counts. */
  private static final long FIRST_WINDOW_NANOS = MILLISECONDS.toNanos(125);

  private static final long MAX_WINDOW_NANOS = SECONDS.toNanos(1);

  /** After this many windows, a module passes without one in which it was on time. */
  private static final int MAX_INCONCLUSIVE_WINDOWS = 3;

  private static final double MAX_LATE_FRACTION = 0.01;

  /** A node that no probe covers may be slow, and delay its share of the samples. */
  private static final double MAX_UNPROBED_LATE_FRACTION = 0.5;

  /** A window adds this much if it regresses, and takes it away if it is on time. */
  private static final int WINDOW_SCORE = 2;

  private static final int REGRESSION_SCORE = 2 * WINDOW_SCORE + 1;
  private static final int MAX_UPLOADS = 16;

  /** One block's delay. An order module has a single {@code laneId} and {@code nodeId}. */
  record Sample(long startNanos, long endNanos, long laneId, long nodeId, boolean hasOtherCause) {
    long getDelayNanos() {
      return Math.max(endNanos - startNanos, 0);
    }
  }

  /** The samples and the usage of both modules since {@code startNanos}. */
  private record Period(long startNanos, FigureCollector current, FigureCollector candidate) {
    Period(long startNanos) {
      this(startNanos, new FigureCollector(), new FigureCollector());
    }

    FigureCollector select(boolean isCandidate) {
      return isCandidate ? candidate : current;
    }
  }

  private final ModuleKind kind;
  private final String currentName;
  private final String candidateName;
  private final @Nullable Figures trialBaseline;
  private final long timerSlackNanos;
  private final List<Sample> samples = new ArrayList<>();
  private final Set<Long> repliedNodeIds = new HashSet<>();
  private final Set<Long> sendingNodeIds = new HashSet<>();
  private final Set<Long> absentNodeIds = new HashSet<>();
  private final Map<Long, Long> missingNanosByNodeId = new HashMap<>();
  private long lastSampleNanos;
  private boolean lackedInstance;
  private long declaredLatencyNanos;
  private long settledNanos;
  private Period total;
  private Period window;
  private long windowNanos;
  private int windowCount;
  private int score;
  private boolean wasOnTime;
  private boolean wasSilent;
  private boolean hasOccupiedThread;
  private long lastLimitNanos;
  private boolean needsFrequentProbes;
  private @Nullable String regression;

  /**
   * @param trialBaseline in a probation, the figures that the replaced module had in the trial
   * @param timerSlack how late a module's timer may expire
   */
  RegressionJudge(
      ModuleSpec current,
      ModuleSpec candidate,
      @Nullable Figures trialBaseline,
      Duration timerSlack,
      long nowNanos) {
    this.kind = candidate.kind();
    this.currentName = current.name();
    this.candidateName = candidate.name();
    this.trialBaseline = trialBaseline;
    this.timerSlackNanos = timerSlack.toNanos();
    this.settledNanos = nowNanos;
    this.lastSampleNanos = nowNanos;
    this.total = new Period(nowNanos);
    this.window = new Period(nowNanos);
    this.windowNanos = trialBaseline == null ? FIRST_WINDOW_NANOS : MAX_WINDOW_NANOS;
  }

  /** The highest declaration counts. */
  void declareLatency(long latencyNanos) {
    declaredLatencyNanos = Math.max(declaredLatencyNanos, latencyNanos);
  }

  /** A sample that starts before {@code timeNanos} may be late for a cause that no probe shows. */
  void excuseSamplesBefore(long timeNanos) {
    settledNanos = Math.max(settledNanos, timeNanos);
  }

  void addSample(boolean isCandidate, Sample sample) {
    total.select(isCandidate).addDelay(sample.getDelayNanos());
    window.select(isCandidate).addDelay(sample.getDelayNanos());
    if (isCandidate) {
      samples.add(sample);
      wasSilent = false;
    }
  }

  void addUsage(boolean isCandidate, Peer node, Usage usage) {
    total.select(isCandidate).addUsage(node, usage);
    window.select(isCandidate).addUsage(node, usage);
    if (isCandidate && usage.elapsedNanos() > 0) {
      repliedNodeIds.add(node.id());
      usage.runLosses().ifPresent(it -> missingNanosByNodeId.put(node.id(), it.missingNanos()));
      if (usage.frameCount() > 0) {
        sendingNodeIds.add(node.id());
      }
    }
  }

  /** A module may wait for a node where it is still loading, or has failed for a local cause. */
  void recordInstance(long nodeId, List<Usage> candidateUsages) {
    if (candidateUsages.stream().anyMatch(it -> it.kind() == kind)) {
      lackedInstance |= absentNodeIds.remove(nodeId) && mayDependOn(nodeId);
    } else {
      absentNodeIds.add(nodeId);
    }
  }

  void retainNodes(Set<Long> nodeIds) {
    absentNodeIds.retainAll(nodeIds);
    missingNanosByNodeId.keySet().retainAll(nodeIds);
  }

  /** Tells whether the candidate has sent messages of its own from a node. */
  boolean isParticipant(long nodeId) {
    return kind == ModuleKind.TOTAL_ORDER && sendingNodeIds.contains(nodeId);
  }

  /** Any node may route blocks. An order module can wait only for the nodes where it sends. */
  boolean mayDependOn(long nodeId) {
    return kind == ModuleKind.RELIABLE_MULTICAST
        || isParticipant(nodeId)
        || (!sendingNodeIds.isEmpty() && !repliedNodeIds.contains(nodeId));
  }

  boolean isWindowComplete(long nowNanos) {
    return regression == null && nowNanos - window.startNanos() >= windowNanos;
  }

  /**
   * Judges the window, and starts the next.
   *
   * @param isFullyProbed each round has reached every node on which the candidate may depend
   * @param probedCount the number of nodes that the last round has probed
   */
  void closeWindow(
      ProbeHistory.Stalls stalls, boolean isFullyProbed, int probedCount, long nowNanos) {
    Figures baseline = getBaseline(window);
    // Handlers that occupy the thread delay the other module and the probes too.
    boolean occupiesThread =
        window.candidate().occupiesThread(nowNanos - window.startNanos(), hasOccupiedThread);
    long baselineNanos =
        occupiesThread && trialBaseline == null ? 0 : MICROSECONDS.toNanos(baseline.p99Micros());
    long limitNanos = baselineNanos + declaredLatencyNanos + timerSlackNanos + MAX_ADDED_NANOS;
    Predicate<Sample> isLate = it -> it.getDelayNanos() > limitNanos;
    boolean isLateWindow = isWidespread(isLate, MAX_LATE_FRACTION);
    double maxFraction = isFullyProbed ? MAX_LATE_FRACTION : MAX_UNPROBED_LATE_FRACTION;
    lackedInstance |= absentNodeIds.stream().anyMatch(this::mayDependOn);
    needsFrequentProbes =
        isLateWindow
            && !lackedInstance
            && isWidespread(it -> isUnexplained(it, limitNanos, stalls, false), maxFraction);
    boolean regresses =
        (isLateWindow && occupiesThread)
            || (needsFrequentProbes
                && isWidespread(
                    it ->
                        it.startNanos() >= settledNanos
                            && isUnexplained(it, limitNanos, stalls, true),
                    maxFraction));
    wasSilent = kind == ModuleKind.RELIABLE_MULTICAST && trialBaseline == null && samples.isEmpty();
    lastSampleNanos = samples.isEmpty() ? lastSampleNanos : nowNanos;
    String loss = findLoss(stalls, nowNanos);
    if (loss != null) {
      score += WINDOW_SCORE;
    } else if (!samples.isEmpty()) {
      score = Math.max(score + (regresses ? WINDOW_SCORE : isLateWindow ? -1 : -WINDOW_SCORE), 0);
    }
    if (score >= REGRESSION_SCORE) {
      regression = loss != null ? loss : describeRegression(baseline);
    } else if (score == 0 && trialBaseline != null) {
      total = new Period(nowNanos);
    }
    hasOccupiedThread = occupiesThread;
    // The candidate may have raised the baseline itself, on a node whose usage is still unknown.
    boolean isBaselineDoubtful =
        repliedNodeIds.size() < probedCount
            && isWidespread(
                it -> it.getDelayNanos() > limitNanos - baselineNanos, MAX_LATE_FRACTION);
    wasOnTime = !samples.isEmpty() && !isLateWindow && !isBaselineDoubtful;
    lastLimitNanos = limitNanos;
    lackedInstance = false;
    samples.clear();
    window = new Period(nowNanos);
    windowNanos = Math.min(2 * windowNanos, MAX_WINDOW_NANOS);
    windowCount++;
  }

  /**
   * Describes the samples that the window lacks. A loss within a node needs no excuse for throttled
   * senders, which it causes itself.
   */
  private @Nullable String findLoss(ProbeHistory.Stalls stalls, long nowNanos) {
    long timeoutNanos = RunLossCounter.TIMEOUT_NANOS;
    long offerNanos = window.startNanos() - timeoutNanos;
    if (lackedInstance
        || stalls.computeAllowanceNanos(offerNanos, nowNanos, false) > timeoutNanos) {
      return null;
    }
    if (window.candidate().losesRuns(MAX_LATE_FRACTION)) {
      return "on most nodes, it never appends over 1% of the runs that it gets";
    }
    long silenceNanos = nowNanos - Math.max(lastSampleNanos, settledNanos);
    return wasSilent && silenceNanos > timeoutNanos
        ? "it has delivered no block for " + NANOSECONDS.toMillis(silenceNanos) + " ms"
        : null;
  }

  /** Tells whether only the gaps between the probes may explain the last window. */
  boolean needsFrequentProbes() {
    return needsFrequentProbes;
  }

  /** Tells whether the candidate's handlers occupied a protocol thread in the last window. */
  boolean hasOccupiedThread() {
    return hasOccupiedThread;
  }

  @Nullable String findRegression() {
    return regression;
  }

  /** Tells whether nothing speaks against the candidate now. A detector is never judged. */
  boolean isAcceptable() {
    return kind == ModuleKind.FAILURE_DETECTOR
        || (score == 0
            && !wasSilent
            && missingNanosByNodeId.values().stream().allMatch(it -> it <= lastLimitNanos)
            && (windowCount >= MAX_INCONCLUSIVE_WINDOWS
                || (wasOnTime
                    && !isWidespread(
                        it -> it.getDelayNanos() > lastLimitNanos, MAX_LATE_FRACTION))));
  }

  ModuleComparison createComparison(boolean hasMirror, long epochMicros, long nowNanos) {
    return new ModuleComparison(
        kind,
        MICROSECONDS.toMillis(epochMicros),
        NANOSECONDS.toMillis(nowNanos - total.startNanos()),
        NANOSECONDS.toMicros(declaredLatencyNanos),
        getBaseline(total),
        total.candidate().createFigures(candidateName),
        hasMirror && kind == ModuleKind.RELIABLE_MULTICAST ? listUploads() : List.of());
  }

  private Figures getBaseline(Period period) {
    return trialBaseline != null ? trialBaseline : period.current().createFigures(currentName);
  }

  private static boolean isUnexplained(
      Sample sample, long limitNanos, ProbeHistory.Stalls stalls, boolean includesGaps) {
    long excessNanos = sample.getDelayNanos() - limitNanos;
    return excessNanos > 0
        && !sample.hasOtherCause()
        && excessNanos
            > stalls.computeAllowanceNanos(sample.startNanos(), sample.endNanos(), includesGaps);
  }

  /** One slow writer, receiver or link delays its own blocks under any module. */
  private boolean isWidespread(Predicate<Sample> condition, double maxFraction) {
    List<Sample> matches = samples.stream().filter(condition).toList();
    return !matches.isEmpty()
        && exceedsInMostGroups(matches, Sample::laneId, maxFraction)
        && exceedsInMostGroups(matches, Sample::nodeId, maxFraction);
  }

  private boolean exceedsInMostGroups(
      List<Sample> matches, ToLongFunction<Sample> groupId, double maxFraction) {
    Map<Long, Double> excessCounts = new HashMap<>();
    samples.forEach(it -> excessCounts.merge(groupId.applyAsLong(it), -maxFraction, Double::sum));
    matches.forEach(it -> excessCounts.merge(groupId.applyAsLong(it), 1.0, Double::sum));
    return 2 * excessCounts.values().stream().filter(it -> it > 0).count() > excessCounts.size();
  }

  private String describeRegression(Figures baseline) {
    return String.format(
        Locale.ROOT,
        "its p99 is %.1f ms against %.1f ms under %s, which adds over %d ms beyond the declared"
            + " latency of %.1f ms",
        (double) window.candidate().createFigures(candidateName).p99Micros() / 1e3,
        (double) baseline.p99Micros() / 1e3,
        baseline.module(),
        NANOSECONDS.toMillis(MAX_ADDED_NANOS),
        (double) declaredLatencyNanos / 1e6);
  }

  private List<ModuleComparison.Upload> listUploads() {
    return total.candidate().getNodes().stream()
        .map(
            node ->
                new ModuleComparison.Upload(
                    node.host(),
                    total.current().getUploadBytesPerSecond(node),
                    ModuleMeter.MIRROR_RATIO * total.candidate().getUploadBytesPerSecond(node)))
        .sorted(
            Comparator.comparingLong(
                it -> -Math.max(it.currentBytesPerSecond(), it.candidateBytesPerSecond())))
        .limit(MAX_UPLOADS)
        .toList();
  }
}
