package org.baton.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.baton.core.assembly.StackMember;
import org.baton.runtime.memory.Linux;
import org.baton.transport.TcpNetwork;

/**
 * The protocol thread: it waits for I/O, tasks or an alarm, and then runs the stack. There is no
 * separate I/O thread, and a task wakes the thread with a system call only while it is waiting.
 */
final class ProtocolLoop implements Executor {
  /** Bounds the tasks between two polls, so that a stream of tasks cannot starve the network. */
  private static final int MAX_TASKS_PER_TURN = 1024;

  private final TcpNetwork network;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean waiting = new AtomicBoolean();

  private volatile boolean stopped;

  ProtocolLoop(TcpNetwork network) {
    this.network = network;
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

      // The flag is set before the queue is read, so a concurrent task is seen or wakes the poll.
      waiting.set(true);
      network.poll(tasks.isEmpty() ? delayNanos : 0);
      waiting.set(false);
    } catch (Throwable failure) {
      member.fail(failure);
    }
  }
}
