package org.baton.core.service;

import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Service;

/**
 * A coordinator's measure of the nodes, on which every choice of a role by speed rests. A node's
 * <b>response time</b> is the time within which it answers three quarters of its probes. It answers
 * once it has caught up with the coordinator, so the time includes the distance, the wait for a CPU
 * and any lag. See journal/decisions/response-times.md.
 */
public interface ResponseTimes {
  Service<ResponseTimes, Service.None, Events> SERVICE =
      Service.of(ResponseTimes.class, Service.None.class, Events.class);

  /** Returns the median node's response time, or 0. Other nodes have it from the leader. */
  long getMedianNanos();

  /** Returns the response time of {@code node}, or 0 if this node does not measure it. */
  long getResponseNanos(Peer node);

  /** Returns the nodes that have lately been much slower than the median, slowest first. */
  List<Peer> listSlowNodes();

  /** Returns for how long {@code node} has kept being that slow, or 0. */
  long getSlowNanos(Peer node);

  /** Tells whether over a quarter of the recent timers of {@code node} were late. */
  boolean hasLateTimers(Peer node);

  /** On a standby, tells whether all standbys that are not slow themselves find the leader slow. */
  boolean isLeaderSlow();

  /** The notifications. */
  interface Events {
    /** The response times are updated, and some node is slow. */
    void onSlowNodes();
  }
}
