package org.baton.protocols.multicast;

import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.service.BlockId;

/** One member's part of a multicast overlay. All members derive their parts from one roster. */
interface Routes {
  /** Returns the writers that this member may use, in order of preference. */
  List<Peer> getWriters();

  /** Returns the route of a block that this member wrote. */
  int chooseRoute(BlockId block);

  /** Returns the members to which this member sends a block that it wrote or received. */
  List<Peer> getDestinations(BlockId block, int route);
}
