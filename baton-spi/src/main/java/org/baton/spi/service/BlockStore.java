package org.baton.spi.service;

import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.Service;

/** Packs runs into blocks, and holds each block until every member has executed it. */
public interface BlockStore {
  Service<BlockStore, Relay, Service.None> SERVICE =
      Service.of(BlockStore.class, Relay.class, Service.None.class);

  /**
   * Sends {@code run} to a voter, which may be self. That writer packs it into the next block of
   * its lane, and calls {@link ReliableMulticast#disseminate}.
   */
  void append(Run run, Peer writer);

  /**
   * Sends a block that this member holds. Each destination stores it, and replies to {@code
   * listener} the first time that the block is forwarded to it.
   *
   * @param route any value that the destinations need, such as the index of a tree
   */
  void forward(BlockId block, List<Peer> destinations, int route, Listener<Relay> listener);

  /**
   * Sends a block with its whole route, which each destination reads with {@link #findRoute}. A
   * destination replies again whenever the block arrives with a higher {@link BlockRoute#attempt}.
   */
  void forward(BlockId block, List<Peer> destinations, BlockRoute route, Listener<Relay> listener);

  /** Returns the last route of a held block, if that route belongs to {@code listener}. */
  Optional<BlockRoute> findRoute(BlockId block, Listener<Relay> listener);

  /**
   * Keeps {@code peers} connected, so that no block waits for a handshake. Each of them must name
   * this member too. The call replaces the previous one.
   */
  void keepConnected(List<Peer> peers);

  /** Does nothing, because the members of a node share every block. Older modules call it. */
  void share(BlockId block);

  /** Tells whether this member has received the block. */
  boolean contains(BlockId block);

  /**
   * Tells whether the blocks of this member's own lane are queueing, for its uplink, its
   * compression or their slot.
   */
  boolean hasLaneBacklog();

  /** The replies. */
  interface Relay {
    void onBlock(BlockId block, int route, Peer source);
  }
}
