package org.baton.core.member.history;

import io.netty.buffer.ByteBufAllocator;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.memory.NodeCache;
import org.baton.core.state.Generation;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.slf4j.Logger;

/**
 * Fetches the gap in this member's backlog. It retries for as long as the member runs, because the
 * group may need its vote, and evicts it once its application has consumed nothing for too long.
 */
final class GapFetcher {
  private static final Logger LOG = PlainTextLogger.getLogger(GapFetcher.class);
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** The member that fetches for the whole node, and the cache that it fills. */
  record Proxy(Peer member, NodeCache cache) {}

  private final Peer self;
  private final ByteBufAllocator allocator;
  private final EntryWorker worker;
  private final CatchUpPort backlog;
  private final HistoryReader reader;
  private final HistoryClient proxyClient;
  private final Supplier<Optional<Proxy>> proxyFinder;
  private final Consumer<Termination> terminator;
  private final Clock clock;
  private final Timer timer;
  private final Backoff backoff = new Backoff(TIMING.getGracePeriodNanos());
  private final Counters.Counter fetchedMessages;
  private Generation generation = HistoryReader.MEMORY_ONLY;
  private boolean isFetching;
  private boolean isFailing;
  private boolean hasWarned;
  private boolean hasLostGap;

  /** When the first attempt for the next batch started. */
  private long firstAttemptNanos;

  GapFetcher(
      ModuleContext context,
      LocalMember local,
      CatchUpPort backlog,
      HistoryReader reader,
      EntryWorker worker,
      HistoryClient proxyClient,
      Supplier<Optional<Proxy>> proxyFinder,
      Consumer<Termination> terminator) {
    this.self = local.self();
    this.allocator = local.platform().getNetwork().getAllocator();
    this.worker = worker;
    this.backlog = backlog;
    this.reader = reader;
    this.proxyClient = proxyClient;
    this.proxyFinder = proxyFinder;
    this.terminator = terminator;
    clock = context.require(Clock.SERVICE);
    timer = new Timer(context, this::resumeFetching);
    fetchedMessages = local.counters().register("history_messages_fetched");
  }

  void setGeneration(Generation value) {
    generation = value;
  }

  boolean hasLostGap() {
    return hasLostGap;
  }

  /** Does nothing during a fetch, or unless the backlog needs a batch. */
  void fetchNextBatch() {
    CatchUpPort.Gap gap = isFetching ? null : backlog.findGap().orElse(null);
    if (gap == null) {
      return;
    }
    isFetching = true;
    firstAttemptNanos = isFailing ? firstAttemptNanos : clock.getNanos();
    proxyFinder
        .get()
        .ifPresentOrElse(proxy -> fetchFromProxy(gap, proxy), () -> fetchFromSources(gap));
  }

  private void fetchFromProxy(CatchUpPort.Gap gap, Proxy proxy) {
    long startNanos = clock.getNanos();
    proxyClient.setSources(List.of(proxy.member()));
    proxyClient.sendRequest(
        new HistoryRequest.ProxiedEntries(generation, gap.position(), gap.lastSlot()),
        (reply, _) -> copySharedEntries(gap, reply, proxy.cache()),
        _ -> {
          if (clock.getNanos() - startNanos > TIMING.getGracePeriodNanos()) {
            // The proxy uses the link for a member that is further behind.
            reader.resetBatchSize();
          }
          fetchFromSources(gap);
        });
  }

  private void copySharedEntries(CatchUpPort.Gap gap, InputStream reply, NodeCache cache) {
    List<HistoryEntry> entries = new ArrayList<>();
    worker.run(
        entries,
        () -> {
          try (reply) {
            for (SharedEntry entry :
                HistoryProxy.REPLY_CODEC.decode(reply.readAllBytes()).entries()) {
              entries.add(entry.readFrom(cache, allocator));
            }
          }
        },
        _ -> {
          if (entries.isEmpty()) {
            fetchFromSources(gap);
          } else {
            reader.discardBatches();
            addBatch(gap, entries);
          }
        });
  }

  private void fetchFromSources(CatchUpPort.Gap gap) {
    reader.fetchEntries(
        generation,
        HistoryStart.after(gap.position()),
        gap.lastSlot(),
        entries -> addBatch(gap, entries),
        failure -> onFailure(gap, failure));
  }

  private void addBatch(CatchUpPort.Gap gap, List<HistoryEntry> entries) {
    isFailing = false;
    hasWarned = false;
    hasLostGap = false;
    backoff.reset();
    fetchedMessages.add(entries.getLast().position().lastIndex() - gap.position().lastIndex());
    backlog.addEntries(entries);
    resumeFetching();
  }

  private void resumeFetching() {
    isFetching = false;
    fetchNextBatch();
  }

  private void onFailure(CatchUpPort.Gap gap, HistoryFailure failure) {
    isFailing = true;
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
      LOG.warn("{} cannot read {}", self, problem);
    }
    timer.schedule(backoff.recordAttempt(TIMING.getResponseTimeoutNanos()));
  }
}
