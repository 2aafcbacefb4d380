package org.baton.core.member.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.baton.core.system.Checksums.computeChecksum;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.baton.api.Peer;
import org.baton.core.platform.Platform;
import org.baton.core.system.BulkChannel;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.codec.Since;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Serves and downloads {@link Content} for one module. Create it in the module's constructor.
 *
 * <p>The receiver drives a transfer: it requests a window of chunks, and repeats what a {@link
 * Probe} shows to be lost. The source only remembers requests for chunks that it does not have yet,
 * and answers them as soon as it does. Content can therefore be relayed while it is produced or
 * downloaded.
 */
final class ChunkTransfer {
  /** The owning module. */
  interface Owner {
    /** Returns the content to serve for {@code key}, or null if there is none. */
    @Nullable Content findContent(Peer receiver, ContentKey key);

    /** Returns the queue for a download that starts with {@code key}, or null to serve it now. */
    default @Nullable UploadQueue findQueue(Peer receiver, ContentKey key) {
      return null;
    }

    /** A receiver has called {@link ChunkTransfer#sendRelease}. The message can be lost. */
    default void onReleased(Peer receiver, ContentKey key) {}

    /** Tells whether a receiver should wait for {@code content}, whose next chunk is pending. */
    default boolean isPreparing(Content content) {
      return false;
    }

    /** Tells whether receivers should count this source as absent, and not as refusing. */
    default boolean isLeaving() {
      return false;
    }

    /** The content is complete, or has failed. Either ends its download. */
    void onSettled(Content content);
  }

  sealed interface Control {}

  /** With {@code sendsRelease}, a {@link Release} follows a snapshot too, as it does any file. */
  record Request(
      long downloadId, ContentKey key, List<Integer> chunkIndices, @Since(3) boolean sendsRelease)
      implements Control {}

  record Unavailable(long downloadId, String reason, boolean isLeaving) implements Control {}

  /**
   * Tells the receiver to wait.
   *
   * @param queuePosition counts from 1 while the download waits in an {@link UploadQueue}, else 0
   * @param referralIds the members that have received the content last, and can serve it too
   */
  record Preparing(long downloadId, @Since(3) int queuePosition, @Since(3) List<Long> referralIds)
      implements Control {
    Preparing(long downloadId) {
      this(downloadId, 0, List.of());
    }
  }

  /** Its reply queues behind the chunks, so it tells a lost chunk from one on a slow link. */
  record Probe(long downloadId, int requestCount) implements Control {}

  /** Answers a {@link Probe} at once, which tells a slow source from an unreachable one. */
  record Reachable(long downloadId) implements Control {}

  record Release(ContentKey key) implements Control {}

  sealed interface BulkHeader {}

  record ChunkHeader(long downloadId, ContentKey key, int chunkIndex, int checksum)
      implements BulkHeader {}

  record ProbeReply(Probe probe) implements BulkHeader {}

  private record WaitingRequest(Peer receiver, long downloadId, int chunkIndex) {}

  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  private final Platform platform;
  private final Executor protocolExecutor;
  private final Owner owner;
  private final Clock clock;
  private final Channel<Control> control;
  private final BulkChannel<BulkHeader> chunks;
  private final Timer timer;
  private final Counters.Counter sentBytes;
  private final Counters.Counter corruptChunks;
  private final Map<Content, Set<WaitingRequest>> waitingRequests = new LinkedHashMap<>();
  private final Map<Long, Download> downloads = new TreeMap<>();
  private final List<UploadQueue> queues = new ArrayList<>();

  /** Includes failed content, whose background deletion a shutdown can cancel. */
  private final List<Content> openContents = new ArrayList<>();

  private long lastDownloadId;

  ChunkTransfer(ModuleContext context, LocalMember local, Executor protocolExecutor, Owner owner) {
    this.platform = local.platform();
    this.protocolExecutor = protocolExecutor;
    this.owner = owner;
    clock = context.require(Clock.SERVICE);
    control = new Channel<>(context, ChannelIds.TRANSFER_CONTROL, Control.class, this::onControl);
    chunks =
        new BulkChannel<>(context, ChannelIds.TRANSFER_CHUNKS, BulkHeader.class, this::onBulkFrame);
    timer = new Timer(context, this::onTick);
    sentBytes = local.counters().register("transfer_bytes_sent");
    corruptChunks = local.counters().register("transfer_chunks_corrupt");
    context.subscribe(Transport.SERVICE, this::onPeerDown);
  }

  /** Creates a result for {@link Owner#findQueue}. Call it in the module's constructor. */
  UploadQueue createQueue(ModuleContext context, UploadQueue.Policy policy) {
    var queue = new UploadQueue(context, policy, control, this::serveRequest);
    queues.add(queue);
    return queue;
  }

  /** Creates empty content, which exists until it fails or this object is closed. */
  Content createContent(ContentKey key) {
    Content content = new Content(key, platform, protocolExecutor, this::onContentChanged);
    waitingRequests.put(content, new LinkedHashSet<>());
    openContents.removeIf(Content::isClosed);
    openContents.add(content);
    return content;
  }

  /** Starts to download the missing chunks of {@code content}, replacing an earlier download. */
  Download startDownload(
      Content content, Peer source, Download.Limits limits, Download.FailureHandler onFailure) {
    cancelDownload(content);
    Download download =
        new Download(++lastDownloadId, content, source, limits, onFailure, clock.getNanos());
    downloads.put(download.getId(), download);
    download.requestNewChunks(control, clock.getNanos());
    timer.scheduleIfIdle(TICK_NANOS);
    return download;
  }

  void cancelDownload(Content content) {
    downloads.values().removeIf(download -> download.getContent() == content);
  }

  /** Tells {@code source} that this member has finished with the content. */
  void sendRelease(Peer source, ContentKey key) {
    control.send(source, new Release(key));
  }

  /** Deletes all content, on the calling thread. */
  void close() {
    openContents.forEach(Content::close);
    waitingRequests.clear();
    downloads.clear();
    queues.forEach(UploadQueue::clear);
  }

  private void onControl(Peer source, Control message) {
    switch (message) {
      case Request request -> onRequest(source, request);
      case Probe probe -> onProbe(source, probe);
      case Reachable(long downloadId) -> {
        Download download = findDownload(source, downloadId);
        if (download != null) {
          download.markReachable();
        }
      }
      case Release(ContentKey key) -> {
        owner.onReleased(source, key);
        queues.forEach(it -> it.releaseKey(source, key));
      }
      case Preparing preparing -> {
        Download download = findDownload(source, preparing.downloadId());
        if (download != null) {
          download.recordAnswer(preparing, clock.getNanos());
        }
      }
      case Unavailable unavailable -> {
        Download download = findDownload(source, unavailable.downloadId());
        if (download != null) {
          failDownload(
              download,
              unavailable.isLeaving() ? Download.Failure.UNREACHABLE : Download.Failure.REFUSED,
              unavailable.reason());
        }
      }
    }
  }

  private void onProbe(Peer receiver, Probe probe) {
    control.send(receiver, new Reachable(probe.downloadId()));
    for (UploadQueue queue : queues) {
      queue.recordContact(receiver, probe.downloadId());
      if (queue.reportPosition(receiver, probe.downloadId())) {
        return;
      }
    }
    chunks.send(receiver, new ProbeReply(probe), new byte[0]);
  }

  private void onRequest(Peer receiver, Request request) {
    if (request.chunkIndices().size() > Download.MAX_WINDOW_CHUNKS
        || request.chunkIndices().stream().anyMatch(chunkIndex -> chunkIndex < 0)) {
      throw new MalformedMessageException(receiver + " sent the invalid " + request);
    }
    queues.forEach(it -> it.recordContact(receiver, request.downloadId()));
    UploadQueue queue = owner.findQueue(receiver, request.key());
    if (queue == null) {
      serveRequest(receiver, request);
    } else {
      queue.addRequest(receiver, request);
    }
  }

  private void serveRequest(Peer receiver, Request request) {
    Content content = owner.findContent(receiver, request.key());
    if (content == null) {
      refuseDownload(receiver, request.downloadId(), "it does not offer the content");
      return;
    }
    if (owner.isPreparing(content)) {
      control.send(receiver, new Preparing(request.downloadId()));
    }
    for (int chunkIndex : request.chunkIndices()) {
      WaitingRequest waiting = new WaitingRequest(receiver, request.downloadId(), chunkIndex);
      if (!tryAnswer(content, waiting)) {
        requireNonNull(waitingRequests.get(content)).add(waiting);
      }
    }
  }

  private void refuseDownload(Peer receiver, long downloadId, String reason) {
    control.send(receiver, new Unavailable(downloadId, reason, owner.isLeaving()));
    queues.forEach(it -> it.endUpload(receiver, downloadId));
  }

  private boolean tryAnswer(Content content, WaitingRequest request) {
    String failure = content.getFailure();
    if (failure != null) {
      refuseDownload(request.receiver(), request.downloadId(), failure);
      return true;
    }
    if (content.isStored(request.chunkIndex())) {
      content.readChunk(request.chunkIndex(), chunk -> sendChunk(content, request, chunk));
      return true;
    }
    return request.chunkIndex() >= content.getChunkCount();
  }

  private void sendChunk(Content content, WaitingRequest request, byte[] chunk) {
    sentBytes.add(chunk.length);
    ChunkHeader header =
        new ChunkHeader(
            request.downloadId(), content.getKey(), request.chunkIndex(), computeChecksum(chunk));
    chunks.send(request.receiver(), header, chunk);
    if (Spool.isLast(chunk)) {
      queues.forEach(
          it -> it.recordLastChunk(request.receiver(), request.downloadId(), request.chunkIndex()));
    }
  }

  private void onBulkFrame(Peer source, BulkHeader header, ByteBuf body) {
    switch (header) {
      case ChunkHeader chunk -> onChunk(source, chunk, body);
      case ProbeReply(Probe probe) -> {
        Download download = findDownload(source, probe.downloadId());
        if (download != null) {
          download.repeatLostRequests(control, probe);
        }
      }
    }
  }

  private void onChunk(Peer source, ChunkHeader header, ByteBuf body) {
    Download download = findDownload(source, header.downloadId());
    if (download == null || !download.expectsChunk(header.key(), header.chunkIndex())) {
      return;
    }
    byte[] chunk = ByteBufUtil.getBytes(body);
    if (chunk.length > Spool.CHUNK_BYTES || computeChecksum(chunk) != header.checksum()) {
      corruptChunks.increment();
      return;
    }
    download.recordChunk(header.key(), header.chunkIndex(), Spool.isLast(chunk), clock.getNanos());
    download.getContent().storeChunk(header.chunkIndex(), chunk);
  }

  private void onContentChanged(Content content) {
    Set<WaitingRequest> waiting =
        content.getFailure() == null
            ? waitingRequests.get(content)
            : waitingRequests.remove(content);
    if (waiting == null) {
      return;
    }
    waiting.removeIf(request -> tryAnswer(content, request));
    if (content.isComplete() || content.getFailure() != null) {
      cancelDownload(content);
      owner.onSettled(content);
      return;
    }
    for (Download download : downloads.values()) {
      if (download.getContent() == content) {
        download.requestNewChunks(control, clock.getNanos());
      }
    }
  }

  private void onTick() {
    long nowNanos = clock.getNanos();
    for (Download download : List.copyOf(downloads.values())) {
      if (!download.isStalled(nowNanos)) {
        download.sendProbeIfDue(control, nowNanos);
      } else if (download.isReachable()) {
        failDownload(download, Download.Failure.STALLED, "it stopped sending");
      } else {
        failDownload(download, Download.Failure.UNREACHABLE, "it does not answer");
      }
    }
    if (!downloads.isEmpty()) {
      timer.scheduleIfIdle(TICK_NANOS);
    }
  }

  private void onPeerDown(Peer peer) {
    for (Download download : List.copyOf(downloads.values())) {
      if (download.getSource().equals(peer)) {
        failDownload(download, Download.Failure.UNREACHABLE, "it is down");
      }
    }
  }

  private void failDownload(Download download, Download.Failure failure, String reason) {
    if (downloads.remove(download.getId()) != null) {
      download.reportFailure(failure, download.getSource() + ": " + reason);
    }
  }

  private @Nullable Download findDownload(Peer source, long downloadId) {
    Download download = downloads.get(downloadId);
    return download != null && download.getSource().equals(source) ? download : null;
  }
}
