package org.baton.api;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Optional;

/**
 * The callbacks of a member. They run one at a time on its delivery thread, in the group's order. A
 * callback that throws terminates the member, because its state may have diverged.
 */
@FunctionalInterface
public interface Application {
  /** Delivers one message. {@code message} and its payload are valid only during the call. */
  void onMessage(Message message);

  default void onView(View view) {}

  /** Reports a swap when it is ordered, and again with its outcome. */
  default void onSwap(SwapRecord swap) {}

  default void onRoles(Roles roles) {}

  /**
   * Reports the group time, also in an idle group. Like a view, a tick has one position in the
   * group's order, and a replay repeats it, so it may change the replicated state. It has no index.
   * Its timestamp exceeds that of the previous tick. See {@link Message#timestampMicros}.
   */
  default void onTick(long timestampMicros) {}

  /**
   * Returns the interval of the ticks that this application needs, from 100 ms to one hour. By
   * default that is one second if it overrides {@link #onTick}. The group ticks at the shortest
   * interval of its members, and not at all if none needs ticks. Called once, before the member
   * starts.
   */
  default Optional<Duration> getTickInterval() {
    return isOverridden("onTick", long.class)
        ? Optional.of(Duration.ofSeconds(1))
        : Optional.empty();
  }

  /**
   * Reports a restart from disk, after {@link Restart#recoveredIndex} and before the first view of
   * the new generation. Like a view, it has one position in the group's order: a member whose
   * snapshot was taken later does not receive it, and a replay of the archive repeats it.
   */
  default void onRestart(Restart restart) {}

  /**
   * Tells whether this application has replicated state. By default it does if it overrides {@link
   * #takeSnapshot}. The founder's answer holds for the life of the group: a member with the other
   * answer can neither join nor restart it. The answer must not change.
   */
  default boolean hasState() {
    return isOverridden("takeSnapshot");
  }

  /**
   * Captures the state after all messages delivered so far, for a joining member or the archive.
   * Return quickly: the snapshot is written on another thread while delivery continues. If this
   * method or the snapshot throws, this member continues, and the group asks another. Never called
   * without {@link #hasState}.
   */
  default Snapshot takeSnapshot() {
    throw new UnsupportedOperationException(
        getClass().getName() + " does not implement takeSnapshot");
  }

  /**
   * Replaces the state with a complete snapshot. Called once on a joining member, before any other
   * callback, except after {@link #findCheckpoint}: then only if the replay fails. The first
   * delivery has the index {@code index + 1}. A member that restarts the group restores its
   * archived snapshot, and then receives the archived messages and events again. Without {@link
   * #hasState}, the snapshot is empty.
   */
  default void restore(long index, InputStream snapshot) throws IOException {
    if (snapshot.read() >= 0) {
      throw new UnsupportedOperationException(getClass().getName() + " does not implement restore");
    }
  }

  /**
   * Offers state that this application has saved by itself. A joiner then loads it and receives
   * every later callback from the group's history, instead of a snapshot. It still joins as a new
   * member. Called once, before the member starts.
   *
   * <p>It gets {@link #restore} as usual if the checkpoint is from another group or an abandoned
   * history, if that history is gone, or if this member restarts the group. Should the history be
   * lost during the replay, {@code restore} follows the replayed callbacks.
   */
  default Optional<Checkpoint> findCheckpoint() {
    return Optional.empty();
  }

  /**
   * Tells whether {@code baton send} may multicast as this member. Such a message takes one of the
   * member's sequence numbers, and reaches every application. {@code baton names retire} takes two,
   * and also needs this permission. Called once, before the member starts.
   */
  default boolean permitsOperatorSends() {
    return false;
  }

  /** The last callback. See {@link Termination#shouldRejoin}. */
  default void onTerminated(Termination termination) {}

  private boolean isOverridden(String methodName, Class<?>... parameterTypes) {
    try {
      return getClass().getMethod(methodName, parameterTypes).getDeclaringClass()
          != Application.class;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("Application." + methodName + " is missing", e);
    }
  }
}
