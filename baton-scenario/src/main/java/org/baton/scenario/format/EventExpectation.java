package org.baton.scenario.format;

import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;

/**
 * The {@code expect} object of an event.
 *
 * @param availableSide the index of the side that continues, or {@link #NO_SIDE}
 */
public record EventExpectation(
    Optional<Outcome> outcome,
    OptionalDouble maxStallMs,
    Optional<Eviction> eviction,
    OptionalInt availableSide,
    OptionalDouble maxResumeS) {
  /** The value of {@code "available_side": null}. */
  public static final int NO_SIDE = -1;

  public enum Outcome {
    COMPLETE,
    ABORT,
    COMPLETE_OR_ABORT,
    SERIALIZED_OR_REJECTED,
    ABORT_OR_ROLLBACK,
    ROLLBACK
  }

  public enum Eviction {
    REQUIRED,
    ALLOWED
  }
}
