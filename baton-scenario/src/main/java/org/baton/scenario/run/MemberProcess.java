package org.baton.scenario.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.LineCodec;
import org.baton.scenario.control.MemberNames;
import org.baton.scenario.control.Report;
import org.baton.scenario.linux.Signal;
import org.jspecify.annotations.Nullable;

/** The orchestrator's handle on one incarnation of a member. Thread-safe. */
final class MemberProcess {
  private static final LineCodec<Command> COMMANDS = new LineCodec<>(Command.class);
  private static final LineCodec<Report> REPORTS = new LineCodec<>(Report.class);

  private final int index;
  private final int incarnation;
  private final Process process;
  private final Path logFile;
  // A paused member does not read, and must not block the thread that commands it.
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
  private final Map<Class<?>, Report> lastReports = new ConcurrentHashMap<>();
  private final LongAccumulator cpuNanos = new LongAccumulator(Math::max, 0);
  private final AtomicInteger pauseCount = new AtomicInteger();
  private volatile Report.@Nullable ViewInstalled firstView;
  private final AtomicBoolean replaced = new AtomicBoolean();
  private int stopCount;
  private volatile boolean killed;
  private volatile boolean exited;

  MemberProcess(int index, int incarnation, Process process, Path logFile) {
    this.index = index;
    this.incarnation = incarnation;
    this.process = process;
    this.logFile = logFile;
  }

  /** Passes each report to {@code listener}, on a new thread, and runs {@code onExit} after all. */
  void startReading(Consumer<Report> listener, Runnable onExit) {
    Runnable task =
        () -> {
          try (BufferedReader lines = process.inputReader(UTF_8)) {
            for (String line; (line = lines.readLine()) != null; ) {
              REPORTS.decode(line).map(this::retainReport).ifPresent(listener);
            }
          } catch (IOException closed) {
            // The pipe closes with the process, which is reported below.
          } finally {
            exited = true;
            onExit.run();
          }
        };
    Thread.ofPlatform().name("reader-" + index).daemon().start(task);
  }

  private Report retainReport(Report report) {
    if (report instanceof Report.ViewInstalled view && view.containsSelf() && !hasJoined()) {
      firstView = view;
    }
    lastReports.put(report.getClass(), report);
    return report;
  }

  void sendCommand(Command command) {
    byte[] line = COMMANDS.encode(command).getBytes(UTF_8);
    writer.execute(
        () -> {
          try {
            process.getOutputStream().write(line);
            process.getOutputStream().flush();
          } catch (IOException closed) {
            // The process has ended, which its reader reports.
          }
        });
  }

  <R extends Report> Optional<R> findLastReport(Class<R> type) {
    return Optional.ofNullable(type.cast(lastReports.get(type)));
  }

  /** Sends SIGKILL. */
  void kill() {
    killed = true;
    process.toHandle().destroyForcibly();
  }

  /** Counts as a kill, but leaves the process's connections open. */
  void stopForever() {
    killed = true;
    pause();
  }

  /** Ends the input, after which the JVM exits in order and writes what its options ask for. */
  void requestExit() {
    killed = true;
    writer.execute(
        () -> {
          try {
            process.getOutputStream().close();
          } catch (IOException closed) {
            // The process has already ended.
          }
        });
  }

  /** Returns true to the first caller only. */
  boolean claimReplacement() {
    return replaced.compareAndSet(false, true);
  }

  boolean hasExited() {
    return exited;
  }

  void awaitExit() {
    process.onExit().join();
  }

  /** Pauses nest: the process runs again after as many calls of {@link #resume}. */
  void pause() {
    pauseCount.incrementAndGet();
    stopExecution();
  }

  void resume() {
    pauseCount.decrementAndGet();
    continueExecution();
  }

  /** Like {@link #pause}, but too brief for the process to count as paused. */
  synchronized void stopExecution() {
    stopCount++;
    Signal.STOP.sendTo(process.toHandle());
  }

  synchronized void continueExecution() {
    if (--stopCount == 0) {
      Signal.CONTINUE.sendTo(process.toHandle());
    }
  }

  /** Returns the CPU time so far. For a process that has ended, that is the last value read. */
  long sampleCpuNanos() {
    if (process.isAlive()) {
      process.info().totalCpuDuration().ifPresent(time -> cpuNanos.accumulate(time.toNanos()));
    }
    return cpuNanos.get();
  }

  long getProcessId() {
    return process.pid();
  }

  int getIndex() {
    return index;
  }

  int getIncarnation() {
    return incarnation;
  }

  Path getLogFile() {
    return logFile;
  }

  /** Returns the first view that contained it. */
  boolean isDelegate() {
    return findLastReport(Report.Progress.class).filter(Report.Progress::isDelegate).isPresent();
  }

  Optional<Report.ViewInstalled> findFirstView() {
    return Optional.ofNullable(firstView);
  }

  boolean hasJoined() {
    return firstView != null;
  }

  boolean isPaused() {
    return pauseCount.get() > 0;
  }

  boolean wasKilled() {
    return killed;
  }

  /** Returns whether the process runs, and its member has not terminated. */
  boolean isLive() {
    return !killed && !exited && !lastReports.containsKey(Report.Terminated.class);
  }

  @Override
  public String toString() {
    return MemberNames.formatName(index);
  }
}
