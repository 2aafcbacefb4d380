package org.baton.core.member.attachment;

import java.util.concurrent.Executor;
import org.baton.core.member.delivery.DeliveryQueue;
import org.baton.core.memory.NodeMemory;

/**
 * Lets the delivery thread read the node's log, so that a slot costs one wake-up. While that thread
 * is in a callback, the delegate wakes the node thread instead. See
 * journal/decisions/one-wake-up.md. The delivery thread uses it.
 */
public final class DeliveryHooks implements DeliveryQueue.ActivityListener {
  private final NodeMemory memory;
  private final Executor guard;
  private final Runnable readTask;
  private final Runnable reportTask;
  private boolean isDelivering;

  /** {@code guard} runs a task on the calling thread, unless the member has terminated. */
  public DeliveryHooks(NodeMemory memory, Follower follower, Executor guard) {
    this.memory = memory;
    this.guard = guard;
    this.readTask = follower::readOnDeliveryThread;
    this.reportTask = follower::publishReportIfDue;
  }

  public void readLogIfWoken() {
    if (memory.isWakeUpPending()) {
      guard.execute(readTask);
    }
  }

  @Override
  public void beforeStep() {
    if (!isDelivering) {
      isDelivering = true;
      memory.setDelivering(true);
      readLogIfWoken();
    }
  }

  @Override
  public void onIdle() {
    isDelivering = false;
    memory.setDelivering(false);
    guard.execute(reportTask);
  }
}
