package org.baton.scenario.network;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.baton.scenario.linux.TunDevice;

/** Carries the packets that one member sends to their destinations' devices, on one thread. */
final class Forwarder {
  /** Bounds memory as a router's queue does: 150 MB at the largest packet size that is delayed. */
  private static final int MAX_DELAYED_PACKETS = 16_384;

  private static final long IDLE_TIMEOUT_NANOS = 200_000_000;
  private static final int DESTINATION_OFFSET = TunDevice.HEADER_BYTES + 16;
  private static final ValueLayout.OfInt ADDRESS =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private static final class Packet {
    final MemorySegment bytes;
    int length;
    int destination;
    long dueNanos;

    Packet(MemorySegment bytes) {
      this.bytes = bytes;
    }
  }

  private final int source;
  private final List<TunDevice> devices;
  private final Links links;
  private final int bufferBytes;
  private final SplittableRandom random;
  private final long[] lastDueNanos;
  private final ArrayDeque<Packet> freePackets = new ArrayDeque<>();
  private final PriorityQueue<Packet> delayedPackets =
      new PriorityQueue<>(Comparator.comparingLong(packet -> packet.dueNanos));

  Forwarder(int source, List<TunDevice> devices, Links links, int maxPacketBytes, long seed) {
    this.source = source;
    this.devices = devices;
    this.links = links;
    bufferBytes = TunDevice.HEADER_BYTES + maxPacketBytes;
    random = new SplittableRandom(seed);
    lastDueNanos = new long[devices.size()];
  }

  /** Forwards packets until the thread is interrupted. */
  void forwardPackets() {
    TunDevice device = devices.get(source);
    try (Arena arena = Arena.ofConfined()) {
      while (!Thread.currentThread().isInterrupted()) {
        Packet packet =
            freePackets.isEmpty() ? new Packet(arena.allocate(bufferBytes)) : freePackets.pop();
        packet.length = device.readPacket(packet.bytes);
        boolean idle = packet.length < 0;
        if (idle || !schedulePacket(packet)) {
          freePackets.push(packet);
        }
        long timeoutNanos = releaseDuePackets();
        if (idle) {
          device.awaitPacket(timeoutNanos);
        }
      }
    }
  }

  /** Queues the packet, or returns false if it is lost. */
  private boolean schedulePacket(Packet packet) {
    boolean isIpv4 = packet.bytes.get(ValueLayout.JAVA_BYTE, TunDevice.HEADER_BYTES) >> 4 == 4;
    int destination = packet.bytes.get(ADDRESS, DESTINATION_OFFSET) - EmulatedNetwork.FIRST_ADDRESS;
    if (!isIpv4 || destination < 0 || destination >= devices.size()) {
      return false;
    }
    Links.Conditions conditions = links.getConditions(source, destination);
    if (!links.isConnected(source, destination)
        || random.nextDouble(100) < conditions.lossPercent()
        || delayedPackets.size() >= MAX_DELAYED_PACKETS) {
      return false;
    }
    long departureNanos =
        links.reserveBandwidth(
            source, destination, packet.length - TunDevice.HEADER_BYTES, links.readClock());
    if (departureNanos == Links.DROPPED) {
      return false;
    }
    double delayMs = conditions.delayMs() + conditions.jitterMs() * random.nextDouble(-1, 1);
    // Jitter comes from queues, so packets on one path keep their order.
    packet.dueNanos =
        Math.max(departureNanos + (long) (delayMs * 1e6), lastDueNanos[destination] + 1);
    lastDueNanos[destination] = packet.dueNanos;
    packet.destination = destination;
    delayedPackets.add(packet);
    return true;
  }

  /** Returns the nanoseconds until the next packet is due. */
  private long releaseDuePackets() {
    for (Packet packet; (packet = delayedPackets.peek()) != null; ) {
      long remainingNanos = packet.dueNanos - links.readClock();
      if (remainingNanos > 0) {
        return Math.min(remainingNanos, IDLE_TIMEOUT_NANOS);
      }
      devices.get(packet.destination).writePacket(packet.bytes, packet.length);
      freePackets.push(delayedPackets.remove());
    }
    return IDLE_TIMEOUT_NANOS;
  }
}
