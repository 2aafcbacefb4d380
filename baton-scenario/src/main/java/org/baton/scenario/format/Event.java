package org.baton.scenario.format;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;

/**
 * One entry of {@code events}.
 *
 * @param index its index in the file, from 0
 * @param delay the time from the trigger to the action
 * @param stagger the span over which the targets' start times are spread
 */
public record Event(
    int index,
    Trigger trigger,
    Duration delay,
    Action action,
    Selection selection,
    Optional<Duration> duration,
    Duration stagger,
    Repeat repeat,
    EventExpectation expect) {

  public sealed interface Trigger {
    record At(Duration time) implements Trigger {}

    /** {@code swapId} is empty for a condition that refers to no swap. */
    record On(Condition condition, String swapId, Duration notBefore) implements Trigger {}
  }

  public enum Condition {
    SWAP_REQUESTED,
    SWAP_FIRST_ACTIVATED,
    SWAP_HALF_ACTIVATED,
    SWAP_COMPLETED,
    LEADER_CHANGED,
    STATE_TRANSFER_STARTED,
    MEMBERS_REMOVED;

    boolean refersToSwap() {
      return this != STATE_TRANSFER_STARTED && this != MEMBERS_REMOVED;
    }
  }

  /** The union of {@code targets}. Fractions refer to the current view. */
  public record Selection(
      List<Target> targets,
      OptionalInt count,
      OptionalDouble fraction,
      OptionalDouble maxFraction,
      Scope scope) {}

  public enum Scope {
    MEMBER,
    HOST
  }

  /** With {@code serialize}, each repetition waits for the outcome of the previous swap. */
  public record Repeat(int count, Duration interval, boolean serialize) {
    public static final Repeat ONCE = new Repeat(1, Duration.ZERO, false);
  }
}
