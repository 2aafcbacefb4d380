package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Connections that TCP considers healthy, but that carry nothing. */
class SilentConnectionTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final TestNode sender = cluster.addNode();
  private final TestNode receiver = cluster.addNode();

  @Test
  void replacesOneWayConnectionOnlyOnceItIsSilent() throws IOException {
    try (var proxy = new StallingProxy(receiver)) {
      for (int idleMillis : new int[] {100, 400, 1500}) {
        sender.sendBulk(proxy.peer, new byte[1], new byte[0]);
        cluster.pollFor(Duration.ofMillis(idleMillis));
      }
      assertThat(receiver.frames).hasSize(3);
      assertThat(proxy.getConnectionCount()).isOne();

      proxy.stallOpenConnections();
      cluster.pollUntil(
          () -> {
            sender.sendBulk(proxy.peer, new byte[1], new byte[0]);
            return receiver.frames.size() > 3;
          });

      assertThat(proxy.getConnectionCount()).isEqualTo(2);
      assertThat(sender.downPeers).isEmpty();
      assertThat(sender.lossyPeers).containsExactly(proxy.peer);
      receiver.sendBulk(sender.peer, new byte[1], new byte[0]);
      cluster.pollUntil(() -> sender.frames.size() == 1);
    }
  }

  @Test
  void connectsAgainBeforeSilentHandshakeTimesOut() throws IOException {
    try (var proxy = new StallingProxy(receiver)) {
      receiver.paused = true;
      sender.sendText(proxy.peer, "queued");
      cluster.pollUntil(() -> proxy.getConnectionCount() == 1);
      proxy.stallOpenConnections();
      receiver.paused = false;

      cluster.pollUntil(
          () -> !receiver.frames.isEmpty() || sender.getCounter("connect_failures") > 0);
      assertThat(receiver.getTexts()).containsExactly("queued");
    }
  }

  /** A keep-alive of the kernel would be acknowledged by the proxy. */
  @Test
  void probesAnIdleConnectionWithItsOwnFrames() throws IOException {
    cluster.idleTimeout = Duration.ofSeconds(2);
    TestNode first = cluster.addNode();
    TestNode second = cluster.addNode();
    try (var proxy = new StallingProxy(second)) {
      first.network.setStandbyPeers(List.of(proxy.peer));
      second.network.setStandbyPeers(List.of(first.peer));
      cluster.pollUntil(() -> first.getCounter("connections_established") == 2);
      cluster.pollFor(Duration.ofSeconds(3));
      assertThat(proxy.getConnectionCount()).isEqualTo(2);

      proxy.stallOpenConnections();
      cluster.pollUntil(() -> first.getCounter("connections_established") >= 4);

      assertThat(first.downPeers).isEmpty();
    }
  }

  /** A firewall that loses its state drops every flow, including those that carry no frame. */
  @Test
  void replacesIdleConnectionsOnceAnotherWasDropped() throws IOException {
    TestNode idleReceiver = cluster.addNode();
    TestNode healthyReceiver = cluster.addNode();
    try (var busy = new StallingProxy(receiver);
        var idle = new StallingProxy(idleReceiver);
        var healthy = new StallingProxy(healthyReceiver)) {
      Stream.of(busy, idle, healthy).forEach(proxy -> sender.sendText(proxy.peer, "first"));
      cluster.pollUntil(
          () ->
              Stream.of(receiver, idleReceiver, healthyReceiver)
                  .allMatch(it -> it.frames.size() == 1));

      busy.stallOpenConnections();
      idle.stallOpenConnections();
      cluster.pollUntil(
          () -> {
            sender.sendText(busy.peer, "repeated");
            return sender.getCounter("connections_established") >= 5;
          });
      sender.sendText(idle.peer, "second");
      cluster.pollUntil(() -> idleReceiver.frames.size() == 2);

      assertThat(healthy.getConnectionCount()).isOne();
    }
  }
}
