package org.baton.core.member.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.slf4j.Logger;

/**
 * Reads the data directory of a starting member. If its sync hangs, it is read without one, and
 * answers as damaged. A directory does not answer before its read, however long that takes, because
 * it may have the only complete archive.
 */
final class DirectoryReader {
  private static final Logger LOG = PlainTextLogger.getLogger(DirectoryReader.class);
  private static final long SYNC_TIMEOUT_SECONDS = 5;

  private final LocalMember local;
  private final DiskQueue syncedQueue;
  private final DiskQueue unsyncedQueue;
  private final Timer syncTimer;
  private final DiskWatchdog watchdog;
  private final Runnable onAuthorization;

  /** Set by the one of the two reads whose result counts. Only the synced one changes files. */
  private final AtomicBoolean decided = new AtomicBoolean();

  private Consumer<DirectoryContents> onRead = _ -> {};
  private Runnable onProgress = () -> {};

  /** {@code onAuthorization} runs on the disk's thread, even if the member is closing. */
  DirectoryReader(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      Runnable onAuthorization) {
    this.onAuthorization = onAuthorization;
    Clock clock = context.require(Clock.SERVICE);
    this.local = local;
    this.syncedQueue = new DiskQueue(local.platform(), clock, protocolExecutor);
    this.unsyncedQueue = new DiskQueue(local.platform(), clock, protocolExecutor);
    this.syncTimer = new Timer(context, this::readWithoutSync);
    this.watchdog = new DiskWatchdog(context, local, "reading it");
  }

  /** Calls {@code onSuccess} or {@code onFailure} at most once. */
  void readContents(Consumer<DirectoryContents> onSuccess, Consumer<Throwable> onFailure) {
    DiskWatchdog.Task task = watchdog.startTask();
    onProgress = task::recordProgress;
    onRead =
        contents -> {
          task.close();
          onSuccess.accept(contents);
        };
    syncTimer.schedule(SECONDS.toNanos(SYNC_TIMEOUT_SECONDS));
    syncedQueue.run(
        this::syncAndRead,
        contents -> {
          syncTimer.cancel();
          contents.ifPresent(onRead);
        },
        cause -> {
          task.close();
          onFailure.accept(cause);
        });
  }

  private DataDirectory openDirectory() {
    return new DataDirectory(local.platform().getDisk().orElseThrow(), onProgress);
  }

  private Optional<DirectoryContents> syncAndRead() throws IOException {
    DataDirectory directory = openDirectory();
    // A process that crashed may have left a record that is visible, but not durable.
    directory.tryRead(directory::syncDirectory);
    if (decided.getAndSet(true)) {
      return Optional.empty();
    }
    DirectoryContents contents = DirectoryContents.read(directory, local);
    if (contents.isFoundingAuthorized()) {
      onAuthorization.run();
    }
    return Optional.of(contents);
  }

  private void readWithoutSync() {
    if (decided.get()) {
      return;
    }
    DataDirectory directory = openDirectory();
    unsyncedQueue.run(
        () -> {
          directory.recordReadFailure(
              new IOException("a sync has not returned for " + SYNC_TIMEOUT_SECONDS + " s"));
          return DirectoryContents.read(directory, local);
        },
        contents -> {
          if (contents.record().isPresent() && !decided.getAndSet(true)) {
            onRead.accept(contents);
          }
        },
        cause ->
            LOG.error(
                "{} waits for the sync of its data directory: {}", local.self(), cause.toString()));
  }
}
