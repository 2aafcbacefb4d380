package org.baton.transport;

import io.netty.buffer.ByteBuf;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.baton.api.Credentials;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Priority;

/**
 * One member of a relay tree on loopback. Member 0 sends numbered frames; every other member checks
 * their order, forwards them and retains them for 100 ms. Start one process per index with {@code
 * INDEX COUNT FANOUT FRAME_BYTES MB_PER_S BASE_PORT [CREDENTIAL_DIRECTORY]}, for the group "relay".
 * MB_PER_S 0 saturates the tree.
 */
final class RelayBenchmark implements Network.Receiver {
  private static final long WARM_UP_NANOS = 3_000_000_000L;
  private static final long MEASUREMENT_NANOS = 3_000_000_000L;
  private static final long RETENTION_NANOS = 100_000_000;
  private static final int WINDOW_BYTES = 16 << 20;

  private record RetainedFrame(ByteBuf content, long expiryNanos) {}

  private final ArrayDeque<RetainedFrame> retainedFrames = new ArrayDeque<>();
  private final int index;
  private final int frameBytes;
  private final double framesPerNano;
  private final int basePort;
  private final Peer parent;
  private final List<Peer> children;
  private final long[] childAcknowledgements;
  private final TcpNetwork network;
  private final ByteBuf payload;
  private long frameCount;
  private long acknowledgedCount;
  private long startNanos;

  private RelayBenchmark(String[] arguments) {
    int[] numbers = Arrays.stream(arguments, 0, 6).mapToInt(Integer::parseInt).toArray();
    index = numbers[0];
    int fanout = numbers[2];
    frameBytes = numbers[3];
    framesPerNano = numbers[4] == 0 ? 1 : numbers[4] / 1e3 / frameBytes;
    basePort = numbers[5];
    parent = createPeer((index - 1) / fanout);
    children =
        IntStream.range(index * fanout + 1, Math.min(numbers[1], (index + 1) * fanout + 1))
            .mapToObj(this::createPeer)
            .toList();
    childAcknowledgements = new long[children.size()];
    MemberConfig.Builder config =
        MemberConfig.builder("relay", createPeer(index).address()).memoryOnly();
    if (arguments.length > 6) {
      config.credentials(Credentials.inDirectory(Path.of(arguments[6]), "member"));
    } else {
      config.disableSecurity();
    }
    network = TcpNetwork.bind(config.build());
    network.start(createPeer(index), this);
    payload = network.getAllocator().directBuffer(frameBytes).writeZero(frameBytes - Long.BYTES);
  }

  static void main(String[] arguments) {
    new RelayBenchmark(arguments).runBenchmark();
  }

  private void runBenchmark() {
    long deadlineNanos = System.nanoTime() + 30_000_000_000L;
    while (index > 0 && frameCount == 0 && System.nanoTime() < deadlineNanos) {
      network.poll(1_000_000);
    }
    startNanos = System.nanoTime();
    runUntil(WARM_UP_NANOS);
    long cpuNanos = -ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    double byteCount = -acknowledgedCount * (double) frameBytes;
    runUntil(WARM_UP_NANOS + MEASUREMENT_NANOS);
    cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    byteCount += acknowledgedCount * (double) frameBytes;
    System.out.printf(
        "member %d: %.0f MB/s, %.3f CPU s/GB%n",
        index, byteCount * 1e3 / MEASUREMENT_NANOS, cpuNanos / byteCount);
    runUntil(WARM_UP_NANOS + MEASUREMENT_NANOS + 500_000_000);
  }

  private void runUntil(long elapsedNanos) {
    for (long now = System.nanoTime(); now - startNanos < elapsedNanos; now = System.nanoTime()) {
      while (index == 0
          && frameCount < (now - startNanos) * framesPerNano
          && (frameCount - acknowledgedCount) * frameBytes < WINDOW_BYTES) {
        forwardFrame(encodeLong(frameCount), payload);
      }
      network.poll(100_000);
      while (!retainedFrames.isEmpty() && retainedFrames.peek().expiryNanos() < now) {
        retainedFrames.remove().content().release();
      }
      long completeCount = Arrays.stream(childAcknowledgements).min().orElse(frameCount);
      if (index > 0 && completeCount > acknowledgedCount) {
        network.send(parent, Priority.BULK, encodeLong(completeCount), null);
      }
      acknowledgedCount = completeCount;
    }
  }

  @Override
  public void onFrame(Peer source, GroupTag tag, ByteBuf frame) {
    long number = frame.readLong();
    if (children.contains(source)) {
      childAcknowledgements[children.indexOf(source)] = number;
    } else if (number != frameCount) {
      throw new AssertionError("received frame " + number + ", expected " + frameCount);
    } else {
      retainedFrames.add(new RetainedFrame(frame.retain(), System.nanoTime() + RETENTION_NANOS));
      forwardFrame(encodeLong(number), frame);
    }
  }

  private void forwardFrame(byte[] header, ByteBuf body) {
    children.forEach(child -> network.send(child, Priority.BULK, header, body));
    frameCount++;
  }

  @Override
  public void onPeerDown(Peer peer) {}

  @Override
  public void onHandshakeRefused(Peer peer, String reason) {
    throw new AssertionError(peer + " refused the handshake: " + reason);
  }

  private Peer createPeer(int peerIndex) {
    return new Peer(peerIndex + 1, "member" + peerIndex, "", "127.0.0.1:" + (basePort + peerIndex));
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }
}
