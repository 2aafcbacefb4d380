package org.baton.core.stack;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Lets a watchdog thread take the stack away from a supervised handler that never returns.
 *
 * <p>The handoff is safe because a supervised handler changes no state of the stack: its queries
 * only read, and its calls join the queue after it has returned. That return is a compare-and-set,
 * which fails after the handoff and unwinds the old thread with {@link AbandonedThreadError}.
 */
public final class HandlerGuard {
  /** One execution of a supervised handler. */
  public static final class Execution {
    private enum State {
      RUNNING,
      RETURNED,
      ABANDONED
    }

    private final InstalledModule module;
    private final Thread thread = Thread.currentThread();
    private final AtomicReference<State> state = new AtomicReference<>(State.RUNNING);

    private Execution(InstalledModule module) {
      this.module = module;
    }

    /**
     * Tries to revoke the current thread's ownership of the stack. After a success, another thread
     * must drive the stack; its first run removes the module. Thread-safe.
     */
    public boolean tryAbandon() {
      return state.compareAndSet(State.RUNNING, State.ABANDONED);
    }

    boolean isOnCurrentThread() {
      return thread.equals(Thread.currentThread());
    }

    void throwIfAbandoned() {
      if (state.get() == State.ABANDONED) {
        throw new AbandonedThreadError();
      }
    }

    public String getModuleName() {
      return module.toString();
    }
  }

  private volatile @Nullable Execution current;

  /** Returns the supervised handler that is running, or null. Thread-safe. */
  public @Nullable Execution getCurrentExecution() {
    return current;
  }

  Execution begin(InstalledModule module) {
    Execution execution = new Execution(module);
    current = execution;
    return execution;
  }

  void end(Execution execution) {
    execution.state.compareAndSet(Execution.State.RUNNING, Execution.State.RETURNED);
    execution.throwIfAbandoned();
    current = null;
  }

  /** Called between handlers, when an execution can be current only if it was abandoned. */
  @Nullable InstalledModule takeAbandonedModule() {
    Execution abandoned = current;
    if (abandoned == null) {
      return null;
    }
    current = null;
    return abandoned.module;
  }
}
