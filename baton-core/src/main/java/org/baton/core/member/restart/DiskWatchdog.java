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

  /** A queued or running task. Thread-safe. */
  static final class Task implements AutoCloseable {
    private final AtomicLong idleSeconds = new AtomicLong();
    private volatile boolean isFinished;

    void recordProgress() {
      idleSeconds.set(0);
    }

    /** Returns a stream on which each write counts as progress. */
    OutputStream watchWrites(OutputStream output) {
      return new FilterOutputStream(output) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          recordProgress();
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
    tasks.forEach(task -> task.idleSeconds.incrementAndGet());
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
