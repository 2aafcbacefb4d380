package org.baton.core.member.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResumableStepsTest {
  private final List<String> completedSteps = new ArrayList<>();
  private int remainingFailureCount;

  @Test
  void failedStepIsRepeatedBeforeTheLaterOnes() {
    runUntilComplete(2);

    assertThat(completedSteps).containsExactly("first", "second", "third");
  }

  @Test
  void stepThatAlwaysFailsDoesNotPreventTheLaterOnes() {
    runUntilComplete(Integer.MAX_VALUE);

    assertThat(completedSteps).containsExactly("first", "third");
  }

  private void runUntilComplete(int failureCount) {
    remainingFailureCount = failureCount;
    var runner = new ResumableSteps();
    List<Runnable> steps =
        List.of(
            () -> completedSteps.add("first"),
            this::runSecondStep,
            () -> completedSteps.add("third"));
    int attemptCount = 0;
    while (catchThrowable(() -> runner.runRemaining(steps)) != null) {
      assertThat(++attemptCount).isLessThan(100);
    }
  }

  private void runSecondStep() {
    if (remainingFailureCount-- > 0) {
      throw new OutOfMemoryError("planted");
    }
    completedSteps.add("second");
  }
}
