package org.baton.core.member.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.baton.api.Peer;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;
import org.slf4j.Logger;

/** Detects a task on the data directory that makes no progress, however many others do. */
final class DiskWatchdog {
  private static final Logger LOG = PlainTextLogger.getLogger(DiskWatchdog.class);
  private static final long TIMEOUT_SECONDS = 30;

  /** An export is slow if it averages less, once it has run for {@link #SLOW_SECONDS}. */
  private static final long MIN_EXPORT_BYTES_PER_SECOND = 1 << 20;

  static final long SLOW_SECONDS = 2;

  /** A queued or running task. Thread-safe. */
  static final class Task implements AutoCloseable {
    private final AtomicLong idleSeconds = new AtomicLong();
    private final AtomicLong exportedBytes = new AtomicLong();
    private volatile boolean isFinished;
    private long exportSeconds = -1;

    void recordProgress() {
      idleSeconds.set(0);
    }

    /** Returns a stream on which each write counts as progress, and as exported bytes. */
    OutputStream watchWrites(OutputStream output) {
      return new FilterOutputStream(output) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          recordProgress();
          exportedBytes.addAndGet(length);
          out.write(bytes, offset, length);
        }
      };
    }

    @Override
    public void close() {
      isFinished = true;
    }
  }

  private final List<Task> tasks = new ArrayList<>();
  private final Timer timer;
  private final Peer self;
  private final String activity;
  private boolean isHung;
  private boolean wasSlow;

  /** {@code activity} names the tasks in the log. */
  DiskWatchdog(ModuleContext context, LocalMember local, String activity) {
    this.timer = new Timer(context, this::checkProgress);
    this.self = local.self();
    this.activity = activity;
  }

  Task startTask() {
    Task task = new Task();
    tasks.add(task);
    timer.scheduleIfIdle(SECONDS.toNanos(1));
    return task;
  }

  Task startExport() {
    Task task = startTask();
    task.exportSeconds = 0;
    return task;
  }

  /** Tells whether any export has been slow. */
  boolean wasSlow() {
    return wasSlow;
  }

  /** Tells whether an unfinished task has made no progress for {@link #TIMEOUT_SECONDS}. */
  boolean isHung() {
    return isHung;
  }

  /** Tells whether {@code task} is unfinished, and no task is hung. */
  boolean isProgressing(Task task) {
    return !task.isFinished && !isHung;
  }

  /** Counts ticks, so that a pause of the whole process is no timeout. */
  private void checkProgress() {
    tasks.removeIf(task -> task.isFinished);
    for (Task task : tasks) {
      task.idleSeconds.incrementAndGet();
      if (task.exportSeconds >= 0 && ++task.exportSeconds > SLOW_SECONDS) {
        wasSlow |=
            task.exportedBytes.get() < (task.exportSeconds - 1) * MIN_EXPORT_BYTES_PER_SECOND;
      }
    }
    if (!tasks.isEmpty()) {
      timer.schedule(SECONDS.toNanos(1));
    }
    boolean wasHung = isHung;
    isHung = tasks.stream().anyMatch(task -> task.idleSeconds.get() >= TIMEOUT_SECONDS);
    if (isHung && !wasHung) {
      LOG.error(
          "{} answers no restart while its data directory hangs: {} has made no progress for {} s; repair the disk, or start this member with an empty directory",
          self,
          activity,
          TIMEOUT_SECONDS);
    }
  }
}
