package org.baton.subscriber;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.baton.api.Application;
import org.baton.api.SubscriberConfig;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionException.Reason;
import org.baton.api.SubscriptionStart;
import org.baton.core.member.history.EntryBatch;
import org.baton.core.member.history.HistoryCursor;
import org.baton.core.member.history.HistoryEntry;
import org.baton.core.member.history.SourceComparison;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.subscriber.SubscriptionMessage.Entries;
import org.baton.subscriber.SubscriptionMessage.Failure;
import org.baton.subscriber.SubscriptionMessage.Fetch;
import org.baton.subscriber.SubscriptionMessage.Unavailable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A subscriber. It fetches from one member at a time, on the thread of its {@link Scheduler}, and
 * asks the next one whenever that fails. While it is behind, it also compares their rates. All its
 * state is its cursor.
 */
public final class SubscriberClient implements Subscription {
  private static final Logger LOG = PlainTextLogger.getLogger(SubscriberClient.class);
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** The next batch arrives while the application consumes the last one. */
  private static final int MAX_QUEUED_BATCH_COUNT = 3;

  private static final long MIN_REPLY_TIMEOUT_NANOS = TIMING.getMaxHealthySilenceNanos();
  private static final long MAX_REPLY_TIMEOUT_NANOS = 32 * MIN_REPLY_TIMEOUT_NANOS;
  private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** What a subscriber runs on. {@code deliveryExecutor} runs its tasks in order. */
  public record Environment(
      Scheduler scheduler,
      SubscriberLink.Connector connector,
      Executor deliveryExecutor,
      ByteBufAllocator allocator,
      RandomGenerator random) {}

  private final String name;
  private final Environment environment;
  private final Scheduler scheduler;
  private final SourceSearch search;
  private final SourceComparison<String> comparison;
  private final SubscriberDelivery delivery;
  private final Backoff backoff = new Backoff(TIMING.getGracePeriodNanos());
  private final boolean startsAtOldest;
  private HistoryCursor cursor;

  /** See {@link Fetch#searchIndex}. It descends from the end, because old history may have gaps. */
  private long searchIndex;

  private @Nullable Attempt attempt;
  private boolean started;
  private boolean finished;
  private boolean hasWarned;
  private int queuedBatchCount;
  private long replyTimeoutNanos = MIN_REPLY_TIMEOUT_NANOS;
  private long servedNanos;
  private @Nullable Reason failureReason;
  private long failureNanos;

  /** The last failure that a member has sent. An unreachable address must not hide it. */
  private String lastAnswer = "";

  private volatile Optional<String> source = Optional.empty();
  private volatile long durableIndex;
  private volatile String problem = "";

  private SubscriberClient(
      SubscriberConfig config,
      SubscriptionStart start,
      Application application,
      Environment environment) {
    this.environment = environment;
    name = config.name();
    scheduler = environment.scheduler();
    search = new SourceSearch(config.seeds(), environment.random());
    comparison = new SourceComparison<>(environment.random());
    delivery = new SubscriberDelivery(application, environment.deliveryExecutor());
    startsAtOldest = start instanceof SubscriptionStart.Oldest;
    searchIndex = startsAtOldest ? Long.MAX_VALUE : 0;
    cursor =
        switch (start) {
          case SubscriptionStart.Oldest() -> HistoryCursor.atIndex(1);
          case SubscriptionStart.Live() -> HistoryCursor.LIVE;
          case SubscriptionStart.AtIndex(long index) -> HistoryCursor.atIndex(index);
          case SubscriptionStart.After(var position) -> HistoryCursor.after(position);
        };
    servedNanos = scheduler.nanoTime();
  }

  public static SubscriberClient start(
      SubscriberConfig config,
      SubscriptionStart start,
      Application application,
      Environment environment) {
    var client = new SubscriberClient(config, start, application, environment);
    client.scheduler.schedule(0, client::askNextMember);
    client.scheduler.schedule(0, client::checkTimeout);
    return client;
  }

  @Override
  public CompletableFuture<Void> whenStarted() {
    return delivery.started.copy();
  }

  @Override
  public CompletableFuture<Void> whenTerminated() {
    return delivery.terminated.copy();
  }

  @Override
  public Status getStatus() {
    return new Status(source, delivery.getConsumedIndex(), durableIndex, problem);
  }

  /** Does not wait. */
  @Override
  public void close() {
    delivery.stop();
    scheduler.schedule(0, () -> finish(null));
  }

  private void finish(@Nullable SubscriptionException failure) {
    if (!finished) {
      finished = true;
      endAttempt();
      delivery.finish(failure);
    }
  }

  private void endAttempt() {
    Attempt ended = attempt;
    attempt = null;
    source = Optional.empty();
    if (ended != null && ended.link != null) {
      ended.link.close();
    }
  }

  private void askNextMember() {
    if (finished) {
      return;
    }
    String address = search.selectNext().orElse(null);
    if (address == null) {
      endRound();
      return;
    }
    connectTo(address);
  }

  private void connectTo(String address) {
    search.exclude(address);
    attempt = new Attempt(address);
    environment.connector().connect(address, attempt);
  }

  private void endRound() {
    SubscriptionException failure =
        search.findCommonFailure().map(search::applyUnavailability).orElse(null);
    Reason reason = failure == null ? null : failure.getReason();
    long nowNanos = scheduler.nanoTime();
    if (reason != null && reason != failureReason) {
      failureReason = reason;
      failureNanos = nowNanos;
    }
    if (failure != null && lowersSearchIndex(failure)) {
      searchIndex = failure.getIndex();
      failureReason = null;
    } else if (failure != null && isUnexplainedGap(failure) && search.includeAllMembers()) {
      LOG.debug("The subscriber {} asks all members for the history", name);
    } else if (failure != null && isBeforeOldest(failure)) {
      if (search.findUnavailability().isPresent()) {
        LOG.warn("The subscriber {} omits earlier history: {}", name, failure.getDetail());
      }
      cursor = HistoryCursor.atIndex(failure.getIndex());
      searchIndex = 0;
      failureReason = null;
    } else if (failure != null && nowNanos - failureNanos >= getConfirmationNanos(failure)) {
      finish(failure);
    } else if (!hasWarned && nowNanos - servedNanos > TIMING.removalDeadlineNanos()) {
      hasWarned = true;
      LOG.warn("No member serves the subscriber {}, which keeps trying. {}", name, problem);
    }
    search.startRound();
    scheduler.schedule(backoff.recordAttempt(MIN_RETRY_DELAY_NANOS), this::askNextMember);
  }

  private static boolean isGap(SubscriptionException failure) {
    return failure.getReason() == Reason.HISTORY_TRIMMED
        || failure.getReason() == Reason.HISTORY_UNAVAILABLE;
  }

  private boolean lowersSearchIndex(SubscriptionException failure) {
    return isGap(failure) && failure.getIndex() > 0 && failure.getIndex() < searchIndex;
  }

  /** Another member may have the address of a holder, so none needs to be absent. */
  private boolean isUnexplainedGap(SubscriptionException failure) {
    return isGap(failure) && !search.hasTrimmed(failure.getIndex() - 1);
  }

  private boolean isBeforeOldest(SubscriptionException failure) {
    return startsAtOldest
        && !started
        && failure.getReason() == Reason.HISTORY_TRIMMED
        && failure.getIndex() > cursor.getFirstIndex();
  }

  /**
   * Returns how long all sources must agree. They may not have learned yet what is durable. A
   * running subscriber also waits for a crashed archive to return, and for renewed credentials.
   */
  private long getConfirmationNanos(SubscriptionException failure) {
    return switch (failure.getReason()) {
      case HISTORY_TRIMMED ->
          started ? TIMING.getProgressTimeoutNanos() : TIMING.toleratedPauseNanos();
      case HISTORY_UNAVAILABLE ->
          started ? TIMING.getProgressTimeoutNanos() : TIMING.removalDeadlineNanos();
      case REFUSED, UNSUPPORTED -> started ? TIMING.getProgressTimeoutNanos() : 0;
      default -> TIMING.toleratedPauseNanos();
    };
  }

  private void checkTimeout() {
    if (finished) {
      return;
    }
    Attempt current = attempt;
    if (current != null
        && (current.link == null || !current.window.isEmpty())
        && scheduler.nanoTime() - current.requestNanos > replyTimeoutNanos) {
      long timeoutMillis = replyTimeoutNanos / 1_000_000;
      // A batch, the handshakes, or the dead addresses of a name may need this long.
      replyTimeoutNanos = Math.min(2 * replyTimeoutNanos, MAX_REPLY_TIMEOUT_NANOS);
      current.fail("no reply within " + timeoutMillis + " ms");
    }
    scheduler.schedule(SubscriberServer.HEARTBEAT_NANOS, this::checkTimeout);
  }

  /** Takes each reply that leaves this subscriber behind. */
  private void compareSources(String address, Entries reply, int byteCount, long fetchNanos) {
    comparison
        .recordReply(
            address, byteCount, fetchNanos, scheduler.nanoTime(), () -> reply.sources().archives())
        .ifPresent(
            next -> {
              endAttempt();
              search.startRound();
              connectTo(next);
            });
  }

  private void onBatchConsumed() {
    queuedBatchCount--;
    if (delivery.isStopped()) {
      finish(null);
    } else if (attempt != null) {
      attempt.sendFetch();
    }
  }

  /** One connection. Its events count only while it is the current attempt. */
  private final class Attempt implements SubscriberLink.Listener {
    final String address;
    @Nullable SubscriberLink link;
    final FetchWindow window = new FetchWindow();

    /** Since when the connection or the next reply is awaited. */
    long requestNanos = scheduler.nanoTime();

    Attempt(String address) {
      this.address = address;
    }

    @Override
    public void onOpened(SubscriberLink opened) {
      if (attempt != this) {
        opened.close();
        return;
      }
      link = opened;
      sendFetch();
    }

    void sendFetch() {
      while (attempt == this
          && link != null
          && !window.isFull()
          && queuedBatchCount < MAX_QUEUED_BATCH_COUNT) {
        boolean continuesReply = !window.isEmpty();
        requestNanos = continuesReply ? requestNanos : scheduler.nanoTime();
        window.recordFetch(scheduler.nanoTime());
        long consumedIndex = started ? delivery.getConsumedIndex() : cursor.position().index();
        link.send(new Fetch(name, cursor, consumedIndex, searchIndex, continuesReply).encode());
      }
    }

    @Override
    public void onFrame(ByteBuf frame) {
      if (attempt != this) {
        return;
      }
      try {
        switch (SubscriptionMessage.readFrom(frame)) {
          case Entries entries -> acceptEntries(entries, frame);
          case Failure(var sources, Reason reason, long index, String detail, var gapReport) -> {
            search.recordFailure(
                address, new SubscriptionException(reason, index, detail), sources);
            search.recordGapReport(gapReport);
            failWithAnswer(detail);
          }
          case Unavailable(var sources, String detail) -> {
            search.addReferrals(sources);
            fail(detail);
          }
          case Fetch _ -> fail("it has sent a request");
        }
      } catch (IOException | RuntimeException e) {
        fail("its reply is invalid: " + e);
      }
    }

    private void acceptEntries(Entries reply, ByteBuf frame) throws IOException {
      HistoryCursor.Range range = reply.range();
      long fetchNanos = window.recordReply(scheduler.nanoTime());
      int byteCount = frame.readableBytes();
      List<HistoryEntry> entries = frame.isReadable() ? readEntries(range, frame) : List.of();
      recordService(reply);
      cursor = entries.isEmpty() ? range.cursor() : range.advanceTo(entries.getLast().position());
      if (!entries.isEmpty()) {
        queuedBatchCount++;
        delivery.deliverEntries(
            range, entries, () -> scheduler.schedule(0, SubscriberClient.this::onBatchConsumed));
      }
      boolean isBehind = !entries.isEmpty() && cursor.slotIndex() < range.lastSlot();
      if (reply.acceptsContinuations()) {
        window.adaptLimit(isBehind, entries.size());
      }
      if (isBehind) {
        compareSources(address, reply, byteCount, fetchNanos);
      }
      sendFetch();
    }

    /** Verifies all checksums, and leaves the decompression to the delivery. */
    private List<HistoryEntry> readEntries(HistoryCursor.Range range, ByteBuf frame)
        throws IOException {
      List<HistoryEntry> entries = new ArrayList<>();
      try (var batch =
          new EntryBatch(new ByteBufInputStream(frame.skipBytes(1)), range.getStart())) {
        batch.readEntries(entries, environment.allocator(), 0);
        return entries;
      } catch (IOException | RuntimeException e) {
        entries.forEach(HistoryEntry::release);
        throw e;
      }
    }

    private void recordService(Entries reply) {
      servedNanos = scheduler.nanoTime();
      replyTimeoutNanos =
          Math.clamp(
              4 * (servedNanos - requestNanos), MIN_REPLY_TIMEOUT_NANOS, MAX_REPLY_TIMEOUT_NANOS);
      requestNanos = servedNanos;
      durableIndex = reply.durableIndex();
      search.setSources(reply.sources());
      if (source.isEmpty()) {
        LOG.info("The subscriber {} reads from {}", name, address);
        source = Optional.of(address);
        problem = "";
        lastAnswer = "";
        search.excludeOtherMembers();
        hasWarned = false;
        failureReason = null;
        backoff.reset();
        search.startRound();
        search.exclude(address);
      }
      if (!started) {
        started = true;
        searchIndex = 0;
        delivery.start(reply.range().cursor().position().index());
      }
    }

    @Override
    public void onRefused(Reason reason, String detail) {
      if (attempt == this) {
        search.recordFailure(
            address, new SubscriptionException(reason, 0, address + ": " + detail));
        failWithAnswer(detail);
      }
    }

    @Override
    public void onClosed(String reason) {
      fail(reason);
    }

    private void failWithAnswer(String detail) {
      lastAnswer = address + ": " + detail;
      fail(detail);
    }

    void fail(String reason) {
      if (attempt == this) {
        String own = address + ": " + reason;
        problem = lastAnswer.isEmpty() || lastAnswer.equals(own) ? own : lastAnswer + "; " + own;
        endAttempt();
        askNextMember();
      }
    }
  }
}
