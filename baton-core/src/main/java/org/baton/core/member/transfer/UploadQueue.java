package org.baton.core.member.transfer;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.core.member.transfer.ChunkTransfer.Preparing;
import org.baton.core.member.transfer.ChunkTransfer.Request;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Limits the receivers that a source serves at once, and gives the others their turns. It holds the
 * first request of each waiting download, and answers it with {@link Preparing}, which restarts the
 * receiver's timeout. The lowest rank is served first, and equal ranks in their order of arrival.
 */
final class UploadQueue {
  /** A running receiver sends a request or a probe at least every 500 ms. */
  private static final long EXPIRY_NANOS = TimingConfig.DEFAULT.getMaxHealthySilenceNanos();

  /** Bounds the uploads including the idle and the long ones, as a multiple of the limit. */
  private static final int OVERCOMMIT_FACTOR = 4;

  /** One turn in this many ignores the ranks, so that no rank starves another. */
  private static final int UNRANKED_TURN_PERIOD = 4;

  private static final int MAX_REFERRAL_COUNT = 8;

  /**
   * The rules of one queue.
   *
   * @param maxUploadCount the uploads to one receiver share a connection, and count as one
   * @param idleTimeoutNanos an upload does not count while its receiver is silent for this long
   * @param maxTurnNanos nor after this long, so that slow receivers cannot occupy the source
   * @param multipliesSources each receiver becomes a source, to which waiting ones are referred
   * @param ranker returns the rank of a download
   * @param isReady tells whether the owner can serve or refuse a key now. It is polled
   */
  record Policy(
      int maxUploadCount,
      long idleTimeoutNanos,
      long maxTurnNanos,
      boolean multipliesSources,
      ToLongBiFunction<Peer, ContentKey> ranker,
      Predicate<ContentKey> isReady) {}

  private record UploadId(Peer receiver, long downloadId) {}

  private static final class Upload {
    final UploadId id;
    final Request request;
    final long rank;
    long heardNanos;
    long startNanos;
    boolean hasWaited;
    boolean hasLastChunk;

    Upload(UploadId id, Request request, long rank, long nowNanos) {
      this.id = id;
      this.request = request;
      this.rank = rank;
      heardNanos = nowNanos;
    }
  }

  private final Policy policy;
  private final Channel<ChunkTransfer.Control> control;
  private final BiConsumer<Peer, Request> server;
  private final Clock clock;
  private final Timer timer;
  private final Map<UploadId, Upload> running = new LinkedHashMap<>();
  private final Map<UploadId, Upload> waiting = new LinkedHashMap<>();
  private final ArrayDeque<Long> referralIds = new ArrayDeque<>();
  private long turnCount;

  UploadQueue(
      ModuleContext context,
      Policy policy,
      Channel<ChunkTransfer.Control> control,
      BiConsumer<Peer, Request> server) {
    this.policy = policy;
    this.control = control;
    this.server = server;
    clock = context.require(Clock.SERVICE);
    timer = new Timer(context, this::startUploads);
  }

  /** Passes the first request of a download to the server, now or in its turn. */
  void addRequest(Peer receiver, Request request) {
    var id = new UploadId(receiver, request.downloadId());
    if (running.containsKey(id)) {
      server.accept(receiver, request);
      return;
    }
    long rank = policy.ranker().applyAsLong(receiver, request.key());
    waiting.putIfAbsent(id, new Upload(id, request, rank, clock.getNanos()));
    startUploads();
    reportPosition(receiver, request.downloadId());
  }

  void recordContact(Peer receiver, long downloadId) {
    var id = new UploadId(receiver, downloadId);
    Upload upload = running.getOrDefault(id, waiting.get(id));
    if (upload != null) {
      upload.heardNanos = clock.getNanos();
    }
  }

  /** Sends a waiting download its position. Returns false if the download is not waiting. */
  boolean reportPosition(Peer receiver, long downloadId) {
    Upload upload = waiting.get(new UploadId(receiver, downloadId));
    if (upload == null) {
      return false;
    }
    int position = 0;
    boolean isLater = false;
    for (Upload other : waiting.values()) {
      position += other.rank < upload.rank || (other.rank == upload.rank && !isLater) ? 1 : 0;
      isLater |= other == upload;
    }
    upload.hasWaited = true;
    control.send(receiver, new Preparing(downloadId, position, List.copyOf(referralIds)));
    return true;
  }

  /** Ends an upload that is too small to await its release, or whose receiver sends none. */
  void recordLastChunk(Peer receiver, long downloadId, int chunkIndex) {
    Upload upload = running.get(new UploadId(receiver, downloadId));
    if (upload != null && policy.multipliesSources()) {
      upload.hasLastChunk = true;
      if (chunkIndex == 0 || !upload.request.sendsRelease()) {
        addReferral(upload);
        endUpload(receiver, downloadId);
      }
    }
  }

  private void addReferral(Upload upload) {
    referralIds.add(upload.id.receiver().id());
    if (referralIds.size() > MAX_REFERRAL_COUNT) {
      referralIds.remove();
    }
  }

  void endUpload(Peer receiver, long downloadId) {
    // The caller may be iterating over the requests that the next upload adds to.
    if (running.remove(new UploadId(receiver, downloadId)) != null && !waiting.isEmpty()) {
      timer.schedule(0);
    }
  }

  /** Removes the running and the waiting downloads of {@code key} by {@code receiver}. */
  void releaseKey(Peer receiver, ContentKey key) {
    Predicate<Upload> isReleased =
        it -> it.id.receiver().equals(receiver) && it.request.key().equals(key);
    running.values().stream()
        .filter(isReleased.and(it -> it.hasLastChunk))
        .forEach(this::addReferral);
    removeUploads(isReleased);
    startUploads();
  }

  void clear() {
    removeUploads(_ -> true);
  }

  private void removeUploads(Predicate<Upload> condition) {
    running.values().removeIf(condition);
    waiting.values().removeIf(condition);
  }

  private void startUploads() {
    long nowNanos = clock.getNanos();
    removeUploads(it -> nowNanos - it.heardNanos > EXPIRY_NANOS);
    while (!waiting.isEmpty() && running.size() / OVERCOMMIT_FACTOR < policy.maxUploadCount()) {
      Predicate<Upload> hasCapacity = matchCapacity(nowNanos);
      Upload next =
          waiting.values().stream().anyMatch(hasCapacity) ? findNextUpload().orElse(null) : null;
      // No upload overtakes the next one, so a receiver with several in flight loses its turn too.
      if (next == null || !hasCapacity.test(next)) {
        break;
      }
      startUpload(next, nowNanos);
    }
    if (!waiting.isEmpty()) {
      timer.scheduleIfIdle(TimingConfig.DEFAULT.getTickIntervalNanos());
    }
  }

  private Predicate<Upload> matchCapacity(long nowNanos) {
    Set<Peer> receivers =
        running.values().stream()
            .filter(it -> nowNanos - it.heardNanos < policy.idleTimeoutNanos())
            .filter(it -> nowNanos - it.startNanos < policy.maxTurnNanos())
            .map(it -> it.id.receiver())
            .collect(Collectors.toSet());
    return it -> receivers.size() < policy.maxUploadCount() || receivers.contains(it.id.receiver());
  }

  private Optional<Upload> findNextUpload() {
    boolean isRanked = (turnCount + 1) % UNRANKED_TURN_PERIOD != 0;
    return waiting.values().stream()
        .sorted(Comparator.comparingLong(it -> isRanked ? it.rank : 0))
        .filter(it -> policy.isReady().test(it.request.key()))
        .findFirst();
  }

  private void startUpload(Upload upload, long nowNanos) {
    waiting.remove(upload.id);
    running.put(upload.id, upload);
    upload.startNanos = nowNanos;
    upload.heardNanos = nowNanos;
    turnCount++;
    if (upload.hasWaited) {
      control.send(upload.id.receiver(), new Preparing(upload.id.downloadId()));
    }
    server.accept(upload.id.receiver(), upload.request);
  }
}
