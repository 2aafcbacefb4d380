package org.baton.simulator.platform;

import java.util.ArrayList;
import java.util.List;
import org.baton.simulator.disk.SimulatedDisk;

/** The disk of one node, which outlives its processes. It decides when their tasks run. */
public final class NodeDisk {
  /** More operations than most tasks have, so that some interrupted tasks complete. */
  private static final int MAX_INTERRUPTED_OPERATIONS = 12;

  private final EventQueue events;
  private final SeededRandom random;
  private final List<Runnable> pendingTasks = new ArrayList<>();
  private double usualLatencyMillis;
  private SimulatedDisk files = new SimulatedDisk();
  private long extraLatencyNanos;
  private boolean hung;

  public NodeDisk(World world) {
    events = world.getEvents();
    random = world.splitRandom();
    usualLatencyMillis = random.nextLogUniform(0.1, 20);
  }

  public SimulatedDisk getFiles() {
    return files;
  }

  /** No process may be using the disk. */
  public void replaceFiles(SimulatedDisk newFiles) {
    files = newFiles;
  }

  /** Replaces the random latency of this disk. */
  public void setUsualLatencyMillis(double millis) {
    usualLatencyMillis = millis;
  }

  public void setExtraLatencyNanos(long nanos) {
    extraLatencyNanos = nanos;
  }

  public void setHung(boolean value) {
    hung = value;
    List.copyOf(pendingTasks).forEach(this::scheduleTask);
  }

  /** Stops the tasks in progress, each after a random number of its operations. */
  public void interruptTasks() {
    for (Runnable task : List.copyOf(pendingTasks)) {
      files.failAfter(hung ? 0 : random.nextInt(0, MAX_INTERRUPTED_OPERATIONS));
      task.run();
    }
    pendingTasks.clear();
    files.failAfter(Long.MAX_VALUE);
  }

  public void losePower() {
    files.losePower(random.getGenerator());
  }

  void execute(Runnable task) {
    pendingTasks.add(task);
    scheduleTask(task);
  }

  private void scheduleTask(Runnable task) {
    events.schedule(
        extraLatencyNanos + random.nextNanos(usualLatencyMillis / 4, usualLatencyMillis * 4),
        () -> {
          if (!hung && pendingTasks.remove(task)) {
            task.run();
          }
        });
  }
}
