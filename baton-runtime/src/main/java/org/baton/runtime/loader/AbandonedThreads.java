package org.baton.runtime.loader;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.baton.core.stack.AbandonedThreadError;

/**
 * Ends a thread that was abandoned inside a loop of a module jar. Java has no other way to stop
 * one.
 */
public final class AbandonedThreads {
  private static final List<WeakReference<Thread>> THREADS = new CopyOnWriteArrayList<>();

  private AbandonedThreads() {}

  /** Makes each later {@link #checkCurrentThread} on {@code thread} throw, and interrupts it. */
  public static void abandonThread(Thread thread) {
    THREADS.removeIf(reference -> reference.refersTo(null));
    THREADS.add(new WeakReference<>(thread));
    thread.interrupt();
  }

  /** {@link LoopInstrumenter} inserts the calls of this method. */
  public static void checkCurrentThread() {
    if (!THREADS.isEmpty()) {
      for (WeakReference<Thread> reference : THREADS) {
        if (reference.refersTo(Thread.currentThread())) {
          throw new AbandonedThreadError();
        }
      }
    }
  }
}
