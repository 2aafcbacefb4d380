package org.baton.core.member.transfer;

import java.io.InputStream;
import java.util.function.BiConsumer;
import org.baton.api.Application;
import org.baton.api.MessagePosition;

/** The application, as state transfer sees it. No method blocks. */
public interface SnapshotPort {
  /** Tells whether the application has its state. */
  boolean isRestored();

  /** Names the generation of the next slots by any of its positions. */
  default void setOrigin(MessagePosition origin) {}

  /** Tells whether the application reads its next slots from the archives. */
  boolean isFarBehind();

  /** Returns the last slot of a learner's backlog, or 0 once the application is in a view. */
  default long getLearnerBacklogEnd() {
    return 0;
  }

  /** Runs {@code task} on the delivery thread, once the state includes {@code minSlot}. */
  void runBetweenSlots(long minSlot, BiConsumer<Application, SnapshotPosition> task);

  /** See {@link SnapshotDelay}. */
  long getSnapshotDelayNanos();

  /** See {@link SnapshotDelay#setExternalWork}. */
  default boolean hasExternalSnapshotWork() {
    return false;
  }

  /** See {@link SnapshotDelay#isOverdue}. */
  boolean isSnapshotOverdue();

  /** Restores a complete snapshot on the delivery thread, and closes it. Called at most once. */
  void restore(SnapshotPosition position, InputStream snapshot);
}
