package org.baton.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;

/**
 * The parts of the transport that tests replace.
 *
 * @param idleTimeout how long a connection stays open without a frame in either direction
 * @param maxBytesPerTlsKey how much is sent on a TLS connection before a new one replaces it
 */
record TransportSettings(
    SocketBackend backend,
    ByteBufAllocator allocator,
    NameResolver resolver,
    Duration idleTimeout,
    long maxBytesPerTlsKey,
    QueueLimits controlLimits,
    QueueLimits bulkLimits) {

  /** One arena of 2 MiB chunks: Netty's default of two arenas per core multiplies the footprint. */
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 1, 8192, 8, 0, 0, false);

  /** A blocking host name lookup. */
  interface NameResolver {
    List<InetAddress> resolveHost(String host) throws UnknownHostException;
  }

  /** Limits on the bytes that wait to be written, to one peer and to all peers. */
  record QueueLimits(long peerBytes, long totalBytes) {}

  static TransportSettings createDefaults() {
    return new TransportSettings(
        SocketBackend.selectAvailable(),
        ALLOCATOR,
        NameCache::resolveHost,
        Duration.ofMinutes(1),
        // RFC 8446, section 5.5, allows 2^38.5 bytes, and BoringSSL never starts a key update.
        1L << 37,
        new QueueLimits(16 << 20, 256 << 20),
        // A relayed body counts once per destination, but occupies memory once.
        new QueueLimits(256 << 20, 2L << 30));
  }
}
