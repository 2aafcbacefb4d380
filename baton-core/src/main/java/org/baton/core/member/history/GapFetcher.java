package org.baton.core.member.history;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.api.Termination;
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

  private final Peer self;
  private final CatchUpPort backlog;
  private final HistoryReader reader;
  private final HistoryClient proxyClient;
  private final Supplier<Optional<Peer>> proxyFinder;
  private final Consumer<Termination> terminator;
  private final Clock clock;
  private final Timer timer;
  private final Backoff backoff = new Backoff(TIMING.getGracePeriodNanos());
  private final Counters.Counter fetchedMessages;
  private Generation generation = new Generation(0, 0);
  private boolean isFetching;
  private boolean isFailing;
  private boolean hasWarned;

  /** When the first attempt for the next batch started. */
  private long firstAttemptNanos;

  GapFetcher(
      ModuleContext context,
      LocalMember local,
      CatchUpPort backlog,
      HistoryReader reader,
      HistoryClient proxyClient,
      Supplier<Optional<Peer>> proxyFinder,
      Consumer<Termination> terminator) {
    this.self = local.self();
    this.backlog = backlog;
    this.reader = reader;
    this.proxyClient = proxyClient;
    this.proxyFinder = proxyFinder;
    this.terminator = terminator;
    clock = context.require(Clock.SERVICE);
    timer =
        new Timer(
            context,
            () -> {
              isFetching = false;
              fetchNextBatch();
            });
    fetchedMessages = local.counters().register("history_messages_fetched");
  }

  void setGeneration(Generation value) {
    generation = value;
  }

  /** Does nothing during a fetch, or unless the backlog needs a batch. */
  void fetchNextBatch() {
    CatchUpPort.Gap gap = isFetching ? null : backlog.findGap().orElse(null);
    if (gap == null) {
      return;
    }
    isFetching = true;
    firstAttemptNanos = isFailing ? firstAttemptNanos : clock.getNanos();
    Optional<Peer> proxy = proxyFinder.get();
    if (proxy.isEmpty()) {
      fetchFromSources(gap);
      return;
    }
    proxyClient.setSources(List.of(proxy.get()));
    proxyClient.sendRequest(
        new HistoryRequest.ProxiedEntries(generation, gap.position(), gap.lastSlot()),
        (reply, _) -> addBatch(gap, EntryBatch.open(reply, HistoryStart.after(gap.position()))),
        _ -> {
          reader.resetBatchSize();
          fetchFromSources(gap);
        });
  }

  private void fetchFromSources(CatchUpPort.Gap gap) {
    reader.fetchEntries(
        generation,
        HistoryStart.after(gap.position()),
        gap.lastSlot(),
        batch -> addBatch(gap, batch),
        failure -> onFailure(gap, failure));
  }

  private void addBatch(CatchUpPort.Gap gap, EntryBatch batch) {
    isFailing = false;
    hasWarned = false;
    backoff.reset();
    fetchedMessages.add(batch.getEnd().lastIndex() - gap.position().lastIndex());
    backlog.addBatch(batch);
    // The client has yet to end this request, and new sources would make it start again.
    timer.schedule(0);
  }

  private void onFailure(CatchUpPort.Gap gap, HistoryFailure failure) {
    isFailing = true;
    long waitNanos = clock.getNanos() - firstAttemptNanos;
    String problem =
        "the messages after index %d, because %s"
            .formatted(
                gap.position().lastIndex(),
                failure == HistoryFailure.NOT_RETAINED
                    ? "the history no longer retains them"
                    : "no member that may hold them answers");
    if (waitNanos > TIMING.getProgressTimeoutNanos() && backlog.isLeaveDeferred()) {
      terminator.accept(
          new Termination(Termination.Cause.EVICTED, "it left, but has not received " + problem));
    } else if (waitNanos > TIMING.toleratedPauseNanos() && !hasWarned) {
      hasWarned = true;
      LOG.warn("{} cannot read {}", self, problem);
    }
    timer.schedule(backoff.recordAttempt(TIMING.getResponseTimeoutNanos()));
  }
}
