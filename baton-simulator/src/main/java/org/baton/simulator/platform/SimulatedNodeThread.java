package org.baton.simulator.platform;

import java.util.function.LongSupplier;
import org.baton.core.memory.InProcessNode;
import org.jspecify.annotations.Nullable;

/** A thread that waits on a futex with a timeout. */
final class SimulatedNodeThread implements InProcessNode.NodeThread {
  private static final long MAX_TIMEOUT_NANOS = Long.MAX_VALUE / 2;

  private final EventQueue events;
  private final SerialExecutor thread;
  private final SimulatedProcess process;
  private @Nullable LongSupplier task;
  private @Nullable Runnable deliveryTask;
  private boolean isWoken;
  private boolean isDeliveryThreadWoken;
  private long runCount;

  SimulatedNodeThread(EventQueue events, SerialExecutor thread, SimulatedProcess process) {
    this.process = process;
    this.events = events;
    this.thread = thread;
  }

  @Override
  public void start(LongSupplier newTask) {
    task = newTask;
    wake();
  }

  @Override
  public void wake() {
    if (!isWoken && task != null) {
      isWoken = true;
      thread.execute(this::runTask);
    }
  }

  @Override
  public void stop() {
    task = null;
  }

  @Override
  public void setDeliveryTask(Runnable newTask) {
    deliveryTask = newTask;
  }

  /** A fault can suspend an idle delivery thread, which stands for one that is in a callback. */
  @Override
  public void wakeDeliveryThread() {
    Runnable current = deliveryTask;
    SerialExecutor deliveryThread = process.getDeliveryExecutor();
    if (deliveryThread.isSuspended()) {
      wake();
    } else if (!isDeliveryThreadWoken && current != null) {
      isDeliveryThreadWoken = true;
      deliveryThread.execute(
          () -> {
            isDeliveryThreadWoken = false;
            if (task != null) {
              current.run();
            }
          });
    }
  }

  @Override
  public boolean isWaiting() {
    return task != null && !isWoken && !process.isPaused();
  }

  @Override
  public void onStep() {
    process.countStep();
  }

  @Override
  public void onWritten(int byteCount) {
    process.chargeMemory(byteCount, 0);
  }

  @Override
  public void onAllocated(long byteCount) {
    process.chargeMemory(0, byteCount);
  }

  private void runTask() {
    isWoken = false;
    long runNumber = ++runCount;
    long timeoutNanos = task == null ? MAX_TIMEOUT_NANOS : task.getAsLong();
    if (timeoutNanos < MAX_TIMEOUT_NANOS) {
      events.schedule(
          Math.max(1, timeoutNanos),
          () -> {
            if (runCount == runNumber) {
              wake();
            }
          });
    }
  }
}
