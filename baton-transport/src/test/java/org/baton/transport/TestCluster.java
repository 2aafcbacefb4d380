package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.baton.api.Credentials;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.transport.TransportSettings.NameResolver;
import org.baton.transport.TransportSettings.QueueLimits;

/** Networks on loopback that the test's thread polls. Closing it checks for leaked buffers. */
final class TestCluster implements AutoCloseable {
  static final String GROUP = "orders";
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);

  // These apply to the nodes that are added afterwards.
  SocketBackend backend = SocketBackend.selectAvailable();
  NameResolver resolver = host -> List.of(InetAddress.ofLiteral(host));
  Duration idleTimeout = TransportSettings.createDefaults().idleTimeout();
  long maxBytesPerTlsKey = TransportSettings.createDefaults().maxBytesPerTlsKey();
  QueueLimits bulkLimits = TransportSettings.createDefaults().bulkLimits();
  Optional<Credentials> credentials = Optional.empty();
  String group = GROUP;

  private final List<TestNode> nodes = new ArrayList<>();

  TestNode addNode() {
    return addNode("127.0.0.1:0");
  }

  TestNode addNode(String bindAddress) {
    MemberConfig.Builder config = MemberConfig.builder(group, bindAddress).memoryOnly();
    credentials.ifPresentOrElse(config::credentials, config::disableSecurity);
    QueueLimits controlLimits = TransportSettings.createDefaults().controlLimits();
    var network =
        new TcpNetwork(
            config.build(),
            new TransportSettings(
                backend,
                allocator,
                resolver,
                idleTimeout,
                maxBytesPerTlsKey,
                controlLimits,
                bulkLimits));
    long id = ProcessHandle.current().pid() << 16 | nodes.size();
    String host = bindAddress.substring(0, bindAddress.lastIndexOf(':'));
    nodes.add(
        new TestNode(
            network, new Peer(id, "node" + nodes.size(), host, host + ":" + network.getPort())));
    return nodes.getLast();
  }

  /** Sends one control frame and waits for its arrival. */
  void exchangeFrame(TestNode source, TestNode destination) {
    int frameCount = destination.frames.size();
    source.sendText(destination.peer, "ping");
    pollUntil(() -> destination.frames.size() > frameCount);
  }

  void pollUntil(BooleanSupplier condition) {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).as("time while polling for a condition").isBefore(deadline);
      nodes.stream().filter(node -> !node.paused).forEach(node -> node.network.poll(100_000));
    }
  }

  void pollFor(Duration duration) {
    Instant end = Instant.now().plus(duration);
    pollUntil(() -> Instant.now().isAfter(end));
  }

  /** Polls while another thread runs the blocking {@code task}. */
  <T> T pollDuring(Callable<T> task) throws Exception {
    var future = new FutureTask<>(task);
    Thread.ofPlatform().daemon().start(future);
    pollUntil(future::isDone);
    if (future.state() == FutureTask.State.FAILED && future.exceptionNow() instanceof Exception e) {
      throw e;
    }
    return future.get();
  }

  @Override
  public void close() {
    nodes.forEach(node -> node.network.close());
    assertThat(allocator.metric().usedDirectMemory()).as("leaked direct bytes").isZero();
    assertThat(allocator.metric().usedHeapMemory()).as("leaked heap bytes").isZero();
  }
}
