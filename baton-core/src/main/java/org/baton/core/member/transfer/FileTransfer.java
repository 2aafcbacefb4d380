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

  /** Determines how many bytes a download may queue on its path. */
  public enum Priority {
    FOREGROUND,
    BACKGROUND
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
  private final int maxUploadCount;
  private final Function<F, Snapshot> capturer;
  private final ChunkTransfer transfer;
  private final Clock clock;
  private final Timer expiryTimer;
  private final List<Export> exports = new ArrayList<>();
  private final Map<Content, Runnable> completions = new HashMap<>();
  private Function<F, Optional<Executor>> exportExecutors;
  private long silenceTimeoutNanos = IDLE_TIMEOUT_NANOS;
  private long lastExportId;
  private boolean closed;

  /**
   * This member refuses a download while it serves {@code maxUploadCount} others. {@code capturer}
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
    this.maxUploadCount = maxUploadCount;
    this.capturer = capturer;
    this.exportExecutors = _ -> Optional.of(local.platform().getBackgroundExecutor());
    this.transfer = new ChunkTransfer(context, local, protocolExecutor, new TransferEvents());
    this.clock = context.require(Clock.SERVICE);
    this.expiryTimer = new Timer(context, this::expireIdleExports);
  }

  /**
   * Replaces the background executor for reading each of this member's files. An empty result of
   * {@code selector} refuses the download.
   */
  public void setExportExecutors(Function<F, Optional<Executor>> selector) {
    exportExecutors = selector;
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
    int windowChunks = priority == Priority.BACKGROUND ? 1 : Download.MAX_WINDOW_CHUNKS;
    var limits = new Download.Limits(IDLE_TIMEOUT_NANOS, silenceTimeoutNanos, windowChunks);
    transfer.startDownload(content, source, limits, (_, reason) -> content.fail(reason));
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

  /** A receiver that has crashed, or whose release was lost, soon stops counting. */
  private boolean canStartExport() {
    long minNanos = clock.getNanos() - TimingConfig.DEFAULT.getStallTimeoutNanos();
    return exports.stream().filter(it -> it.requestedNanos > minNanos).count() < maxUploadCount;
  }

  private @Nullable Export tryStartExport(Peer receiver, ContentKey.File key) {
    F file = decodeFile(key.encodedId());
    Optional<Executor> executor = exportExecutors.apply(file);
    if (executor.isEmpty() || !canStartExport()) {
      return null;
    }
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
