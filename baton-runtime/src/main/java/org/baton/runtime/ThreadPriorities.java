package org.baton.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;

/**
 * Lowers the priority of some threads while their member is a follower. A delegate's threads keep
 * theirs, because a safepoint waits for each of them, and stops the whole node meanwhile.
 * Priorities take effect with bin/shared-cores.options, and more with bin/crowded.options.
 * Thread-safe.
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

  /** Linux raises a priority again only with CAP_SYS_NICE or a sufficient RLIMIT_NICE. */
  private static final boolean IS_RESTORABLE = probeRestoration();

  /** The index of the nice value among the fields of a thread's stat that follow its name. */
  private static final int NICE_FIELD_INDEX = 16;

  private final Map<Thread, Role> roles = new WeakHashMap<>();
  private boolean isFollower;
  private boolean isLowest;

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

  /**
   * For a warm-up's member. At a delegate's priority it would starve the compilers that it is meant
   * to feed, and delay the live members of its host.
   */
  synchronized void useLowestPriority() {
    isLowest = true;
    roles.forEach(this::updatePriority);
  }

  synchronized Thread addThread(Thread thread, Role role) {
    roles.put(thread, role);
    updatePriority(thread, role);
    return thread;
  }

  private void updatePriority(Thread thread, Role role) {
    int priority = isFollower && IS_RESTORABLE ? role.followerPriority : role.delegatePriority;
    thread.setPriority(isLowest ? Thread.MIN_PRIORITY : priority);
  }

  /** The JVM ignores a refused change, so this tries one, on a thread that then ends. */
  private static boolean probeRestoration() {
    var probe = new RestorationProbe();
    Thread.ofPlatform().daemon().priority(Thread.NORM_PRIORITY).start(probe);
    return probe.result.join();
  }

  /** Has no reference to the outer class, whose initialization waits for it. */
  private static final class RestorationProbe implements Runnable {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();

    @Override
    public void run() {
      try {
        String initialNice = readNice();
        Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
        Thread.currentThread().setPriority(Thread.NORM_PRIORITY);
        result.complete(readNice().equals(initialNice));
      } catch (IOException _) {
        // There is no such file outside Linux.
      } finally {
        result.complete(false);
      }
    }

    private static String readNice() throws IOException {
      String stat = Files.readString(Path.of("/proc/thread-self/stat"), ISO_8859_1);
      return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX];
    }
  }
}
