package org.baton.spi.service;

import org.baton.spi.Roster;
import org.baton.spi.Service;

/**
 * Swappable: gets every block to every member, learners included.
 *
 * <p>A module chooses routes, and the {@link BlockStore} moves the bytes. The store pulls a block
 * that a route lost, and senders repeat a run that was not ordered, so a module needs no
 * acknowledgements. Those repairs are slow: without faults, the routes must deliver everything.
 */
public interface ReliableMulticast {
  Service<ReliableMulticast, Service.None, Service.None> SERVICE =
      Service.of(ReliableMulticast.class, Service.None.class, Service.None.class);

  /** Chooses a writer for a run of this member's messages, with {@link BlockStore#append}. */
  void multicast(Run run);

  /**
   * Starts the routes of a block that this member wrote, with {@link BlockStore#forward}. Any voter
   * may have to do this, because another instance may have chosen it as the writer.
   */
  void disseminate(BlockId block);

  /**
   * The roles changed, and the members did not. In {@code roster} a <i>leaf</i>, which is a member
   * that is slow at the moment, counts as demoted. Members get this call at different times, so a
   * block must carry its {@link BlockRoute}.
   *
   * <p>An instance that does not override this method is replaced whenever the group orders new
   * roles, and is never told of leaves.
   */
  default void updateRoles(Roster roster) {}

  /**
   * Starts a new route for an unordered block, if its last route depends on a member that is no
   * longer eligible. The block's writer gets this call, or the leader if that writer is a leaf. The
   * store drops the new routes of a large backlog, whose blocks are pulled if necessary.
   */
  default void reroute(BlockId block) {}
}
