package org.baton.core.stack;

/** Unwinds a thread that no longer owns its stack. The thread must end without touching it. */
public final class AbandonedThreadError extends Error {
  private static final long serialVersionUID = 1;

  public AbandonedThreadError() {
    super("the watchdog has abandoned this thread");
  }
}
