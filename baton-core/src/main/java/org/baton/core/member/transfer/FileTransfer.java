package org.baton.core.member.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.api.Snapshot;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Serves and downloads files, or parts of them. It works without a group.
 *
 * @param <F> identifies a file: a record, or a sealed interface of records
 */
public final class FileTransfer<F> {
  /** Ends a download without progress, and deletes a spooled file without requests. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Waiting receivers get a turn or a refusal within this time, however slow the others are. */
  private static final long MAX_TURN_NANOS = TimingConfig.DEFAULT.getProbationNanos();

  /** Determines how many bytes a download may queue on its path. */
  public enum Priority {
    FOREGROUND,
    BACKGROUND;

    /** Returns a window of a constant size. */
    public ChunkWindow createWindow() {
      return ChunkWindow.createFixed(this == BACKGROUND ? 1 : Download.MAX_WINDOW_CHUNKS);
    }
  }

  private static final class Export {
    final Peer receiver;
    final ContentKey fileKey;
    final Content content;
    long requestedNanos;
    BooleanSupplier hasProgress = () -> false;

    Export(Peer receiver, ContentKey fileKey, Content content) {
      this.receiver = receiver;
      this.fileKey = fileKey;
      this.content = content;
    }
  }

  private final Executor protocolExecutor;
  private final Codec<F> codec;
  private final UploadQueue queue;
  private final Function<F, Snapshot> capturer;
  private final ChunkTransfer transfer;
  private final Clock clock;
  private final Timer expiryTimer;
  private final List<Export> exports = new ArrayList<>();
  private final Map<Content, Runnable> completions = new HashMap<>();
  private Function<F, Optional<Executor>> exportExecutors;
  private long silenceTimeoutNanos = IDLE_TIMEOUT_NANOS;
  private Predicate<Peer> isUrgent = _ -> false;
  private long exportStartNanos;
  private long lastExportId;
  private boolean closed;

  /**
   * This member queues a download while it serves {@code maxUploadCount} others. {@code capturer}
   * runs on the protocol thread, and its result on a background thread. That must be a {@link
   * MonitoredExport} if a receiver should wait for longer than the idle timeout for one chunk.
   */
  public FileTransfer(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      Class<F> fileType,
      int maxUploadCount,
      Function<F, Snapshot> capturer) {
    this.protocolExecutor = protocolExecutor;
    this.codec = Codec.of(fileType);
    this.capturer = capturer;
    this.exportExecutors = _ -> Optional.of(local.platform().getBackgroundExecutor());
    this.transfer = new ChunkTransfer(context, local, protocolExecutor, new TransferEvents());
    this.clock = context.require(Clock.SERVICE);
    this.expiryTimer = new Timer(context, this::expireIdleExports);
    // A receiver that has crashed, or whose release was lost, soon stops counting.
    var policy =
        new UploadQueue.Policy(
            maxUploadCount,
            TimingConfig.DEFAULT.getStallTimeoutNanos(),
            MAX_TURN_NANOS,
            false,
            (receiver, _) -> isUrgent.test(receiver) ? 0 : 1,
            this::canAnswer);
    this.queue = transfer.createQueue(context, policy);
  }

  /**
   * Replaces the background executor for reading each of this member's files. An empty result of
   * {@code selector} delays the download, or refuses it if no export has started for 3 s.
   */
  public void setExportExecutors(Function<F, Optional<Executor>> selector) {
    exportExecutors = selector;
  }

  /** The receivers that meet {@code condition} precede the others in the queue. */
  public void setUrgentReceivers(Predicate<Peer> condition) {
    isUrgent = condition;
  }

  /** Ends a download sooner if its source answers nothing, for a caller that has other sources. */
  public void setSilenceTimeout(long timeoutNanos) {
    silenceTimeoutNanos = timeoutNanos;
  }

  /** Calls one of the callbacks, unless this object is closed. The caller closes the stream. */
  public void download(
      Peer source,
      F file,
      Priority priority,
      Consumer<InputStream> onComplete,
      Consumer<String> onFailure) {
    download(source, file, priority.createWindow(), onComplete, onFailure, _ -> true);
  }

  /**
   * {@code keepsWaiting} receives the download's position in the source's queue repeatedly, and 0
   * at its turn. If it returns false, the download ends without a callback.
   */
  public void download(
      Peer source,
      F file,
      ChunkWindow window,
      Consumer<InputStream> onComplete,
      Consumer<String> onFailure,
      IntPredicate keepsWaiting) {
    if (closed) {
      return;
    }
    ContentKey key = new ContentKey.File(HexFormat.of().formatHex(codec.encode(file)));
    Content content = transfer.createContent(key);
    content.enableMemoryFallback();
    Runnable release = () -> protocolExecutor.execute(() -> content.fail("it was read"));
    completions.put(
        content,
        () -> {
          transfer.sendRelease(source, key);
          String failure = content.getFailure();
          if (failure == null) {
            onComplete.accept(content.openStream(release));
          } else {
            onFailure.accept(failure);
          }
        });
    var limits = new Download.Limits(IDLE_TIMEOUT_NANOS, silenceTimeoutNanos, window);
    transfer
        .startDownload(content, source, limits, (_, reason) -> content.fail(reason))
        .setWaitListener(
            answer -> {
              if (!keepsWaiting.test(answer.queuePosition())) {
                completions.remove(content);
                transfer.sendRelease(source, key);
                content.fail("its source is busy");
              }
            });
  }

  /** Ends all transfers, and deletes the spooled files. */
  public void close() {
    closed = true;
    completions.clear();
    transfer.close();
  }

  private @Nullable Export findExport(Peer receiver, ContentKey key) {
    return exports.stream()
        .filter(it -> it.receiver.equals(receiver))
        .filter(it -> it.fileKey.equals(key) || it.content.getKey().equals(key))
        .findFirst()
        .orElse(null);
  }

  /** A source whose reads hang refuses its queue, which then asks other sources. */
  private boolean canAnswer(ContentKey key) {
    return clock.getNanos() - exportStartNanos >= MAX_TURN_NANOS
        || exportExecutors.apply(decodeFile(((ContentKey.File) key).encodedId())).isPresent();
  }

  private @Nullable Export tryStartExport(Peer receiver, ContentKey.File key) {
    F file = decodeFile(key.encodedId());
    Optional<Executor> executor = exportExecutors.apply(file);
    if (executor.isEmpty()) {
      return null;
    }
    exportStartNanos = clock.getNanos();
    Content content = transfer.createContent(new ContentKey.Export(++lastExportId));
    content.enableMemoryFallback();
    Export export = new Export(receiver, key, content);
    Snapshot snapshot = capturer.apply(file);
    if (snapshot instanceof MonitoredExport monitored) {
      export.hasProgress = monitored.hasProgress();
    }
    content.produce(executor.get(), snapshot::writeTo);
    expiryTimer.scheduleIfIdle(IDLE_TIMEOUT_NANOS);
    exports.add(export);
    return export;
  }

  private F decodeFile(String encodedId) {
    try {
      return codec.decode(HexFormat.of().parseHex(encodedId));
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException("the id of a file is not hexadecimal", e);
    }
  }

  private void expireIdleExports() {
    for (Export export : List.copyOf(exports)) {
      if (clock.getNanos() - export.requestedNanos >= IDLE_TIMEOUT_NANOS) {
        export.content.fail("it expired");
      }
    }
    if (!exports.isEmpty()) {
      expiryTimer.schedule(IDLE_TIMEOUT_NANOS);
    }
  }

  private final class TransferEvents implements ChunkTransfer.Owner {
    @Override
    public @Nullable Content findContent(Peer receiver, ContentKey key) {
      Export export = closed ? null : findExport(receiver, key);
      if (export == null && key instanceof ContentKey.File file && !closed) {
        export = tryStartExport(receiver, file);
      }
      if (export == null) {
        return null;
      }
      export.requestedNanos = clock.getNanos();
      return export.content;
    }

    @Override
    public @Nullable UploadQueue findQueue(Peer receiver, ContentKey key) {
      if (closed || !(key instanceof ContentKey.File file)) {
        return null;
      }
      // A malformed id must throw in the handler of its message, and not in its turn.
      decodeFile(file.encodedId());
      return queue;
    }

    @Override
    public boolean isPreparing(Content content) {
      return !content.isComplete()
          && exports.stream()
              .anyMatch(it -> it.content == content && it.hasProgress.getAsBoolean());
    }

    @Override
    public void onReleased(Peer receiver, ContentKey key) {
      Export export = findExport(receiver, key);
      if (export != null) {
        export.content.fail("it was released");
      }
    }

    @Override
    public void onSettled(Content content) {
      exports.removeIf(export -> export.content.getFailure() != null);
      Runnable completion = completions.remove(content);
      if (completion != null) {
        completion.run();
      }
    }
  }
}
