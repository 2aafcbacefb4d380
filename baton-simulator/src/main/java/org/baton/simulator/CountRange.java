package org.baton.simulator;

import org.baton.simulator.platform.SeededRandom;

/** The counts from {@code min} to {@code max}, inclusive. */
public record CountRange(int min, int max) {
  /**
   * Parses {@code MIN..MAX} or one number, which must lie in this range, as the value of {@code
   * option}.
   */
  public CountRange parseSubrange(String option, String text) {
    if (!text.strip().matches("\\d{1,9}(\\.\\.\\d{1,9})?")) {
      throw new IllegalArgumentException(option + " '" + text + "' is not MIN..MAX or one number");
    }
    String[] bounds = text.strip().split("\\.\\.", -1);
    var range =
        new CountRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]));
    if (range.min > range.max) {
      throw new IllegalArgumentException(option + " " + text + " must satisfy MIN <= MAX");
    }
    if (range.min < min || range.max > max) {
      throw new IllegalArgumentException(
          "%s %s is outside the range %d to %d".formatted(option, text, min, max));
    }
    return range;
  }

  /** Returns a log-uniform count. */
  public int drawCount(SeededRandom random) {
    return (int) random.nextLogUniform(min, max + 1);
  }
}
