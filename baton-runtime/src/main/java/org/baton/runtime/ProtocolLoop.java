package org.baton.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.baton.core.assembly.StackMember;
import org.baton.core.memory.NodeMemory;
import org.baton.runtime.memory.Linux;
import org.baton.transport.TcpNetwork;
import org.jspecify.annotations.Nullable;

/**
 * The protocol thread: it waits for I/O, tasks or an alarm, and then runs the stack. There is no
 * separate I/O thread, and a task wakes the thread with a system call only while it sleeps.
 */
final class ProtocolLoop implements Executor {
  /** Bounds the tasks between two polls, so that a stream of tasks cannot starve the network. */
  private static final int MAX_TASKS_PER_TURN = 1024;

  private final TcpNetwork network;
  private final CodecExecutor codecs;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean waiting = new AtomicBoolean();

  private volatile @Nullable NodeMemory signalSource;
  private volatile boolean stopped;

  ProtocolLoop(TcpNetwork network, CodecExecutor codecs) {
    this.network = network;
    this.codecs = codecs;
  }

  /** See {@link org.baton.core.platform.Platform#watchSignals}. */
  void setSignalSource(@Nullable NodeMemory memory) {
    setPolling(false);
    signalSource = memory;
  }

  @Override
  public void execute(Runnable task) {
    if (stopped) {
      return;
    }
    tasks.add(task);
    if (waiting.get() && waiting.compareAndSet(true, false)) {
      network.wakeup();
    }
  }

  void stop() {
    stopped = true;
    tasks.clear();
  }

  /**
   * Drives {@code member} on the calling thread until it terminates.
   *
   * @throws AbandonedThreadError if another thread has taken over
   */
  void run(StackMember member) {
    Linux.requestShortTimeSlice();
    network.adoptCurrentThread();
    // The frames that arrived during a stuck handler must precede the timeouts that it made due.
    pollNetwork(member, 0);
    while (!stopped) {
      runTasks();
      long delayNanos = member.runOnce();
      if (!stopped) {
        pollNetwork(member, delayNanos);
      }
    }
  }

  private void runTasks() {
    for (int taskCount = 0; taskCount < MAX_TASKS_PER_TURN; taskCount++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return;
      }
      task.run();
    }
  }

  private void pollNetwork(StackMember member, long delayNanos) {
    try {
      awaitEvent(delayNanos);
    } catch (Throwable failure) {
      member.fail(failure);
    }
  }

  /** Polls the network at least once, and returns when a turn is due. */
  private void awaitEvent(long timeoutNanos) {
    long startNanos = System.nanoTime();
    long elapsedNanos = 0;
    long codecDelayNanos = codecs.getDelayNanos(startNanos);
    while (true) {
      boolean hasEvent = sleep(Math.min(codecDelayNanos, timeoutNanos - elapsedNanos));
      elapsedNanos = System.nanoTime() - startNanos;
      if (hasEvent || elapsedNanos >= timeoutNanos || hasRequest()) {
        return;
      }
      codecDelayNanos = codecs.runOverdueTask(startNanos + elapsedNanos);
    }
  }

  private boolean sleep(long timeoutNanos) {
    // The flags are set before the requests are read, so a concurrent one is seen or ends the wait.
    waiting.set(true);
    setPolling(false);
    boolean hasEvent = network.poll(hasRequest() ? 0 : timeoutNanos);
    setPolling(true);
    waiting.set(false);
    return hasEvent;
  }

  private boolean hasRequest() {
    NodeMemory memory = signalSource;
    return stopped || !tasks.isEmpty() || (memory != null && memory.isDelegateSignalled());
  }

  private void setPolling(boolean isPolling) {
    NodeMemory memory = signalSource;
    if (memory != null) {
      memory.setPolling(isPolling);
    }
  }
}
