package org.baton.core.member.restart;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.baton.api.Snapshot;
import org.baton.core.member.transfer.FileTransfer;
import org.baton.core.member.transfer.MonitoredExport;
import org.baton.core.platform.Disk;
import org.baton.core.platform.ProgressDisk;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Copies what this member lacks of a history, one file at a time, and serves its own files. */
final class HistoryCopier {
  private static final Logger LOG = PlainTextLogger.getLogger(HistoryCopier.class);

  private final LocalMember local;
  private final DiskQueue diskQueue;
  private final DiskWatchdog watchdog;
  private final FileTransfer<StoredFile> transfer;

  private Inventory inventory = Inventory.EMPTY;
  private Inventory spooled = Inventory.EMPTY;
  private @Nullable SpoolOverlay overlay;
  private Inventory.@Nullable Extent onlySnapshot;
  private PooledHistory.@Nullable Offer download;

  /** Is kept between copies, because its first use reads the size of every history file. */
  private @Nullable HistoryRetention retention;

  private volatile Runnable onTrimProgress = () -> {};
  private boolean copying;
  private boolean failed;

  private int failedDownloadCount;
  private int lastDownloadId;

  /** {@code onStaleInventory} gets the message of a {@link StaleInventoryException}. */
  HistoryCopier(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      Consumer<String> onStaleInventory) {
    this.local = local;
    this.diskQueue =
        new DiskQueue(local.platform(), context.require(Clock.SERVICE), protocolExecutor);
    this.watchdog = new DiskWatchdog(context, local, "copying a file");
    this.transfer =
        new FileTransfer<>(
            context,
            local,
            protocolExecutor,
            StoredFile.class,
            Integer.MAX_VALUE,
            file ->
                prepareExport(
                    file, it -> protocolExecutor.execute(() -> onStaleInventory.accept(it))));
    transfer.setExportExecutors(_ -> Optional.of(local.platform().getDiskExecutor()));
  }

  private Snapshot prepareExport(StoredFile file, Consumer<String> onStaleInventory) {
    DiskWatchdog.Task task = watchdog.startExport();
    Snapshot writer =
        output -> {
          try (task) {
            openDirectory(task).exportFile(file, task.watchWrites(output));
          } catch (StaleInventoryException e) {
            onStaleInventory.accept(String.valueOf(e.getMessage()));
            throw e;
          }
        };
    return new MonitoredExport(writer, () -> watchdog.isProgressing(task));
  }

  /** Tells whether this member can neither serve nor store the files of its inventory. */
  boolean isDiskHung() {
    return watchdog.isHung();
  }

  boolean wasDiskSlow() {
    return watchdog.wasSlow();
  }

  Inventory getInventory() {
    return inventory;
  }

  void setInventory(Inventory found) {
    inventory = found;
  }

  /** Tells whether the last file could not be stored. */
  boolean hasFailed() {
    return failed;
  }

  /**
   * Returns true if the data directory has caught up with {@code history}, and otherwise copies
   * files until a failure.
   */
  boolean copyTail(PooledHistory history) {
    List<PooledHistory.Offer> offers = history.listTailOffers(inventory);
    if (!offers.isEmpty() && !copying) {
      StoredHistory.assemble(history.listExtents(inventory))
          .map(it -> it.extents().getFirst())
          .filter(it -> !it.equals(onlySnapshot))
          .ifPresent(this::deleteFilesBefore);
    }
    copyFile(
        offers,
        history,
        getDisk(),
        added -> {
          inventory = inventory.merge(added);
          copyTail(history);
        });
    return offers.isEmpty();
  }

  /** Returns the replay of {@code history}, once the files that the directory lacks are spooled. */
  Optional<ArchiveReplay> prepareReplay(PooledHistory history) {
    if (overlay == null) {
      overlay = new SpoolOverlay(local.platform());
    }
    Inventory readable = inventory.cutAt(history.generation(), history.end()).merge(spooled);
    Optional<StoredHistory> stored = StoredHistory.assemble(history.listExtents(readable));
    List<PooledHistory.Offer> offers = history.listOffers(stored.map(StoredHistory::getEnd));
    copyFile(
        offers,
        history,
        overlay,
        added -> {
          spooled = spooled.merge(added);
          prepareReplay(history);
        });
    if (copying) {
      return Optional.empty();
    }
    if (stored.orElseThrow().getEnd().isAfter(history.end())) {
      // The spooled files are from an earlier attempt, whose longest archive no longer answers.
      deleteSpooledFiles();
      return Optional.empty();
    }
    return Optional.of(new ArchiveReplay(overlay, stored.get()));
  }

  /** Ends all transfers, and deletes their spool files. */
  void close() {
    transfer.close();
    deleteSpooledFiles();
  }

  /** Frees space for a tail that another disk of the same size has room for. */
  private void deleteFilesBefore(Inventory.Extent snapshot) {
    List<Inventory.Extent> superseded = inventory.listSuperseded(snapshot);
    inventory = inventory.remove(superseded);
    onlySnapshot = snapshot;
    copying = true;
    DiskWatchdog.Task task = watchdog.startTask();
    DataDirectory directory = openDirectory(task);
    runDiskTask(
        task,
        () -> {
          long epochSeconds = local.platform().getEpochSeconds();
          directory.retireArchives(superseded, epochSeconds);
          directory.deleteSpareSnapshot(snapshot, epochSeconds);
          return snapshot;
        },
        _ -> {});
  }

  /**
   * Does nothing during another copy, unless its source has turned out slower than another. A
   * failed download is repeated with the next offer.
   */
  private void copyFile(
      List<PooledHistory.Offer> offers,
      PooledHistory history,
      Disk target,
      Consumer<Inventory> onCopied) {
    List<PooledHistory.Offer> fastOffers =
        offers.stream().filter(it -> !history.isSlow(it.member())).toList();
    boolean isOvertaken =
        download != null
            && history.isSlow(download.member())
            && !fastOffers.isEmpty()
            && failedDownloadCount < fastOffers.size();
    if (offers.isEmpty() || (copying && !isOvertaken)) {
      return;
    }
    copying = true;
    PooledHistory.Offer offer =
        Stream.concat(fastOffers.stream(), offers.stream())
            .distinct()
            .toList()
            .get(failedDownloadCount % offers.size());
    int downloadId = ++lastDownloadId;
    download = offer;
    LOG.debug("{} copies {} from {}", local.self(), offer.file(), offer.member());
    transfer.download(
        offer.member(),
        offer.file(),
        FileTransfer.Priority.FOREGROUND,
        input -> {
          if (downloadId != lastDownloadId) {
            closeQuietly(input);
            return;
          }
          download = null;
          DiskWatchdog.Task task = watchdog.startTask();
          runDiskTask(
              task,
              () -> {
                trimHistory(task);
                return new DataDirectory(target, task::recordProgress)
                    .importFile(
                        offer.file(),
                        history.generation(),
                        local,
                        new ProgressInputStream(input, task::recordProgress));
              },
              onCopied);
        },
        reason -> {
          if (downloadId == lastDownloadId) {
            onDownloadFailed(reason);
          }
        });
  }

  /** Blocks. One copy runs at a time. */
  private void trimHistory(DiskWatchdog.Task task) throws IOException {
    onTrimProgress = task::recordProgress;
    if (retention == null) {
      var disk = new ProgressDisk(getDisk(), () -> onTrimProgress.run());
      retention = new HistoryRetention(disk, local.config(), local.platform()::nanoTime);
    }
    retention.trimHistory(0);
  }

  private DataDirectory openDirectory(DiskWatchdog.Task task) {
    return new DataDirectory(getDisk(), task::recordProgress);
  }

  private <T> void runDiskTask(DiskWatchdog.Task task, Callable<T> work, Consumer<T> onSuccess) {
    diskQueue.run(
        () -> {
          try (task) {
            return work.call();
          }
        },
        result -> {
          copying = false;
          failed = false;
          onSuccess.accept(result);
        },
        cause -> {
          if (!failed) {
            LOG.warn("{} cannot store a file for the restart: {}", local.self(), cause.toString());
          }
          copying = false;
          failed = true;
        });
  }

  private void onDownloadFailed(String reason) {
    LOG.warn("{} cannot download a file for the restart: {}", local.self(), reason);
    failedDownloadCount++;
    download = null;
    copying = false;
  }

  private void deleteSpooledFiles() {
    closeQuietly(overlay);
    overlay = null;
    spooled = Inventory.EMPTY;
  }

  private static void closeQuietly(@Nullable Closeable spool) {
    try {
      if (spool != null) {
        spool.close();
      }
    } catch (IOException e) {
      LOG.warn("cannot close a spool file", e);
    }
  }

  private Disk getDisk() {
    return local.platform().getDisk().orElseThrow();
  }
}
