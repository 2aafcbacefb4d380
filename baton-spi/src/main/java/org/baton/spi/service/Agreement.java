package org.baton.spi.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import org.baton.spi.Roster;
import org.baton.spi.Service;

/**
 * Swappable: turns blocks into one sequence of runs, by any protocol.
 *
 * <p><b>Output.</b> The leader is the <i>endorser</i>: it copies the output of its own instance
 * into the stack's log. If all outputs are prefixes of one sequence, the group delivers that
 * sequence, also across a change of leader. Produce it on every coordinator, because one of them is
 * the next leader.
 *
 * <p><b>Containment.</b> No output breaks a guarantee. The stack skips a run that is already
 * ordered, waits for a block that it lacks, and holds a run back until its sender's earlier runs
 * are delivered. If an offered run misses the ordering deadline, the endorser orders all pending
 * runs itself and replaces the instance.
 *
 * <p><b>Lifetime.</b> The participants of an instance are the members of its roster, and fail only
 * by stopping. A view change replaces the instance on all members, and the successor is offered the
 * unreleased blocks. A module therefore needs no storage, snapshot or reconfiguration.
 */
public interface Agreement {
  Service<Agreement, Service.None, Events> SERVICE =
      Service.of(Agreement.class, Service.None.class, Events.class);

  long MAX_DECLARED_LATENCY_NANOS = SECONDS.toNanos(1);

  /**
   * Offers a block that this member holds. Only coordinators get offers. The blocks of a lane come
   * in ascending order, and lanes interleave differently on each member. A block that is already
   * ordered may be offered or omitted.
   */
  void offerBlock(BlockHeader block);

  /** The stack needs no further output for the blocks of {@code cut}. Free their state. */
  default void releaseBlocks(Cut cut) {}

  /** The leader, the coordinators or the demotions changed. The members did not. */
  default void updateRoles(Roster roster) {}

  /** The notifications. */
  interface Events {
    /** Appends {@code runs} to this member's output. */
    void onAgreed(List<RunRange> runs);

    /**
     * Extends this instance's ordering deadline by a delay that its algorithm adds on purpose, of
     * at most {@link #MAX_DECLARED_LATENCY_NANOS}. A swap does not count that delay as a
     * regression.
     */
    void onLatencyDeclared(long latencyNanos);

    /** Requests a new instance on all members. It takes effect when this member is the leader. */
    void onRestartRequired();
  }
}
