package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Pauses or crashes a delegate or its successor between any two steps of its work. */
final class TakeoverSweepTest {
  private static final int MIN_STEP_COUNT = 30;

  @ParameterizedTest
  @EnumSource
  void someStepsKeepEveryPromise(TakeoverSituation situation) {
    sweepSteps(situation, stepCount -> stepCount + 1 + stepCount / 2);
  }

  @Tag("search")
  @ParameterizedTest
  @EnumSource
  void allStepsKeepEveryPromise(TakeoverSituation situation) {
    System.out.printf(
        "%s: %d steps%n", situation, sweepSteps(situation, stepCount -> stepCount + 1));
  }

  /** Returns the first step that the situation did not reach. */
  private static long sweepSteps(TakeoverSituation situation, LongUnaryOperator nextStep) {
    long stepCount = 0;
    while (runWithFault(situation, stepCount, true) && runWithFault(situation, stepCount, false)) {
      stepCount = nextStep.applyAsLong(stepCount);
    }
    assertThat(stepCount).isGreaterThan(MIN_STEP_COUNT);
    return stepCount;
  }

  private static boolean runWithFault(
      TakeoverSituation situation, long stepCount, boolean crashes) {
    AtomicBoolean hadFault = new AtomicBoolean();
    assertThatCode(
            () ->
                Scripts.assertPasses(
                    1,
                    TakeoverSituation.SETTINGS,
                    cluster -> hadFault.set(situation.stopAfter(cluster, stepCount, crashes))))
        .as("%s after %d steps", crashes ? "crash" : "pause", stepCount)
        .doesNotThrowAnyException();
    return hadFault.get();
  }
}
