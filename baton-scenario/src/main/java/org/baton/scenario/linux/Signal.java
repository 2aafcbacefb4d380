package org.baton.scenario.linux;

/** The signals that pause and resume a process. Sending one takes microseconds, unlike kill(1). */
public enum Signal {
  CONTINUE(18),
  STOP(19);

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  /** Links the native call, which would otherwise delay the first signal by about 50 ms. */
  public static void linkNativeCall() {
    sendSignal(ProcessHandle.current().pid(), 0);
  }

  /** Does nothing if {@code process} has ended. */
  public void sendTo(ProcessHandle process) {
    if (process.isAlive()) {
      sendSignal(process.pid(), number);
    }
  }

  private static void sendSignal(long pid, int number) {
    Libc.call(Libc.findFunction("kill"), pid, number, 0);
  }
}
