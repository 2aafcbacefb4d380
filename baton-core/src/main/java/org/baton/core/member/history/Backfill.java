package org.baton.core.member.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.baton.api.Restart;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.state.Generation;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.storage.segment.FileCopy;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.Backoff;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.slf4j.Logger;

/**
 * Copies the history that precedes this member's newest archive, newest segment first, until it has
 * the whole generation or as much as it retains.
 */
final class Backfill {
  private static final Logger LOG = PlainTextLogger.getLogger(Backfill.class);
  private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Copies use the network and the disks for a quarter of the time. */
  private static final int IDLE_FACTOR = 3;

  /** No local archive has the entry at {@code end}, after which {@code archive} starts. */
  private record Gap(Archive archive, ArchivePosition end) {}

  private final ArchiveCatalog catalog;
  private final HistoryRetention retention;
  private final HistoryClient client;
  private final BooleanSupplier isSynced;
  private final Clock clock;
  private final DiskQueue diskQueue;
  private final Timer timer;
  private final Counters.Counter copiedSegments;
  private final Backoff backoff = new Backoff(SECONDS.toNanos(30));
  private volatile Generation generation = new Generation(0, 0);

  /** The last message of the earlier generations. */
  private volatile long inheritedIndex;

  private boolean isArchiving;
  private boolean isRunning;

  // Confined to the disk queue.
  private String newestName = "";
  private Optional<Archive> oldestArchive = Optional.empty();

  /** {@code isSynced} tells whether this member's archive has a snapshot and keeps up. */
  Backfill(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      HistoryRetention retention,
      HistoryClient client,
      BooleanSupplier isSynced) {
    this.catalog = new ArchiveCatalog(local.platform().getDisk().orElseThrow());
    this.retention = retention;
    this.client = client;
    this.isSynced = isSynced;
    this.clock = context.require(Clock.SERVICE);
    this.diskQueue = new DiskQueue(local.platform(), clock, protocolExecutor);
    this.timer = new Timer(context, this::startNextCopy);
    this.copiedSegments = local.counters().register("history_segments_copied");
  }

  void setArchiving(Durability durability, boolean value) {
    generation = durability.identifyGeneration();
    inheritedIndex = durability.restart().map(Restart::recoveredIndex).orElse(0L);
    isArchiving = value;
    if (isArchiving && !isRunning) {
      startNextCopy();
    }
  }

  private void startNextCopy() {
    isRunning = isArchiving;
    if (isArchiving && isSynced.getAsBoolean()) {
      diskQueue.run(
          this::findGap,
          gap -> gap.ifPresentOrElse(this::requestSegment, this::scheduleCheck),
          this::onDiskFailure);
    } else if (isArchiving) {
      scheduleCheck();
    }
  }

  private void requestSegment(Gap gap) {
    client.sendRequest(
        new HistoryRequest.Segment(generation, gap.end()),
        (reply, timing) -> {
          long startNanos = clock.getNanos() - timing.durationNanos();
          diskQueue.run(
              () -> storeSegment(gap, reply),
              isRetained -> {
                backoff.reset();
                copiedSegments.add(isRetained ? 1 : 0);
                timer.schedule(IDLE_FACTOR * (clock.getNanos() - startNanos));
              },
              this::onDiskFailure);
        },
        _ -> scheduleRetry());
  }

  private void onDiskFailure(Throwable cause) {
    LOG.warn("cannot copy the earlier history: {}", cause.toString());
    scheduleRetry();
  }

  private void scheduleRetry() {
    timer.schedule(backoff.recordAttempt(CHECK_INTERVAL_NANOS));
  }

  private void scheduleCheck() {
    timer.schedule(CHECK_INTERVAL_NANOS);
  }

  /** Blocks. A search that has ended starts again with this member's next archive. */
  private Optional<Gap> findGap() throws IOException {
    Archive newest =
        catalog.listArchives().stream()
            .filter(it -> ArchiveCatalog.getGeneration(it).equals(generation))
            .max(Comparator.comparing(Archive::getName))
            .orElseThrow();
    Optional<Archive> next =
        newest.getName().equals(newestName) ? oldestArchive : Optional.of(newest.includeHistory());
    newestName = newest.getName();
    oldestArchive = Optional.empty();
    Optional<Gap> gap = Optional.empty();
    while (next.isPresent()) {
      ArchivePosition start = next.get().getStart();
      if (start.lastIndex() <= inheritedIndex) {
        return Optional.empty();
      }
      gap = Optional.of(new Gap(next.get(), start));
      next = catalog.findArchiveWithEntry(generation, start);
    }
    oldestArchive = gap.map(Gap::archive);
    return gap;
  }

  /** Blocks. Returns false, and ends the search, if the retention has no room for the segment. */
  private boolean storeSegment(Gap gap, InputStream reply) throws IOException {
    try (DataInputStream input = new DataInputStream(reply)) {
      if (retention.hasSpaceForSegment() && gap.archive().getStart().equals(gap.end())) {
        long retiredSeconds = input.readLong();
        long ageSeconds = input.readLong();
        retention.recordCopy(
            FileCopy.importHistory(input, gap.archive(), retiredSeconds), ageSeconds);
      }
    }
    retention.trimHistory(0);
    boolean isRetained = gap.archive().findSegmentFrom(0).filter(gap.end()::isAfter).isPresent();
    oldestArchive = Optional.of(gap.archive()).filter(_ -> isRetained);
    return isRetained;
  }
}
