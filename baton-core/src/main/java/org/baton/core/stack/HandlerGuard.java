package org.baton.core.stack;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Lets a watchdog thread take the stack away from a supervised handler that never returns.
 *
 * <p>The handoff is safe because it can succeed only while the thread runs the module's own code.
 * Each transition from there into the stack is a compare-and-set, which fails after the handoff and
 * unwinds the old thread with {@link AbandonedThreadError}.
 */
public final class HandlerGuard {
  /** One execution of a supervised handler. */
  public static final class Execution {
    private static final long IN_MODULE = 0;
    private static final long IN_STACK = 1;
    private static final long ABANDONED = 2;

    private final InstalledModule module;
    private final AtomicLong state = new AtomicLong(IN_MODULE);

    private Execution(InstalledModule module) {
      this.module = module;
    }

    /**
     * Tries to revoke the current thread's ownership of the stack. After a success, another thread
     * must drive the stack; its first run removes the module. Thread-safe.
     */
    public boolean tryAbandon() {
      return state.compareAndSet(IN_MODULE, ABANDONED);
    }

    void enterStack() {
      if (!state.compareAndSet(IN_MODULE, IN_STACK)) {
        throw new AbandonedThreadError();
      }
    }

    void returnToModule() {
      state.setRelease(IN_MODULE);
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
    execution.enterStack();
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
