package org.baton.core.member.history;

import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.core.state.ArchivePosition;

/** An application without its state, as the replay after its checkpoint sees it. Thread-safe. */
public interface CheckpointPort {
  boolean isRestored();

  /**
   * Runs {@code step} on the delivery thread, unless the member terminates first. The previous step
   * must have ended.
   *
   * @param lastIndex the last message that the application has before {@code step}
   */
  void runReplayStep(long lastIndex, Consumer<Application> step);

  /** The application has the slots up to {@code position}, which is not before its admission. */
  void finishReplay(ArchivePosition position);
}
