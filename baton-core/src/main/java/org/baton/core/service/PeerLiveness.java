package org.baton.core.service;

import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.state.Removal;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.Service;

/**
 * The only source of what a node knows about the liveness of others. Only round trips count,
 * because a frame alone may be old, and its sender may be unable to receive.
 *
 * <p>A node probes its <b>subjects</b> once per heartbeat interval. Probes and replies echo each
 * other, so a subject also has round trips with its observers. See journal/decisions/liveness.md.
 */
public interface PeerLiveness {
  Service<PeerLiveness, Service.None, Events> SERVICE =
      Service.of(PeerLiveness.class, Service.None.class, Events.class);

  /** Replaces the subjects. The silence of one that stays a subject continues. */
  void setSubjects(List<Peer> nodes);

  /** Sends one probe to each of {@code nodes}. Only a subject can become overdue or silent. */
  void probeNow(List<Peer> nodes);

  /**
   * Probes a subject that some node's failure detector suspects, which is silent as soon as that
   * probe is overdue. Has no effect for 1 s after a change of the roster, which bounds the rate of
   * the role changes that a detector causes.
   */
  void verifySuspicion(Peer node);

  /** Tells whether {@code node} has sent nothing since {@link #verifySuspicion} has probed it. */
  boolean isSuspected(Peer node);

  /** Returns the timeouts for the current round trip. */
  TimingConfig getTiming();

  /** Returns the shortest recent round trip with a majority, which excludes queues. */
  long getMinRoundTripNanos();

  /** Returns the smoothed round trip with a majority, plus its deviation. */
  long getMajorityRoundTripNanos();

  /** Returns the last round trip with {@code node}, or 0. */
  long getRoundTripNanos(Peer node);

  /** Tells whether a round trip with {@code node} has ended within the stall timeout. */
  boolean isResponsive(Peer node);

  /**
   * Tells whether {@code node} has answered a probe that is recent in platform time. After this
   * node's own pause, one that has crashed meanwhile still counts for {@link #isResponsive}.
   */
  boolean hasRecentAnswer(Peer node);

  /** Returns the responsive nodes, which include this one. */
  List<Peer> listResponsiveNodes();

  /** Returns how long {@code node} has been responsive without a break, or 0. */
  long getResponsiveNanos(Peer node);

  /** Tells whether {@code node} is down, or has not answered a probe within the gap timeout. */
  boolean isOverdue(Peer node);

  /** Tells whether {@code node} has refused a connection, and has answered no later message. */
  boolean isDown(Peer node);

  /** Returns the time from the first to the last refusal while {@code node} is down, or 0. */
  long getDownNanos(Peer node);

  /**
   * Returns how long {@code node} has ignored probes while a majority answered theirs. An observer
   * that is slow or isolated therefore finds nobody silent.
   */
  long getSilenceNanos(Peer node);

  /** Returns the nodes that are down, or silent for longer than a healthy one can be. */
  List<Peer> listSilentNodes();

  /** Returns how long a probe of {@code node} has waited for any answer, or 0. */
  long getUnansweredNanos(Peer node);

  /**
   * Tells whether the network, and no pause, has just kept a majority from answering. Connections
   * recover one by one after that, so a node that is still silent may be running.
   */
  boolean isReconnecting();

  /** Tells whether most voters are running members of responsive nodes. */
  boolean hasMajority();

  /** Tells whether {@link #hasMajority} would hold in a view without {@code memberIds}. */
  boolean hasMajorityWithout(List<Long> memberIds);

  /**
   * Counts only the members that are known to have run since the platform time {@code sinceNanos}.
   */
  boolean hasMajorityWithoutSince(List<Long> memberIds, long sinceNanos);

  /** Tells whether a member of this node has a recent heartbeat. */
  boolean isMemberRunning(long memberId);

  /** Returns the members of this node that have exited, or are silent for too long. */
  List<Removal> listFailedFollowers();

  /**
   * Returns the silences of this node's members that are not running, by id. A time in which this
   * node was paused, or without a majority, does not count.
   */
  Map<Long, Long> collectFollowerSilences();

  /** The notifications. */
  interface Events {
    /**
     * This node has answered {@code source}, which need not be in the roster.
     *
     * @param memberIds the running members of {@code source}, as of its {@code epoch}
     */
    void onProbe(Peer source, long epoch, List<Long> memberIds);
  }
}
