package org.baton.scenario.linux;

import java.io.IOException;
import java.nio.file.Path;

/** Kernel settings of the calling platform thread. */
public final class CurrentThread {
  private static final int CLONE_NEWNET = 0x40000000;
  private static final int PR_SET_TIMERSLACK = 29;
  private static final int PRIO_PROCESS = 0;
  private static final int NICE_VALUE = -15;

  private CurrentThread() {}

  /**
   * Moves the thread into a new network namespace, and returns the namespace's path. The namespace
   * has no name, so the kernel removes it with its last thread, however this process ends.
   */
  public static Path enterNewNetworkNamespace() throws IOException {
    Libc.callChecked("unshare", CLONE_NEWNET, 0, 0);
    return Path.of("/proc/thread-self").toRealPath().resolve("ns/net");
  }

  /** Asks for exact timers and for priority over ordinary threads. A refusal is harmless. */
  public static void requestLowLatency() {
    Libc.call(Libc.findFunction("prctl"), PR_SET_TIMERSLACK, 1, 0);
    Libc.call(Libc.findFunction("setpriority"), PRIO_PROCESS, 0, NICE_VALUE);
  }
}
