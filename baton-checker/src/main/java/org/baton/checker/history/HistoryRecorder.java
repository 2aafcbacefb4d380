package org.baton.checker.history;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;
import org.baton.api.Application;
import org.baton.api.Checkpoint;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.MessageId;
import org.baton.api.Peer;
import org.baton.api.Resolution;
import org.baton.api.Restart;
import org.baton.api.Roles;
import org.baton.api.Snapshot;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.api.View;
import org.jspecify.annotations.Nullable;

/**
 * Records the history of one incarnation of a member, through the public API alone:
 *
 * <pre>{@code
 * HistoryRecorder recorder = new HistoryRecorder(memberIndex, sink, System::nanoTime);
 * recorder.attach(Baton.join(config, recorder.wrap(application)));
 * recorder.offer(payload);
 * recorder.finish();
 * }</pre>
 *
 * <p>The first 8 bytes of a payload hold its scheduled send time; see {@link #setScheduledTime}.
 * All methods are thread-safe, and neither a send nor a delivery allocates.
 */
public final class HistoryRecorder {
  /** The member indexes from this one on are those of subscribers and other readers. */
  public static final int FIRST_READER_INDEX = 10_000;

  private final LongSupplier clock;
  private final RecordStream events;
  private final SendRecorder sends;
  private final LatencyRecorder latency;
  private final DeliveryRecorder deliveries;
  private final AtomicLong ownerCount = new AtomicLong();
  private volatile @Nullable Member member;
  private volatile long selfId;

  /**
   * Starts a history.
   *
   * @param memberIndex the number by which the fault log names all incarnations of this member
   * @param clock nanoseconds on the clock that all histories and the fault log share
   */
  public HistoryRecorder(int memberIndex, HistorySink sink, LongSupplier clock) {
    this.clock = clock;
    events = new RecordStream(sink, RecordStream.Type.EVENTS);
    recordEvent(new HistoryEvent.Started(clock.getAsLong(), memberIndex));
    sends = new SendRecorder(sink, clock);
    latency = new LatencyRecorder(sink, clock);
    deliveries = new DeliveryRecorder(sink, clock, latency, this::recordEvent);
  }

  /** Overwrites the first 8 remaining bytes of {@code payload}. A shorter payload is unchanged. */
  public static void setScheduledTime(ByteBuffer payload, long scheduledNanos) {
    if (payload.remaining() >= Long.BYTES) {
      payload.putLong(payload.position(), convertByteOrder(payload, scheduledNanos));
    }
  }

  /** Returns the time that {@link #setScheduledTime} stored, or else {@code defaultNanos}. */
  public static long getScheduledTime(ByteBuffer payload, long defaultNanos) {
    return payload.remaining() < Long.BYTES
        ? defaultNanos
        : convertByteOrder(payload, payload.getLong(payload.position()));
  }

  private static long convertByteOrder(ByteBuffer payload, long value) {
    return payload.order().equals(ByteOrder.BIG_ENDIAN) ? value : Long.reverseBytes(value);
  }

  /** Returns callbacks that record, and then call {@code application}. */
  public Application wrap(Application application) {
    return new RecordingApplication(application);
  }

  /**
   * Returns the callbacks of a subscriber that starts with the first message, for {@code
   * Checker.checkReaders}. It lacks the earlier events, so only its messages can be compared.
   */
  public Application recordSubscriber() {
    recordEvent(new HistoryEvent.Restored(clock.getAsLong(), 0, 0, 1, HistoryEvent.NOT_RECORDED));
    deliveries.assignChunks(Integer.MAX_VALUE, 0);
    Application recording = wrap(_ -> {});
    return new Application() {
      @Override
      public void onMessage(Message message) {
        deliveries.recordDelivery(message);
      }

      @Override
      public void onRestart(Restart restart) {
        recording.onRestart(restart);
      }

      @Override
      public void onTerminated(Termination termination) {
        recording.onTerminated(termination);
      }
    };
  }

  /** Sets the member that was started with the result of {@link #wrap}. */
  public void attach(Member startedMember) {
    selfId = startedMember.getSelf().id();
    recordEvent(new HistoryEvent.Identified(clock.getAsLong(), selfId));
    member = startedMember;
  }

  /** Calls {@link Member#offer}. Every send of the member must use this method. */
  public long offer(ByteBuffer payload) {
    Member sender = getMember();
    long result = sends.offer(sender, payload);
    sends.recordAcceptance(sender);
    return result;
  }

  /** Calls {@link Member#getAcceptedSequence}. Each send and each delivery batch also does so. */
  public long recordAcceptedSequence() {
    Member sender = member;
    return sender == null ? 0 : sends.recordAcceptance(sender);
  }

  /** Returns a sample of the latencies since the last call, in nanoseconds, for a live display. */
  public Histogram takeRecentLatencies() {
    return latency.takeRecentLatencies();
  }

  /**
   * Calls {@link Member#openSender}. The checker expects a member's unnamed messages to have
   * consecutive sequences, so the caller must renumber them if the member sends both kinds.
   */
  public CompletableFuture<RecordedSender> openSender(String name) {
    long requestNanos = clock.getAsLong();
    long owner = ownerCount.incrementAndGet();
    return getMember()
        .openSender(name)
        .thenApply(
            sender -> {
              recordEvent(
                  new HistoryEvent.NameOpened(
                      clock.getAsLong(), requestNanos, owner, name, sender.getAcceptedNumber()));
              return new RecordedSender(sender, owner, clock, this::recordEvent);
            });
  }

  /** Calls {@link Member#swap}. */
  public CompletableFuture<SwapRecord> swap(SwapRequest request) {
    recordEvent(new HistoryEvent.SwapRequested(clock.getAsLong(), request.id()));
    return getMember()
        .swap(request)
        .thenApply(
            result -> {
              recordEvent(new HistoryEvent.SwapReturned(clock.getAsLong(), result));
              return result;
            });
  }

  /** Records that {@link Member#getStatus} has listed {@code outcome}. */
  public void recordListedSwap(SwapRecord outcome) {
    recordEvent(new HistoryEvent.SwapListed(clock.getAsLong(), outcome));
  }

  /** Calls {@link Member#resolve}. */
  public Resolution resolve(MessageId id) {
    Resolution resolution = getMember().resolve(id);
    recordEvent(new HistoryEvent.Resolved(clock.getAsLong(), id, resolution));
    return resolution;
  }

  /** Calls {@link Member#readBarrier}. */
  public CompletableFuture<Long> readBarrier() {
    long requestNanos = clock.getAsLong();
    return getMember()
        .readBarrier()
        .thenApply(
            index -> {
              long receivedIndex = Math.min(index, deliveries.getLastIndex());
              recordEvent(
                  new HistoryEvent.BarrierPassed(clock.getAsLong(), requestNanos, receivedIndex));
              return index;
            });
  }

  /** Calls {@link Member#leave}. */
  public CompletableFuture<Void> leave() {
    recordEvent(new HistoryEvent.LeaveRequested(clock.getAsLong()));
    return getMember().leave();
  }

  /** Records the final state. Call it after the group has drained, before any member closes. */
  public void finish() {
    flushPendingRecords();
    recordEvent(new HistoryEvent.Finished(clock.getAsLong(), getMember().getStatus().modules()));
  }

  private void flushPendingRecords() {
    recordAcceptedSequence();
    latency.flush();
  }

  private Member getMember() {
    return Objects.requireNonNull(member, "attach has not been called");
  }

  private synchronized void recordEvent(HistoryEvent event) {
    byte[] bytes = EventCodec.encode(event);
    int offset = events.reserve(bytes.length);
    events.getSegment().put(offset, bytes);
    events.commit(bytes.length);
  }

  private static List<Long> listIds(List<Peer> peers) {
    return peers.stream().map(Peer::id).toList();
  }

  private final class RecordingApplication implements Application {
    private final Application application;

    RecordingApplication(Application application) {
      this.application = application;
    }

    @Override
    public void onMessage(Message message) {
      deliveries.recordDelivery(message);
      if (message.sender().id() == selfId) {
        deliveries.recordOwnDelivery(message);
      }
      if (message.isEndOfBatch()) {
        recordAcceptedSequence();
      }
      application.onMessage(message);
    }

    @Override
    public void onView(View view) {
      List<Long> ids = listIds(view.members());
      deliveries.recordCallback(
          new HistoryEvent.ViewInstalled(
              clock.getAsLong(), deliveries.getLastIndex(), view.id(), view.index(), ids));
      deliveries.assignChunks(ids.size(), ids.indexOf(selfId));
      application.onView(view);
    }

    @Override
    public void onSwap(SwapRecord swap) {
      deliveries.recordCallback(
          new HistoryEvent.SwapReported(clock.getAsLong(), deliveries.getLastIndex(), swap));
      application.onSwap(swap);
    }

    @Override
    public void onRoles(Roles roles) {
      deliveries.recordCallback(
          new HistoryEvent.RolesChanged(
              clock.getAsLong(),
              listIds(roles.coordinators()),
              listIds(roles.demoted()),
              deliveries.getLastIndex()));
      application.onRoles(roles);
    }

    @Override
    public void onTick(long timestampMicros) {
      deliveries.recordTimestamp(timestampMicros);
      deliveries.recordCallback(
          new HistoryEvent.Ticked(clock.getAsLong(), deliveries.getLastIndex(), timestampMicros));
      application.onTick(timestampMicros);
    }

    @Override
    public Optional<Duration> getTickInterval() {
      return application.getTickInterval();
    }

    @Override
    public void onRestart(Restart restart) {
      deliveries.recordCallback(
          new HistoryEvent.Restarted(
              clock.getAsLong(),
              deliveries.getLastIndex(),
              deliveries.getRunningHash(),
              restart.generation(),
              restart.recoveredIndex(),
              restart.forced()));
      application.onRestart(restart);
    }

    @Override
    public Optional<Checkpoint> findCheckpoint() {
      return application.findCheckpoint();
    }

    @Override
    public Snapshot takeSnapshot() {
      recordEvent(new HistoryEvent.SnapshotTaken(clock.getAsLong(), deliveries.getLastIndex()));
      byte[] state = deliveries.saveState();
      Snapshot snapshot = application.hasState() ? application.takeSnapshot() : _ -> {};
      return output -> {
        output.write(state);
        snapshot.writeTo(output);
      };
    }

    @Override
    public void restore(long index, InputStream snapshot) throws IOException {
      deliveries.restoreState(index, snapshot, clock.getAsLong());
      application.restore(index, snapshot);
    }

    @Override
    public void onTerminated(Termination termination) {
      latency.recordBatch();
      flushPendingRecords();
      recordEvent(new HistoryEvent.Terminated(clock.getAsLong(), termination));
      application.onTerminated(termination);
    }
  }
}
