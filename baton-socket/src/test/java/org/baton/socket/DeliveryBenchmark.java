package org.baton.socket;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.baton.api.Member;
import org.baton.api.Refusal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Measures how fast a group of one member delivers to a reader that only checks each message. It
 * runs on request; see docs/local-socket.md.
 */
class DeliveryBenchmark extends SocketTestBase {
  private static final int OFFSET_COUNT = 4 << 20;

  private final ByteBuffer randomBytes =
      ByteBuffer.allocate(OFFSET_COUNT + Member.MAX_MESSAGE_BYTES);
  private long lastIndex;

  @ParameterizedTest
  @ValueSource(ints = {200, 2_000, 65_536})
  void measureDeliveryRate(int payloadBytes) throws IOException {
    new Random(1).nextBytes(randomBytes.array());
    startFounderSession();
    Thread.ofPlatform().start(new FutureTask<>(() -> sendUntilTerminated(payloadBytes)));

    readMessages(payloadBytes, Duration.ofSeconds(2));
    double rate = readMessages(payloadBytes, Duration.ofSeconds(3));
    System.out.printf(
        "%d B: %,.0f deliveries/s, %.0f MB/s%n", payloadBytes, rate, rate * payloadBytes / 1e6);
  }

  private ByteBuffer getPayload(long index, int payloadBytes) {
    return randomBytes.slice((int) (index * payloadBytes % OFFSET_COUNT), payloadBytes);
  }

  private Void sendUntilTerminated(int payloadBytes) throws InterruptedException {
    long sequence = 0;
    long result;
    while ((result = member.offer(getPayload(sequence + 1, payloadBytes)))
        != Refusal.TERMINATED.code()) {
      if (result > 0) {
        sequence = result;
      } else {
        member.awaitCapacity(payloadBytes, Duration.ofSeconds(1));
      }
    }
    return null;
  }

  /** Returns the messages per second. */
  private double readMessages(int payloadBytes, Duration duration) throws IOException {
    long firstIndex = lastIndex;
    long startNanos = System.nanoTime();
    while (lastIndex % 256 != 0 || System.nanoTime() - startNanos < duration.toNanos()) {
      ByteBuffer body = client.skipTo(FrameType.MESSAGE).body();
      if (body.getLong() != ++lastIndex
          || !body.position(3 * Long.BYTES).equals(getPayload(lastIndex, payloadBytes))) {
        throw new AssertionError("the message at index " + lastIndex + " is wrong");
      }
    }
    return (lastIndex - firstIndex) * 1e9 / (System.nanoTime() - startNanos);
  }
}
