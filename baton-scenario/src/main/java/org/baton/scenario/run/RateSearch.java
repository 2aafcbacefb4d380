package org.baton.scenario.run;

/** Finds the highest multiple of an initial rate that a group sustains. */
final class RateSearch {
  static final double MIN_FACTOR = 1.0 / 64;
  private static final double FIRST_STEP = 1.6;
  private static final double MIN_STEP = 1.05;

  /** Offers a multiple of the initial rate for a short time. */
  interface Trial {
    boolean isSustained(double rateFactor) throws InterruptedException;
  }

  private RateSearch() {}

  /**
   * Returns the highest factor that passed {@code trial}, or {@link #MIN_FACTOR} if none did. This
   * is no bisection: a failure sets no upper bound, because capacity grows while the JIT compiles.
   */
  static double findHighestFactor(Trial trial) throws InterruptedException {
    double factor = 1;
    while (factor > MIN_FACTOR && !trial.isSustained(factor)) {
      factor /= 2;
    }
    for (double step = FIRST_STEP; step >= MIN_STEP; step = Math.sqrt(step)) {
      while (passesInTwoAttempts(trial, factor * step)) {
        factor *= step;
      }
    }
    return factor;
  }

  private static boolean passesInTwoAttempts(Trial trial, double factor)
      throws InterruptedException {
    boolean passedAtOnce = trial.isSustained(factor);
    return passedAtOnce || trial.isSustained(factor);
  }
}
