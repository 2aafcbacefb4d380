package org.baton.scenario.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A non-blocking TUN device in the creating thread's network namespace. One thread reads it; any
 * thread may write. Each packet starts with an offload header, which is valid on any other device.
 */
public final class TunDevice implements AutoCloseable {
  /** The size of {@code struct virtio_net_hdr}, which precedes the IP header. */
  public static final int HEADER_BYTES = 10;

  private static final int O_RDWR_NONBLOCK_CLOEXEC = 0x2 | 0x800 | 0x80000;
  private static final int TUNSETIFF = 0x400454ca;
  private static final int TUNSETOFFLOAD = 0x400454d0;
  private static final short IFF_TUN_NO_PI_VNET_HDR = 0x1 | 0x1000 | 0x4000;
  private static final int TUN_F_CSUM = 0x1;
  private static final int TUN_F_TSO4 = 0x2;
  private static final short POLLIN = 1;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final MemorySegment READ = Libc.findFunction("read");
  private static final MemorySegment WRITE = Libc.findFunction("write");
  private static final MemorySegment PPOLL = Libc.findFunction("ppoll");

  private final int descriptor;
  private final MemorySegment pollRequest = Arena.ofAuto().allocate(JAVA_LONG);
  private final MemorySegment pollTimeout = Arena.ofAuto().allocate(JAVA_LONG, 2);

  /**
   * Creates the device {@code name}.
   *
   * @param segmentationOffload whether one read may return up to 64 KB of a TCP stream
   */
  public TunDevice(String name, boolean segmentationOffload) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long path = arena.allocateFrom("/dev/net/tun").address();
      descriptor = Libc.callChecked("open", path, O_RDWR_NONBLOCK_CLOEXEC, 0);
      MemorySegment request = arena.allocate(IFREQ_BYTES, Long.BYTES);
      request.setString(0, name);
      request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI_VNET_HDR);
      Libc.callChecked("ioctl", descriptor, TUNSETIFF, request.address());
    }
    int offloads = TUN_F_CSUM | (segmentationOffload ? TUN_F_TSO4 : 0);
    Libc.callChecked("ioctl", descriptor, TUNSETOFFLOAD, offloads);
    pollRequest.set(JAVA_INT, 0, descriptor);
    pollRequest.set(JAVA_SHORT, Integer.BYTES, POLLIN);
  }

  /** Takes a packet that the namespace sent. Returns its length, or -1 if there is none. */
  public int readPacket(MemorySegment buffer) {
    return Libc.call(READ, descriptor, buffer.address(), buffer.byteSize());
  }

  /** Hands a packet to the namespace, as if it had arrived. */
  public void writePacket(MemorySegment buffer, int length) {
    Libc.call(WRITE, descriptor, buffer.address(), length);
  }

  /** Blocks until a packet can be read, for at most {@code timeoutNanos}. */
  public void awaitPacket(long timeoutNanos) {
    pollTimeout.setAtIndex(JAVA_LONG, 0, timeoutNanos / 1_000_000_000);
    pollTimeout.setAtIndex(JAVA_LONG, 1, timeoutNanos % 1_000_000_000);
    Libc.call(PPOLL, pollRequest.address(), 1, pollTimeout.address());
  }

  @Override
  public void close() throws IOException {
    Libc.callChecked("close", descriptor, 0, 0);
  }
}
