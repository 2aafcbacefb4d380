package org.baton.core.member.history;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.baton.api.Termination;
import org.baton.core.memory.NodeCache;
import org.baton.core.state.Generation;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Obtains the gap in this member's backlog, through the {@link HistoryProxy} if the node has other
 * members. It retries for as long as the member runs, because the group may need its vote, and
 * evicts it once its application has consumed nothing for too long.
 */
final class GapFetcher {
  private static final Logger LOG = PlainTextLogger.getLogger(GapFetcher.class);
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** A member that waits this long for one further behind fetches a batch, to escape eviction. */
  private static final long MAX_WAIT_NANOS = TIMING.getProbationNanos();

  /** For this long a member fetches for itself after the cache has lost or refused its slot. */
  private static final long BYPASS_NANOS = TIMING.getProgressTimeoutNanos() / 2;

  private static final int READER_POLL_FACTOR = 4;

  private record SharedParts(NodeCache cache, CachedSlots slots, HistoryProxy proxy) {}

  private final LocalMember local;
  private final EntryWorker worker;
  private final CatchUpPort backlog;
  private final HistoryReader reader;
  private final HistoryReader proxyReader;
  private final SpoolReader spool;
  private final Supplier<NodeCache> cacheOpener;
  private final Consumer<Termination> terminator;
  private final Clock clock;
  private final Timer timer;
  private final Backoff backoff = new Backoff(TIMING.getGracePeriodNanos());
  private final Timer pollTimer;
  private final Timer spoolTimer;
  private @Nullable SharedParts sharedParts;
  private Generation generation = HistoryReader.MEMORY_ONLY;
  private boolean isFetching;

  private boolean hasWarned;
  private boolean hasLostGap;

  /** The gap's start at the last poll. The failures and times refer to the slot after it. */
  private long attemptedSlot = -1;

  /** When the first attempt for the next batch started. */
  private long firstAttemptNanos;

  // The last poll that found a gap.
  private long cachedEndSlot;
  private long progressNanos;
  private long bypassEndNanos;

  // The last wait for the spool.
  private long unsettledSlot = -1;
  private long unsettledNanos;

  GapFetcher(
      ModuleContext context,
      LocalMember local,
      CatchUpPort backlog,
      Supplier<HistoryReader> readerFactory,
      EntryWorker worker,
      SpoolReader spool,
      Supplier<NodeCache> cacheOpener,
      Consumer<Termination> terminator) {
    this.local = local;
    this.worker = worker;
    this.backlog = backlog;
    this.reader = readerFactory.get();
    this.proxyReader = readerFactory.get();
    this.spool = spool;
    this.cacheOpener = cacheOpener;
    this.terminator = terminator;
    clock = context.require(Clock.SERVICE);
    timer = new Timer(context, this::resumeFetching);
    pollTimer = new Timer(context, this::fetchNextBatch);
    spoolTimer = new Timer(context, this::abandonStuckSpoolReads);
    proxyReader.disableDecompression();
    backlog.countFetchedMessages(local.counters().register("history_messages_fetched"));
  }

  /**
   * Returns the period in which a member with a gap reads the cache's index. A poll preempts the
   * callbacks, so the members of one core share the rate of polls. Only the proxy needs a high one:
   * a delivery thread that has emptied the cache finds more slots after a longer wait.
   */
  private long computePollIntervalNanos(boolean isProxy) {
    int factor = Math.max(local.platform().getMembersPerCore(), isProxy ? 1 : READER_POLL_FACTOR);
    return Math.min(factor * TIMING.getTickIntervalNanos() / 2, TIMING.getStallTimeoutNanos());
  }

  void setGeneration(Generation value) {
    generation = value;
  }

  boolean hasLostGap() {
    return hasLostGap;
  }

  /** Tells whether the next slot of the gap has not arrived for a second. */
  boolean isAwaitingHistory() {
    return attemptedSlot >= 0
        && clock.getNanos() - firstAttemptNanos > TIMING.toleratedPauseNanos();
  }

  /** Frees the proxy's entries. Called when the member terminates. */
  void close() {
    if (sharedParts != null) {
      sharedParts.proxy.discardEntries();
    }
  }

  /** Does nothing unless the backlog needs slots. */
  void fetchNextBatch() {
    CatchUpPort.Gap gap = backlog.findGap().map(this::omitUnsettledSlots).orElse(null);
    if (gap == null && sharedParts == null) {
      return;
    }
    SharedParts shared = getSharedParts();
    long nowNanos = clock.getNanos();
    long afterSlot = gap == null ? -1 : gap.position().slotIndex();
    if (afterSlot != attemptedSlot) {
      attemptedSlot = afterSlot;
      firstAttemptNanos = nowNanos;
      progressNanos = nowNanos;
      hasWarned = false;
      hasLostGap = false;
      backoff.reset();
    }
    if (gap != null && nowNanos - bypassEndNanos >= 0 && shared.cache.hasOtherMembers()) {
      pollCache(shared, gap, nowNanos);
    } else {
      cachedEndSlot = 0;
      shared.cache.setDemand(0, 0);
      if (gap != null) {
        fetchFromSources(gap);
      }
    }
    shared.proxy.pollDemands(generation);
    watchSpoolReads();
  }

  private void watchSpoolReads() {
    if (reader.isReadingSpool() || proxyReader.isReadingSpool()) {
      spoolTimer.scheduleIfIdle(TIMING.getMaxHealthySilenceNanos());
    }
  }

  private void abandonStuckSpoolReads() {
    reader.abandonStuckSpoolRead();
    proxyReader.abandonStuckSpoolRead();
    watchSpoolReads();
  }

  /**
   * Ends {@code gap} before the slots that the delegate is about to write to the spool. Returns
   * null while it has only those, but the whole gap if the delegate takes too long.
   */
  private CatchUpPort.@Nullable Gap omitUnsettledSlots(CatchUpPort.Gap gap) {
    long afterSlot = gap.position().slotIndex();
    long settledSlot =
        generation.equals(HistoryReader.MEMORY_ONLY) ? Long.MAX_VALUE : spool.getSettledSlot();
    if (afterSlot < settledSlot) {
      return new CatchUpPort.Gap(gap.position(), Math.min(gap.lastSlot(), settledSlot));
    }
    if (unsettledSlot < settledSlot) {
      unsettledSlot = settledSlot;
      unsettledNanos = clock.getNanos();
    }
    if (clock.getNanos() - unsettledNanos > TIMING.getGracePeriodNanos()) {
      return gap;
    }
    pollTimer.scheduleIfIdle(TIMING.getTickIntervalNanos());
    return null;
  }

  private void pollCache(SharedParts shared, CatchUpPort.Gap gap, long nowNanos) {
    long afterSlot = gap.position().slotIndex();
    shared.cache.setDemand(afterSlot, gap.lastSlot());
    pollTimer.scheduleIfIdle(computePollIntervalNanos(shared.proxy.isProxy()));
    List<NodeCache.Batch> batches = shared.cache.listBatchesAfter(afterSlot);
    if (!batches.isEmpty()) {
      cachedEndSlot = batches.getLast().lastSlot();
      firstAttemptNanos = nowNanos;
      backlog.resumeReading(shared.slots);
    } else if (afterSlot < cachedEndSlot || shared.cache.isRefused(afterSlot)) {
      LOG.info(
          "{} reads the history by itself, because its node's cache has {} the slot after {}",
          local.self(),
          afterSlot < cachedEndSlot ? "lost" : "refused",
          afterSlot);
      bypassEndNanos = nowNanos + BYPASS_NANOS;
    }
    long waitNanos = nowNanos - progressNanos;
    // While the proxy's sources are slow, the fetches of all its members would only slow them more.
    if (waitNanos > 2 * MAX_WAIT_NANOS
        || (waitNanos > MAX_WAIT_NANOS
            && shared.cache.listDemands(MAX_WAIT_NANOS).stream()
                .anyMatch(it -> it.afterSlot() < afterSlot))) {
      progressNanos = nowNanos;
      reader.resetBatchSize();
      fetchFromSources(gap);
    } else if (!isFetching) {
      reader.discardBatches();
    }
  }

  private SharedParts getSharedParts() {
    if (sharedParts == null) {
      NodeCache cache = cacheOpener.get();
      sharedParts =
          new SharedParts(
              cache,
              new CachedSlots(cache, local.platform().getNetwork().getAllocator()),
              new HistoryProxy(local, cache, proxyReader, worker));
    }
    return sharedParts;
  }

  private void fetchFromSources(CatchUpPort.Gap gap) {
    if (isFetching) {
      return;
    }
    isFetching = true;
    reader.fetchEntries(
        generation,
        HistoryStart.after(gap.position()),
        gap.lastSlot(),
        this::addBatch,
        failure -> onFailure(gap, failure));
  }

  private void addBatch(List<HistoryEntry> entries) {
    backlog.addFetchedSlots(entries.stream().map(FetchedSlot::from).toList());
    resumeFetching();
  }

  private void resumeFetching() {
    isFetching = false;
    fetchNextBatch();
  }

  private void onFailure(CatchUpPort.Gap gap, HistoryFailure failure) {
    if (gap.position().slotIndex() != attemptedSlot) {
      resumeFetching();
      return;
    }
    long waitNanos = clock.getNanos() - firstAttemptNanos;
    hasLostGap = failure == HistoryFailure.NOT_RETAINED && waitNanos > TIMING.toleratedPauseNanos();
    String problem =
        "the messages after index %d, because %s"
            .formatted(
                gap.position().lastIndex(),
                failure == HistoryFailure.NOT_RETAINED
                    ? "the history no longer retains them"
                    : "no member that may hold them answers");
    boolean isOverdue = waitNanos > TIMING.getProgressTimeoutNanos();
    if (isOverdue && backlog.isLeaveDeferred()) {
      terminator.accept(
          new Termination(Termination.Cause.EVICTED, "it left, but has not received " + problem));
    } else if (isOverdue && hasLostGap && generation.equals(HistoryReader.MEMORY_ONLY)) {
      // The leader evicts nobody while most members lag, and no disk can bring these slots back.
      terminator.accept(new Termination(Termination.Cause.EVICTED, "it cannot read " + problem));
    } else if (waitNanos > TIMING.toleratedPauseNanos() && !hasWarned) {
      hasWarned = true;
      LOG.warn("{} cannot read {}", local.self(), problem);
    }
    timer.schedule(backoff.recordAttempt(TIMING.getResponseTimeoutNanos()));
  }
}
