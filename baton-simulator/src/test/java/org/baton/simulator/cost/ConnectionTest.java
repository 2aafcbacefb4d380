package org.baton.simulator.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.baton.simulator.platform.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three hosts, whose links carry 1 MB/s. */
final class ConnectionTest {
  private static final int MEGABYTE = 1_000_000;

  private final World world = new World(1, null);
  private final Hardware hardware =
      new Hardware(
          world,
          new CostModel(0, 0, 0, 0, 0),
          Collections.nCopies(3, new Host.Capacity(1, 1, MEGABYTE, MEGABYTE)));
  private final List<Long> arrivalMillis = new ArrayList<>();

  private Connection sendFrames(int sourceHost, int destinationHost, int... frameSizes) {
    var connection =
        new Connection(
            hardware,
            hardware.getHost(sourceHost),
            hardware.getHost(destinationHost),
            3 * MEGABYTE,
            0);
    for (int byteCount : frameSizes) {
      connection.sendFrame(byteCount, () -> arrivalMillis.add(world.getNanos() / 1_000_000));
    }
    return connection;
  }

  private List<Long> runTenSeconds() {
    long deadlineNanos = world.getNanos() + 10_000_000_000L;
    while (world.getEvents().runNext(deadlineNanos)) {}
    return arrivalMillis;
  }

  @ParameterizedTest
  @CsvSource({
    "0, 2, 2000", // The same uplink
    "2, 1, 2000", // The same downlink
    "1, 0, 1000" // The other direction
  })
  void connectionsShareEachDirectionOfALinkEvenly(
      int source, int destination, long expectedMillis) {
    sendFrames(0, 1, MEGABYTE);
    sendFrames(source, destination, MEGABYTE);
    assertThat(runTenSeconds())
        .hasSize(2)
        .allSatisfy(millis -> assertThat(millis).isCloseTo(expectedMillis, withinPercentage(2)));
  }

  @Test
  void slowReceiverDoesNotBlockTheOtherConnectionsOfItsSender() {
    hardware.getHost(1).setLinkFraction(0.2);
    sendFrames(0, 1, MEGABYTE);
    sendFrames(0, 2, MEGABYTE);
    assertThat(runTenSeconds().getFirst()).isCloseTo(1250L, withinPercentage(3));
    assertThat(arrivalMillis.getLast()).isEqualTo(5000);
  }

  @Test
  void trafficWithinAHostPassesNoLink() {
    sendFrames(0, 0, MEGABYTE);
    assertThat(runTenSeconds()).containsExactly(0L);
    assertThat(hardware.getLinkByteCount()).isZero();
  }

  @Test
  void fullQueueDropsAFrame() {
    sendFrames(0, 1, 2 * MEGABYTE, 2 * MEGABYTE, MEGABYTE);
    assertThat(runTenSeconds()).hasSize(2).endsWith(3000L);
  }

  @Test
  void closedConnectionStillSendsItsSocketBuffer() {
    sendFrames(0, 1, MEGABYTE, MEGABYTE, MEGABYTE).discardQueue();
    assertThat(runTenSeconds()).hasSize(2).endsWith(2000L);
  }

  @Test
  void senderWaitsWhileTheReceiverDoesNotRead() {
    Connection connection = sendFrames(0, 1, MEGABYTE);
    connection.addUnreadBytes(Connection.SOCKET_BUFFER_BYTES);
    assertThat(runTenSeconds()).isEmpty();
    connection.addUnreadBytes(-1);
    assertThat(runTenSeconds()).containsExactly(11_000L);
  }
}
