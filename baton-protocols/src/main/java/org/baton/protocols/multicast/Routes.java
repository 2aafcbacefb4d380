package org.baton.protocols.multicast;

import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.spi.Parameters;
import org.baton.spi.service.BlockId;

/** One member's part of a multicast overlay. All members derive their parts from one roster. */
interface Routes {

  /** Reads the maximum number of writers. */
  static int readMaxLaneCount(Parameters parameters) {
    return parameters.getInt("lanes", 8, 1, 16);
  }

  /** Returns the members that write blocks. The list is equal on all members. */
  List<Peer> getWriters();

  /** Returns the index of a route that starts at this member. */
  int chooseRoute(BlockId block);

  /**
   * Returns the members to which this member sends a block whose route starts at {@code origin}.
   */
  List<Peer> getDestinations(Peer origin, int route);

  /** Tells whether others receive the blocks of a route from {@code member}. */
  boolean isRelay(Peer member, Peer origin, int route);

  /** Returns the members with which this member exchanges the blocks of the writers. */
  Stream<Peer> streamNeighbors();
}
