package org.baton.runtime;

import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ThreadFactory;

/**
 * Lowers the priority of some threads while their member is a follower. A delegate's threads keep
 * theirs, because a safepoint waits for each of them, and stops the whole node meanwhile.
 * Priorities take effect only with bin/crowded.options. Thread-safe.
 */
@SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the priorities.
final class ThreadPriorities {
  enum Role {
    PROTOCOL(Thread.MAX_PRIORITY, Thread.NORM_PRIORITY),
    NODE(Thread.MAX_PRIORITY, Thread.NORM_PRIORITY - 1),
    DELIVERY(Thread.NORM_PRIORITY, Thread.NORM_PRIORITY - 2);

    private final int delegatePriority;
    private final int followerPriority;

    Role(int delegatePriority, int followerPriority) {
      this.delegatePriority = delegatePriority;
      this.followerPriority = followerPriority;
    }
  }

  private final Map<Thread, Role> roles = new WeakHashMap<>();
  private boolean isFollower;

  ThreadFactory createFactory(Thread.Builder builder, Role role) {
    ThreadFactory factory = builder.factory();
    return task -> addThread(factory.newThread(task), role);
  }

  synchronized void setFollower(boolean value) {
    if (isFollower != value) {
      isFollower = value;
      roles.forEach(this::updatePriority);
    }
  }

  synchronized Thread addThread(Thread thread, Role role) {
    roles.put(thread, role);
    updatePriority(thread, role);
    return thread;
  }

  private void updatePriority(Thread thread, Role role) {
    thread.setPriority(isFollower ? role.followerPriority : role.delegatePriority);
  }
}
