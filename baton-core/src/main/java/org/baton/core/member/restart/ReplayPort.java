package org.baton.core.member.restart;

import java.io.IOException;
import org.baton.api.Application;

/** The application, as the start of a generation sees it. No method blocks. */
public interface ReplayPort {
  /** Gives the application its state, and returns the index of the last message in it. */
  @FunctionalInterface
  interface Replay {
    long replayTo(Application application) throws IOException;
  }

  /** The application keeps its initial state, because this member founds a new group. */
  void skipRestore();

  /** Runs {@code replay}, and then {@code onRestored}, on the delivery thread. */
  void replay(Replay replay, Runnable onRestored);
}
