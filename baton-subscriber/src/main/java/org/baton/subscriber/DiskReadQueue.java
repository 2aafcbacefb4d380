package org.baton.subscriber;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.baton.core.timing.TimingConfig;

/**
 * Runs the disk reads of one member's subscribers, one at a time and for at most half of the time.
 * That leaves the disk to the syncs. The thread of the {@link Scheduler} uses it.
 *
 * <p>Subscribers at one position share a read, and those at the end need none. Every second turn
 * therefore goes to the one that is closest behind another or the end. The other turns follow the
 * order of arrival.
 */
final class DiskReadQueue {
  /**
   * A waiting read.
   *
   * @param index the last message that its subscriber has
   * @param endIndex the last durable message
   * @param task runs on the disk's executor
   * @param tryServeFromMemory returns true if it has made {@code task} needless
   */
  record Read(long index, long endIndex, Runnable task, BooleanSupplier tryServeFromMemory) {}

  /** Less than a subscriber's first two reply timeouts, so its third request gets an answer. */
  static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

  private final Scheduler scheduler;
  private final Executor diskExecutor;
  private final List<Read> reads = new ArrayList<>();
  private boolean isBusy;
  private boolean isRankedTurn;
  private boolean isReading;
  private long readStartNanos;

  DiskReadQueue(Scheduler scheduler, Executor diskExecutor) {
    this.scheduler = scheduler;
    this.diskExecutor = diskExecutor;
  }

  void addRead(Read read) {
    reads.add(read);
    if (!isBusy) {
      startNextRead();
    }
  }

  /** Tells whether the current read has run for longer than {@link #READ_TIMEOUT}. */
  boolean isReadOverdue() {
    return isReading && scheduler.nanoTime() - readStartNanos > READ_TIMEOUT.toNanos();
  }

  private void startNextRead() {
    isBusy = !reads.isEmpty();
    if (isBusy) {
      isRankedTurn = !isRankedTurn;
      Read read =
          isRankedTurn
              ? reads.stream().min(Comparator.comparingLong(this::measureDistance)).orElseThrow()
              : reads.getFirst();
      reads.remove(read);
      isReading = true;
      readStartNanos = scheduler.nanoTime();
      diskExecutor.execute(() -> runRead(read));
    }
  }

  /** Returns the messages between {@code read} and the next one, or the end. */
  private long measureDistance(Read read) {
    return reads.stream()
            .mapToLong(Read::index)
            .filter(index -> index > read.index())
            .reduce(read.endIndex(), Math::min)
        - read.index();
  }

  private void runRead(Read read) {
    long startNanos = scheduler.nanoTime();
    read.task().run();
    // A read that spanned a pause of this process does not double that pause.
    long idleNanos =
        Math.min(scheduler.nanoTime() - startNanos, TimingConfig.DEFAULT.getStallTimeoutNanos());
    scheduler.schedule(
        0,
        () -> {
          isReading = false;
          reads.removeIf(it -> it.tryServeFromMemory().getAsBoolean());
          scheduler.schedule(idleNanos, this::startNextRead);
        });
  }
}
