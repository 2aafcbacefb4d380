package org.baton.api;

import static java.util.Objects.requireNonNull;

/**
 * One incarnation of a member.
 *
 * @param id random, nonzero, and different after every restart or rejoin
 * @param name the label that operators see
 * @param host the failure domain
 * @param address where other members connect, as {@code host:port}
 * @param sharedMemoryId equal on members that share memory, and 0 on a member that shares none
 */
public record Peer(long id, String name, String host, String address, long sharedMemoryId) {
  public Peer {
    requireNonNull(name, "name");
    requireNonNull(host, "host");
    requireNonNull(address, "address");
  }

  /** Creates a member that shares no memory. */
  public Peer(long id, String name, String host, String address) {
    this(id, name, host, address, 0);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Peer peer && peer.id == id;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public String toString() {
    return name + "#" + Long.toHexString(id >>> 40);
  }
}
