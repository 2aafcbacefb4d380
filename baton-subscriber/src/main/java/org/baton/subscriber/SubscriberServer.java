package org.baton.subscriber;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionException.Reason;
import org.baton.core.member.history.EntryBatch;
import org.baton.core.member.history.GapReport;
import org.baton.core.member.history.HistoryCursor;
import org.baton.core.member.history.HistoryExtent;
import org.baton.core.member.history.HistoryFeed;
import org.baton.core.member.history.RetainedHistory;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.subscriber.SubscriptionMessage.Entries;
import org.baton.subscriber.SubscriptionMessage.Failure;
import org.baton.subscriber.SubscriptionMessage.Fetch;
import org.baton.subscriber.SubscriptionMessage.Sources;
import org.baton.subscriber.SubscriptionMessage.Unavailable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Answers the subscribers of one member, on the thread of its {@link Scheduler}. It holds at most
 * one batch for each, so none can delay the member or fill its memory.
 */
public final class SubscriberServer {
  public static final int MAX_SUBSCRIBER_COUNT = 100;
  public static final Map<String, Long> INITIAL_COUNTERS = createCounters(0, 0, 0);

  /** The longest wait of a request for new entries. */
  static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(250);

  private static final Logger LOG = PlainTextLogger.getLogger(SubscriberServer.class);
  private static final int MIN_LEVEL = 2;
  private static final int MAX_BATCH_BYTES = 2 << 20;

  /** The least time between two replies that reach the end. It saves system calls and wake-ups. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(5);

  private static final Sources NO_SOURCES = new Sources(List.of(), List.of());

  private interface DiskRead {
    void run() throws IOException;
  }

  private final Peer self;
  private final HistoryFeed feed;
  private final Scheduler scheduler;
  private final ByteBufAllocator allocator;
  private final List<Session> sessions = new CopyOnWriteArrayList<>();
  private final DiskReadQueue diskReads;
  private final AtomicLong memoryByteCount = new AtomicLong();
  private final AtomicLong diskByteCount = new AtomicLong();
  private @Nullable GroupState sourcesState;
  private Sources sources = NO_SOURCES;

  public SubscriberServer(
      Peer self,
      HistoryFeed feed,
      Scheduler scheduler,
      Executor diskExecutor,
      ByteBufAllocator allocator) {
    this.self = self;
    this.feed = feed;
    this.scheduler = scheduler;
    diskReads = new DiskReadQueue(scheduler, diskExecutor);
    this.allocator = allocator;
  }

  /** Returns the listener for one connection. */
  public SubscriberLink.Listener createSession() {
    return new Session();
  }

  /** Returns the durable messages that each subscriber has yet to consume, by name. Thread-safe. */
  public Map<String, Long> getLags() {
    long durableIndex = feed.findHead().map(it -> it.end().lastIndex()).orElse(0L);
    Map<String, Long> lags = new TreeMap<>();
    for (Session session : sessions) {
      Fetch fetch = session.lastFetch;
      if (fetch != null && session.isServed) {
        lags.merge(fetch.name(), Math.max(durableIndex - session.consumedIndex, 0), Math::max);
      }
    }
    return lags;
  }

  /** Thread-safe. */
  public Map<String, Long> getCounters() {
    return createCounters(sessions.size(), memoryByteCount.get(), diskByteCount.get());
  }

  private static Map<String, Long> createCounters(long count, long memoryBytes, long diskBytes) {
    return Map.of(
        "subscribers",
        count,
        "subscriber_memory_bytes",
        memoryBytes,
        "subscriber_disk_bytes",
        diskBytes);
  }

  @SuppressWarnings("ReferenceEquality") // The slots share one object until the state changes.
  private void updateSources(GroupState state) {
    if (state != sourcesState) {
      sourcesState = state;
      Map<Boolean, List<String>> addresses =
          feed.listSources(state).stream()
              .collect(
                  Collectors.partitioningBy(
                      it -> state.isArchiving(it.id()),
                      Collectors.mapping(Peer::address, Collectors.toList())));
      sources =
          new Sources(
              addresses.getOrDefault(true, List.of()), addresses.getOrDefault(false, List.of()));
    }
  }

  private void wakeSessions() {
    for (Session session : sessions) {
      if (session.isWaiting) {
        session.serveFetch();
      }
    }
  }

  private final class Session implements SubscriberLink.Listener {
    private @Nullable SubscriberLink link;
    private volatile @Nullable Fetch lastFetch;
    private volatile boolean isServed;
    private volatile boolean closed;
    private boolean isAnswered = true;
    private boolean isWaiting;
    private boolean isSearching;
    private boolean isHeartbeatScheduled;
    private long fetchNanos;

    /** The barrier that the current request waits for, or 0. */
    private long barrierSequence;

    /** What follows the last reply, if that had the type {@link Entries}. */
    private @Nullable HistoryCursor nextCursor;

    /** The requests with {@link Fetch#continuesReply} that have not started. */
    private int continuationCount;

    private boolean isSending;
    private volatile long consumedIndex;
    private long lingerEndNanos = scheduler.nanoTime();

    @Override
    public void onOpened(SubscriberLink opened) {
      link = opened;
      if (sessions.size() < MAX_SUBSCRIBER_COUNT) {
        sessions.add(this);
      }
    }

    @Override
    public void onFrame(ByteBuf frame) {
      Fetch fetch;
      try {
        if (!(SubscriptionMessage.readFrom(frame) instanceof Fetch request)
            || !(request.continuesReply()
                ? lastFetch != null && continuationCount < FetchWindow.MAX_FETCH_COUNT
                : isAnswered && continuationCount == 0)) {
          throw new MalformedMessageException(
              "expected one request at a time, and up to %d continuations"
                  .formatted(FetchWindow.MAX_FETCH_COUNT));
        }
        fetch = request;
      } catch (MalformedMessageException e) {
        LOG.warn("{} disconnects a subscriber: {}", self, e.getMessage());
        closeLink();
        return;
      }
      consumedIndex = fetch.consumedIndex();
      if (fetch.continuesReply()) {
        continuationCount++;
        startContinuation();
      } else {
        startFetch(fetch);
      }
    }

    /** It waits until the link has sent the last reply, so a stopped subscriber retains one. */
    private void startContinuation() {
      if (continuationCount > 0 && isAnswered && !isSending && nextCursor != null) {
        continuationCount--;
        startFetch(new Fetch(requireNonNull(lastFetch).name(), nextCursor, consumedIndex, 0, true));
      }
    }

    private void startFetch(Fetch fetch) {
      lastFetch = fetch;
      isSearching = fetch.searchIndex() > 0;
      isAnswered = false;
      barrierSequence = 0;
      fetchNanos = scheduler.nanoTime();
      if (lingerEndNanos - fetchNanos > 0) {
        scheduler.schedule(lingerEndNanos - fetchNanos, this::serveFetch);
      } else {
        serveFetch();
      }
    }

    @Override
    public void onClosed(String reason) {
      closed = true;
      sessions.remove(this);
    }

    private void closeLink() {
      onClosed("");
      if (link != null) {
        link.close();
      }
    }

    private void serveFetch() {
      isWaiting = false;
      Fetch fetch = lastFetch;
      HistoryFeed.Head head = feed.findHead().orElse(null);
      if (closed || fetch == null) {
        return;
      }
      if (head == null) {
        sendUnavailable("it is not in a view");
        return;
      }
      updateSources(head.state());
      if (!sessions.contains(this)) {
        sendUnavailable("it already serves " + MAX_SUBSCRIBER_COUNT + " subscribers");
        closeLink();
        return;
      }
      try {
        var extent = new HistoryExtent(requireDurability(head.state()), head.end());
        if (isSearching) {
          enqueueRead(head, () -> searchOldest(head));
        } else {
          serveRange(fetch.cursor(), fetch.cursor().findRange(extent), head);
        }
      } catch (SubscriptionException e) {
        if (e.getReason() == Reason.HISTORY_TRIMMED && e.getIndex() == 0) {
          // The lineage lacks the cursor's generation, and its directories may remain.
          enqueueRead(head, () -> reportGapAfter(fetch.cursor(), e.getDetail(), head));
        } else {
          sendFailure(
              new Failure(sources, e.getReason(), e.getIndex(), e.getDetail(), GapReport.EMPTY),
              head);
        }
      } catch (RuntimeException e) {
        sendUnavailable(e.toString());
      }
    }

    private static Durability requireDurability(GroupState state) {
      if (state.durability().isEmpty()) {
        throw new SubscriptionException(
            Reason.UNSUPPORTED, 0, "the group is memory-only, so no message is durable");
      }
      if (state.getLevel() < MIN_LEVEL) {
        throw new SubscriptionException(
            Reason.UNSUPPORTED,
            0,
            "subscribers need feature level %d, and the group has level %d; run 'baton upgrade finalize'"
                .formatted(MIN_LEVEL, state.getLevel()));
      }
      return state.durability().get();
    }

    private void serveRange(
        HistoryCursor cursor, HistoryCursor.Range range, HistoryFeed.Head head) {
      boolean isArchiving = head.state().isArchiving(self.id());
      if (isArchiving) {
        feed.keepRecentEntries();
      }
      var reply = new Entries(sources, range, head.end().lastIndex(), true);
      if (!range.isEmpty()) {
        if (!trySendFromMemory(reply)) {
          enqueueRead(head, () -> readFromDisk(reply, head), () -> trySendFromMemory(reply));
        }
      } else if (!isArchiving || (!head.isCurrent() && barrierSequence == 0)) {
        // A barrier may need several slow syncs, so only the subscriber's timeout ends its wait.
        sendUnavailable(isArchiving ? "nothing becomes durable there" : "it does not archive");
      } else if (cursor.kind() == HistoryCursor.Kind.LIVE && !hasPassedBarrier(head)) {
        awaitEntries(head, scheduler.nanoTime());
      } else if (range.cursor().equals(cursor)
          && scheduler.nanoTime() - fetchNanos < HEARTBEAT_NANOS) {
        awaitEntries(head, fetchNanos);
      } else {
        sendReply(reply, List.of());
      }
    }

    private boolean trySendFromMemory(Entries reply) {
      List<ByteBuf> batch = feed.retainRecentEntries(reply.range(), MAX_BATCH_BYTES);
      if (!batch.isEmpty()) {
        sendEntries(reply, batch, memoryByteCount);
      }
      return !batch.isEmpty();
    }

    /** This member's end may lag behind the group's. The first call requests the barrier. */
    private boolean hasPassedBarrier(HistoryFeed.Head head) {
      if (barrierSequence == 0) {
        barrierSequence = feed.requestBarrier();
      }
      return head.barrierSequence() >= barrierSequence;
    }

    /** Serves the request again after {@code head}, or a heartbeat after {@code startNanos}. */
    private void awaitEntries(HistoryFeed.Head head, long startNanos) {
      isWaiting = true;
      feed.setEndListener(head, () -> scheduler.schedule(0, SubscriberServer.this::wakeSessions));
      if (!isHeartbeatScheduled) {
        isHeartbeatScheduled = true;
        scheduler.schedule(
            startNanos + HEARTBEAT_NANOS - scheduler.nanoTime(),
            () -> {
              isHeartbeatScheduled = false;
              if (isWaiting) {
                serveFetch();
              }
            });
      }
    }

    private void enqueueRead(HistoryFeed.Head head, DiskRead read) {
      enqueueRead(head, read, () -> false);
    }

    /** Runs {@code read} on the disk's executor. See {@link DiskReadQueue.Read}. */
    private void enqueueRead(
        HistoryFeed.Head head, DiskRead read, BooleanSupplier tryServeFromMemory) {
      if (diskReads.isReadOverdue()) {
        long timeoutSeconds = DiskReadQueue.READ_TIMEOUT.toSeconds();
        sendReadFailure(new IOException("a read has run for over " + timeoutSeconds + " s"), head);
        return;
      }
      Runnable task =
          () -> {
            try {
              if (!closed) {
                read.run();
              }
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
              scheduler.schedule(0, () -> sendReadFailure(e, head));
            }
          };
      long index = requireNonNull(lastFetch).cursor().position().index();
      diskReads.addRead(
          new DiskReadQueue.Read(index, head.end().lastIndex(), task, tryServeFromMemory));
    }

    /**
     * The group replaces an archive whose disk fails. It repairs neither a former one, nor a
     * history file, which the search for the oldest message may read.
     */
    private void sendReadFailure(Throwable cause, HistoryFeed.Head head) {
      String detail = "it cannot read its archive: " + cause;
      if (cause instanceof IOException && (isSearching || !head.state().isArchiving(self.id()))) {
        long nextIndex = isSearching ? getSearchIndex(head) : 0;
        var report = new GapReport(self + " cannot read its archive: " + cause, List.of(), 0, 0);
        sendFailure(new Failure(sources, Reason.HISTORY_TRIMMED, nextIndex, detail, report), head);
      } else {
        sendUnavailable(detail);
      }
    }

    private long getSearchIndex(HistoryFeed.Head head) {
      return Math.min(requireNonNull(lastFetch).searchIndex(), head.end().lastIndex() + 1);
    }

    /** See {@link Fetch#searchIndex}. Runs on the disk's executor. */
    private void searchOldest(HistoryFeed.Head head) throws IOException {
      RetainedHistory history = feed.getRetainedHistory(head.state());
      long firstIndex = history.findContiguousStart(getSearchIndex(head));
      if (firstIndex > 1) {
        reportTrimmed("no archive retains index " + (firstIndex - 1), firstIndex, head);
      } else {
        scheduler.schedule(
            0,
            () -> {
              isSearching = false;
              serveFetch();
            });
      }
    }

    /** Runs on the disk's executor. */
    private void readFromDisk(Entries reply, HistoryFeed.Head head) throws IOException {
      List<ByteBuf> batch = new ArrayList<>();
      try {
        batch.add(allocator.buffer(MAX_BATCH_BYTES / 4 * 5));
        if (feed.readEntries(reply.range(), MAX_BATCH_BYTES, batch.getFirst())) {
          List<ByteBuf> retained = List.of(batch.removeFirst());
          scheduler.schedule(0, () -> sendEntries(reply, retained, diskByteCount));
        } else {
          HistoryCursor cursor = reply.range().cursor();
          reportGapAfter(
              cursor, "no archive retains what follows index " + cursor.position().index(), head);
        }
      } finally {
        batch.forEach(ByteBuf::release);
      }
    }

    /** Runs on the disk's executor. */
    private void reportGapAfter(HistoryCursor cursor, String cause, HistoryFeed.Head head)
        throws IOException {
      RetainedHistory history = feed.getRetainedHistory(head.state());
      reportTrimmed(cause, history.findSegmentAfter(cursor.getFirstIndex()), head);
    }

    /** Runs on the disk's executor. */
    private void reportTrimmed(String cause, long nextIndex, HistoryFeed.Head head)
        throws IOException {
      String detail =
          cause + (nextIndex == 0 ? "" : "; the history continues at index " + nextIndex);
      GapReport report = feed.getRetainedHistory(head.state()).createGapReport();
      scheduler.schedule(
          0,
          () ->
              sendFailure(
                  new Failure(sources, Reason.HISTORY_TRIMMED, nextIndex, detail, report), head));
    }

    private void sendEntries(Entries reply, List<ByteBuf> batch, AtomicLong counter) {
      long byteCount = batch.stream().mapToLong(ByteBuf::readableBytes).sum();
      counter.addAndGet(byteCount);
      if (EntryBatch.peekEnd(batch.getFirst()).slotIndex() == reply.range().lastSlot()) {
        lingerEndNanos = scheduler.nanoTime() + LINGER_NANOS;
      }
      sendReply(reply, batch);
    }

    /** A member that the group has left behind proves nothing. */
    private void sendFailure(Failure failure, HistoryFeed.Head head) {
      if (head.isCurrent()) {
        sendReply(failure, List.of());
      } else {
        sendUnavailable("nothing becomes durable there");
      }
    }

    private void sendUnavailable(String detail) {
      sendReply(new Unavailable(sources, detail), List.of());
    }

    private void sendReply(SubscriptionMessage reply, List<ByteBuf> batch) {
      isAnswered = true;
      // The first request of a subscriber that starts at the end has no index yet.
      isServed =
          reply instanceof Entries
              && !HistoryCursor.LIVE.equals(requireNonNull(lastFetch).cursor());
      if (closed || link == null) {
        batch.forEach(ByteBuf::release);
        return;
      }
      nextCursor = null;
      if (reply instanceof Entries entries) {
        HistoryCursor.Range range = entries.range();
        nextCursor =
            batch.isEmpty()
                ? range.cursor()
                : range.advanceTo(EntryBatch.peekEnd(batch.getFirst()));
      }
      isSending = true;
      List<ByteBuf> parts = new ArrayList<>(batch);
      parts.addFirst(reply.encode());
      link.send(
          Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new)),
          () -> {
            isSending = false;
            startContinuation();
          });
    }
  }
}
