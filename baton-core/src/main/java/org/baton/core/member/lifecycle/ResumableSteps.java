package org.baton.core.member.lifecycle;

import java.util.List;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * Runs the idempotent steps of a termination in order. A full heap only postpones a step, and a
 * step that keeps failing for another reason does not prevent the later ones.
 */
final class ResumableSteps {
  private static final Logger LOG = PlainTextLogger.getLogger(ResumableSteps.class);
  private static final int MAX_LOGGED_FAILURES = 10;

  private int stepIndex;
  private int loggedFailureCount;

  /** Throws what a step throws. The caller then waits, and calls again with equivalent steps. */
  void runRemaining(List<Runnable> steps) {
    for (; stepIndex < steps.size(); stepIndex++) {
      if (loggedFailureCount < MAX_LOGGED_FAILURES) {
        runStep(steps.get(stepIndex));
      }
      loggedFailureCount = 0;
    }
  }

  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error failure) {
      // While the heap is full, this throws too, and the attempt does not count.
      LOG.error("step {} of a member's termination failed", stepIndex, failure);
      loggedFailureCount++;
      throw failure;
    }
  }
}
