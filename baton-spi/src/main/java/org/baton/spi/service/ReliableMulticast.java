package org.baton.spi.service;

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
}
