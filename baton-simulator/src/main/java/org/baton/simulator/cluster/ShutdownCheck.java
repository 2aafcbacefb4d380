package org.baton.simulator.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.baton.api.Termination;
import org.baton.checker.Invariant;

/** Demands that members end together after a request to shut their group down. */
public final class ShutdownCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  private ShutdownCheck() {}

  /**
   * Waits until {@code members} have ended as {@link Termination.Cause#SHUT_DOWN}, at the index of
   * {@code result} and with all their sends accepted. Returns that index.
   */
  public static long awaitEnd(
      Cluster cluster, CompletableFuture<Long> result, List<SimulatedMember> members) {
    cluster.runUntil(
        () -> result.isDone() && members.stream().noneMatch(SimulatedMember::isRunning), TIMEOUT);
    if (result.state() != Future.State.SUCCESS) {
      throw cluster.abort(Invariant.NO_DEADLOCK.getKey(), "the shutdown ended with " + result);
    }
    long lastIndex = result.resultNow();
    for (SimulatedMember member : members) {
      SimulatedApplication application = member.getApplication();
      Termination end = application.getTermination();
      if (end == null
          || end.cause() != Termination.Cause.SHUT_DOWN
          || end.shouldRejoin()
          || application.getLastIndex() != lastIndex
          || !member.listUnknownSends().isEmpty()) {
        throw cluster.abort(
            "shutdown_at_one_index",
            "the group stopped after index %d, but %s has index %d, the unknown sends %s and the termination %s"
                .formatted(
                    lastIndex, member, application.getLastIndex(), member.listUnknownSends(), end));
      }
    }
    cluster.getTotals().add("checks", "shutdown_at_one_index", 1);
    return lastIndex;
  }
}
