package org.baton.core.member.archive;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.baton.core.platform.Disk;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.storage.segment.FileVerifier;
import org.baton.core.storage.segment.FileVerifier.Progress;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.slf4j.Logger;

/**
 * Verifies the checksums of some files of the data directory, pass after pass, in the background.
 */
final class FileScrubber {
  private static final Logger LOG = PlainTextLogger.getLogger(FileScrubber.class);
  private static final long STEP_BYTES = 2 << 20;
  private static final long STEP_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** What opening a file costs of {@link #STEP_BYTES}. */
  private static final long FILE_COST_BYTES = 16 << 10;

  private record Damage(String fileName, IOException cause) {}

  private final LocalMember local;
  private final Disk disk;
  private final Predicate<String> isSelected;
  private final long passIntervalNanos;
  private final BiConsumer<String, IOException> onDamage;
  private final Counters.Counter corruptFiles;
  private final DiskQueue queue;
  private final Timer timer;

  // Confined to the running step and its callback.
  private final ArrayDeque<String> remainingNames = new ArrayDeque<>();
  private final Set<String> reportedNames = new HashSet<>();
  private Progress resumePoint = Progress.START;

  /** {@code onDamage} gets a file's name in each pass that finds it damaged. */
  FileScrubber(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      Predicate<String> isSelected,
      long passIntervalNanos,
      BiConsumer<String, IOException> onDamage) {
    this.local = local;
    this.disk = local.platform().getDisk().orElseThrow();
    this.isSelected = isSelected;
    this.passIntervalNanos = passIntervalNanos;
    this.onDamage = onDamage;
    corruptFiles = local.counters().register("archive_corrupt_files");
    queue = new DiskQueue(local.platform(), context.require(Clock.SERVICE), protocolExecutor);
    timer = new Timer(context, this::startStep);
  }

  void start() {
    scheduleStep();
  }

  private void scheduleStep() {
    timer.schedule(remainingNames.isEmpty() ? passIntervalNanos : STEP_INTERVAL_NANOS);
  }

  private void startStep() {
    queue.run(
        this::verifyNextBytes,
        damage -> {
          damage.ifPresent(this::reportDamage);
          scheduleStep();
        },
        cause -> {
          // The audits report a directory that fails as a whole.
          LOG.debug("cannot verify the data directory", cause);
          scheduleStep();
        });
  }

  /**
   * Blocks. A file of up to {@link #STEP_BYTES} is read at once, so it may be replaced at any time.
   */
  private Optional<Damage> verifyNextBytes() throws IOException {
    if (remainingNames.isEmpty()) {
      List<String> names = disk.listFiles().stream().filter(isSelected).sorted().toList();
      reportedNames.retainAll(new HashSet<>(names));
      remainingNames.addAll(names);
    }
    for (long byteCount = 0; byteCount < STEP_BYTES / 2 && !remainingNames.isEmpty(); ) {
      String name = remainingNames.remove();
      Progress previous = resumePoint;
      resumePoint = Progress.START;
      try {
        Progress progress = FileVerifier.verifyStep(disk, name, previous, STEP_BYTES);
        if (!progress.isComplete()) {
          remainingNames.addFirst(name);
          resumePoint = progress;
          break;
        }
        byteCount += FILE_COST_BYTES + progress.offset() - previous.offset();
      } catch (NoSuchFileException | ClosedChannelException _) {
        // It was retired or deleted since the listing, or the member terminates.
      } catch (IOException e) {
        return Optional.of(new Damage(name, e));
      }
    }
    return Optional.empty();
  }

  private void reportDamage(Damage damage) {
    if (reportedNames.add(damage.fileName())) {
      LOG.error(
          "{} finds the file {} in {} damaged: {}",
          local.self(),
          damage.fileName(),
          disk,
          damage.cause().toString());
      corruptFiles.increment();
    }
    onDamage.accept(damage.fileName(), damage.cause());
  }
}
