package org.baton.core.node.adapter;

import java.util.ArrayDeque;
import java.util.Deque;
import org.baton.spi.ContractViolation;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;

/**
 * Runs the calls between a module and its adapter after the calling handler, as the stack would.
 */
final class CallQueue {
  /** The stack's own limit on a module's calls does not see these. */
  private static final int MAX_CALLS_PER_BATCH = 200_000;

  private final Deque<Runnable> calls = new ArrayDeque<>();
  private final Timer timer;
  private int batchCallCount;

  CallQueue(ModuleContext context) {
    this.timer = new Timer(context, this::runCalls);
  }

  void add(Runnable call) {
    if (batchCallCount == 0) {
      timer.schedule(0);
    }
    if (++batchCallCount > MAX_CALLS_PER_BATCH) {
      throw new ContractViolation("it made " + MAX_CALLS_PER_BATCH + " calls to VoteLog at once");
    }
    calls.add(call);
  }

  private void runCalls() {
    while (!calls.isEmpty()) {
      calls.remove().run();
    }
    batchCallCount = 0;
  }
}
