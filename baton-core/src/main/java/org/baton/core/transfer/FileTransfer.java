package org.baton.core.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Serves and downloads files whose bytes never change. It works without a group.
 *
 * @param <F> identifies a file: a record, or a sealed interface of records
 */
public final class FileTransfer<F> {
  /** Ends a download without progress, and deletes a spooled file without requests. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Reads a file of this member, on a background thread. */
  @FunctionalInterface
  public interface Exporter<F> {
    void exportFile(F file, OutputStream output) throws IOException;
  }

  private final Executor protocolExecutor;
  private final Codec<F> codec;
  private final Exporter<F> exporter;
  private final ChunkTransfer transfer;
  private final Timer expiryTimer;
  private final Map<F, Content> exports = new LinkedHashMap<>();
  private final Set<F> recentRequests = new HashSet<>();
  private final Map<Content, Runnable> completions = new HashMap<>();
  private boolean closed;

  public FileTransfer(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      Class<F> fileType,
      Exporter<F> exporter) {
    this.protocolExecutor = protocolExecutor;
    this.codec = Codec.of(fileType);
    this.exporter = exporter;
    this.transfer = new ChunkTransfer(context, local, protocolExecutor, new TransferEvents());
    this.expiryTimer = new Timer(context, this::expireIdleExports);
  }

  /** Calls one of the callbacks, unless this object is closed. The caller closes the stream. */
  public void download(
      Peer source, F file, Consumer<InputStream> onComplete, Consumer<String> onFailure) {
    if (closed) {
      return;
    }
    Content content = transfer.createContent(createKey(file));
    Runnable release = () -> protocolExecutor.execute(() -> content.fail("it was read"));
    completions.put(
        content,
        () -> {
          String failure = content.getFailure();
          if (failure == null) {
            onComplete.accept(content.openStream(release));
          } else {
            onFailure.accept(failure);
          }
        });
    transfer.startDownload(
        content, source, IDLE_TIMEOUT_NANOS, (_, reason) -> content.fail(reason));
  }

  /** Ends all transfers, and deletes the spooled files. */
  public void close() {
    closed = true;
    completions.clear();
    transfer.close();
  }

  private ContentKey createKey(F file) {
    return new ContentKey.File(HexFormat.of().formatHex(codec.encode(file)));
  }

  private Content startExport(F file) {
    Content content = transfer.createContent(createKey(file));
    content.produce(output -> exporter.exportFile(file, output));
    expiryTimer.scheduleIfIdle(IDLE_TIMEOUT_NANOS);
    return content;
  }

  private void expireIdleExports() {
    exports.forEach(
        (file, content) -> {
          if (!recentRequests.contains(file)) {
            content.fail("it expired");
          }
        });
    exports.values().removeIf(content -> content.getFailure() != null);
    recentRequests.clear();
    if (!exports.isEmpty()) {
      expiryTimer.schedule(IDLE_TIMEOUT_NANOS);
    }
  }

  private final class TransferEvents implements ChunkTransfer.Owner {
    @Override
    public @Nullable Content findContent(ContentKey key) {
      if (closed || !(key instanceof ContentKey.File(String encodedId))) {
        return null;
      }
      F file = decodeFile(encodedId);
      recentRequests.add(file);
      return exports.computeIfAbsent(file, FileTransfer.this::startExport);
    }

    @Override
    public void onSettled(Content content) {
      Runnable completion = completions.remove(content);
      if (completion != null) {
        completion.run();
      }
    }

    private F decodeFile(String encodedId) {
      try {
        return codec.decode(HexFormat.of().parseHex(encodedId));
      } catch (IllegalArgumentException e) {
        throw new MalformedMessageException("the id of a file is not hexadecimal", e);
      }
    }
  }
}
