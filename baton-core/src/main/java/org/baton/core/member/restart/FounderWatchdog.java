package org.baton.core.member.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Makes the founder of a generation resign if its application, on which all other members depend,
 * makes no progress. A slow application looks like a hung one, so each resignation doubles the
 * timeout.
 */
final class FounderWatchdog {
  private static final long FIRST_TIMEOUT_SECONDS = 30;
  private static final int MAX_DOUBLING_COUNT = 20;

  /** A hung application never rejoins, and the next restart may need this member's answer. */
  private static final long ANSWER_PERIOD_NANOS = SECONDS.toNanos(30);

  private final ArchiveReplay replay;
  private final long timeoutSeconds;
  private final int resignationCount;
  private OptionalLong lastProgress = OptionalLong.empty();
  private long deadlineNanos;

  FounderWatchdog(ArchiveReplay replay, int earlierResignationCount) {
    this.resignationCount = earlierResignationCount + 1;
    this.replay = replay;
    timeoutSeconds =
        FIRST_TIMEOUT_SECONDS << Math.clamp(earlierResignationCount, 0, MAX_DOUBLING_COUNT);
  }

  /** Returns the {@link RestartStatus#resignationCount} after this founder's resignation. */
  int getResignationCount() {
    return resignationCount;
  }

  boolean isReplayStalled(long nowNanos) {
    return isStalled(OptionalLong.of(replay.getStepCount()), nowNanos);
  }

  /**
   * {@code progress} changes with each step of the application, and is empty while nobody waits for
   * it.
   */
  boolean isStalled(OptionalLong progress, long nowNanos) {
    if (progress.isEmpty() || !progress.equals(lastProgress)) {
      lastProgress = progress;
      deadlineNanos = nowNanos + SECONDS.toNanos(timeoutSeconds);
    }
    return nowNanos - deadlineNanos >= 0;
  }

  String describeStall() {
    return "its application has made no progress with the replay or a snapshot for %d s, so another member restarts the group"
        .formatted(timeoutSeconds);
  }

  boolean hasAnswerPeriodEnded(long nowNanos) {
    return nowNanos - deadlineNanos >= ANSWER_PERIOD_NANOS;
  }

  /**
   * A founder that has entered its generation cannot promise, so it answers like an unwritable
   * directory. The end mark keeps the others from restarting without a message that it has
   * replayed.
   */
  RestartStatus createResignedStatus(Optional<RestartStatus.Known> known) {
    Inventory inventory = new Inventory(List.of(), List.of(replay.getEndMark()));
    return new RestartStatus(
        RestartStatus.Phase.WAITING,
        known,
        Optional.empty(),
        inventory,
        true,
        Optional.empty(),
        Optional.empty(),
        true,
        resignationCount,
        false);
  }
}
