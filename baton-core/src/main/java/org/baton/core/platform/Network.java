package org.baton.core.platform;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.jspecify.annotations.Nullable;

/**
 * Carries frames between members, on the protocol thread. A frame arrives intact or not at all;
 * frames may be lost, duplicated or reordered.
 */
public interface Network {
  /** The limit on a frame's header and body together. */
  int MAX_FRAME_BYTES = 4 << 20;

  /** The {@link Peer#id()} that addresses whichever member listens at an address. */
  long ANY_ID = 0;

  /** Control frames never wait behind bulk frames. */
  enum Priority {
    CONTROL,
    BULK
  }

  /**
   * Sends {@code header} followed by the readable bytes of {@code body}, connecting if necessary.
   * Never blocks: the frame is dropped if the queue to {@code destination} is full. The caller
   * keeps its reference to {@code body}, and modifies neither argument afterwards.
   */
  void send(Peer destination, Priority priority, byte[] header, @Nullable ByteBuf body);

  /** Sets the tag with which the queued and all later frames arrive. */
  default void setGroupTag(GroupTag tag) {}

  /** Writes the queued frames now, and not when the protocol thread next waits. */
  default void flush() {}

  /**
   * Names the peers to which connections should stay open even without frames. Each of them should
   * name this member too. This member is ignored in {@code peers}.
   */
  default void setStandbyPeers(List<Peer> peers) {}

  /**
   * Passes every address of the host in {@code address} to {@code callback}, or none if the lookup
   * fails. The callback runs on the protocol thread, possibly during this call.
   */
  default void resolveAddress(String address, Consumer<List<String>> callback) {
    callback.accept(List.of(address));
  }

  /** Closes the connections to a peer and drops its queued frames. A later send reconnects. */
  void disconnect(Peer peer);

  /** Drops the bulk frames that have been queued for a peer for over {@code maxAgeNanos}. */
  void discardBulkFrames(Peer peer, long maxAgeNanos);

  ByteBufAllocator getAllocator();

  /** Receives the network's events. */
  interface Receiver {
    /** {@code frame} is contiguous, and valid during the call unless the receiver retains it. */
    void onFrame(Peer source, GroupTag tag, ByteBuf frame);

    /** The peer's address refused a connection, or another incarnation answered there. */
    void onPeerDown(Peer peer);

    /** The bulk connection to the peer was replaced, which may have lost the latest frames. */
    default void onBulkFramesLost(Peer peer) {}

    /** The peer refused the handshake, for example for its group name, version or certificate. */
    void onHandshakeRefused(Peer peer, String reason);
  }
}
