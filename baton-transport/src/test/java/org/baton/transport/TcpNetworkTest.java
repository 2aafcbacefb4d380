package org.baton.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.baton.api.Credentials;
import org.baton.api.Peer;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Priority;
import org.baton.transport.TestNode.Frame;
import org.baton.transport.TransportSettings.QueueLimits;
import org.baton.transport.security.CredentialGenerator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

@ParameterizedClass(name = "{0}, TLS {1}")
@CsvSource({"EPOLL, false", "EPOLL, true", "NIO, false"})
class TcpNetworkTest {
  private static final byte[] NO_HEADER = {};
  private static final int MEBIBYTE = 1 << 20;

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final SocketBackend backend;
  private final boolean tls;
  private TestNode first;
  private TestNode second;

  TcpNetworkTest(SocketBackend backend, boolean tls) {
    this.backend = backend;
    this.tls = tls;
  }

  @BeforeEach
  void startNodes(@TempDir Path directory) {
    assumeTrue(backend == SocketBackend.NIO || Epoll.isAvailable());
    cluster.backend = backend;
    if (tls) {
      CredentialGenerator.generateAll(directory, TestCluster.GROUP, Duration.ofDays(1));
      cluster.credentials = Optional.of(Credentials.inDirectory(directory, "member"));
    }
    first = cluster.addNode();
    second = cluster.addNode();
  }

  @Test
  void framesArriveWithTheGroupTagOfTheirSenderOnEveryConnection() {
    var joinerTag = new GroupTag(7, 0);
    var memberTag = new GroupTag(7, 9);
    cluster.exchangeFrame(first, second);
    first.network.setGroupTag(joinerTag);
    cluster.exchangeFrame(first, second);
    first.network.setGroupTag(memberTag);
    cluster.exchangeFrame(first, second);
    cluster.exchangeFrame(second, first);
    first.network.disconnect(second.peer);
    first.sendBulk(second.peer, NO_HEADER, new byte[1]);
    first.sendText(second.peer, "after the reconnection");
    cluster.pollUntil(() -> second.frames.size() == 5);

    assertThat(second.tags)
        .containsExactly(GroupTag.NONE, joinerTag, memberTag, memberTag, memberTag);
    assertThat(first.tags).containsExactly(GroupTag.NONE);
  }

  @Test
  void deliversFramesOfEverySizeIntactAndInOrder() {
    var random = new Random(1);
    List<byte[]> expected = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      int length = index == 200 ? Network.MAX_FRAME_BYTES : random.nextInt(1 << random.nextInt(20));
      byte[] content = new byte[length];
      random.nextBytes(content);
      int headerLength = random.nextInt(Math.min(length, 64) + 1);
      first.sendBulk(
          second.peer,
          Arrays.copyOf(content, headerLength),
          Arrays.copyOfRange(content, headerLength, length));
      expected.add(content);
      if (random.nextInt(8) == 0) {
        cluster.pollUntil(() -> second.frames.size() == expected.size());
      }
    }
    cluster.pollUntil(() -> second.frames.size() == expected.size());

    assertThat(second.frames).map(Frame::content).containsExactlyElementsOf(expected);
    assertThat(second.frames.getFirst().source()).usingRecursiveComparison().isEqualTo(first.peer);
    assertThat(second.getCounter("bytes_received")).isEqualTo(first.getCounter("bytes_sent"));
  }

  @Test
  void relaysRetainedFrameWithoutChangingIt() {
    TestNode third = cluster.addNode();
    List<ByteBuf> retained = new ArrayList<>();
    second.frameHook = frame -> retained.add(frame.retain());
    for (int length : List.of(300, 100_000)) {
      first.sendBulk(second.peer, NO_HEADER, "x".repeat(length).getBytes(UTF_8));
    }
    cluster.pollUntil(() -> retained.size() == 2);

    for (ByteBuf frame : retained) {
      assertThat(frame.unwrap() == null ? frame.capacity() : frame.unwrap().capacity())
          .isLessThan(frame.readableBytes() + 16);
      frame.skipBytes(100);
      second.network.send(first.peer, Priority.BULK, NO_HEADER, frame);
      second.network.send(third.peer, Priority.BULK, NO_HEADER, frame);
      assertThat(frame.readerIndex()).isEqualTo(100);
      frame.release();
    }
    cluster.pollUntil(() -> first.frames.size() == 2 && third.frames.size() == 2);
    assertThat(third.getTexts())
        .containsExactly("x".repeat(200), "x".repeat(99_900))
        .isEqualTo(first.getTexts());
  }

  @Test
  void repliesOnInboundConnection() {
    cluster.exchangeFrame(first, second);
    cluster.exchangeFrame(second, first);

    assertThat(first.getCounter("connections_established")).isOne();
    assertThat(second.getCounter("connections_established")).isOne();
  }

  @Test
  void keepsOrderAfterSimultaneousOpen() {
    List<String> texts = IntStream.range(0, 50).mapToObj(Integer::toString).toList();
    for (String text : texts) {
      first.sendText(second.peer, text);
      second.sendText(first.peer, text);
      first.network.poll(0);
      second.network.poll(0);
    }
    cluster.pollUntil(() -> first.frames.size() == 50 && second.frames.size() == 50);

    assertThat(first.getTexts()).isEqualTo(texts);
    assertThat(second.getTexts()).isEqualTo(texts);
  }

  @Test
  void keepsSeedAddressesApart() {
    TestNode third = cluster.addNode();
    first.sendText(second.getSeedPeer(), "to second");
    first.sendText(third.getSeedPeer(), "to third");
    cluster.pollUntil(() -> !second.frames.isEmpty() && !third.frames.isEmpty());
    cluster.exchangeFrame(second, first);
    cluster.exchangeFrame(first, second);

    assertThat(second.getTexts()).containsExactly("to second", "ping");
    assertThat(third.getTexts()).containsExactly("to third");
    assertThat(first.frames.getFirst().source()).isEqualTo(second.peer);
    assertThat(second.getCounter("connections_established")).isOne();
  }

  @Test
  void controlFrameOvertakesBulkBacklog() {
    cluster.exchangeFrame(first, second);
    second.paused = true;
    sendMebibytes(first, second, 32);
    first.sendText(second.peer, "urgent");
    second.paused = false;
    cluster.pollUntil(() -> second.frames.size() == 34);

    assertThat(second.frames.get(1).content()).asString(UTF_8).isEqualTo("urgent");
  }

  @Test
  void losesNoFrameWhenReceiverPausesForOneSecond() {
    sendMebibytes(first, second, 1);
    cluster.pollUntil(() -> second.frames.size() == 1);
    second.paused = true;
    sendMebibytes(first, second, 32);
    first.sendText(second.peer, "sent on a connection opened during the pause");
    cluster.pollFor(Duration.ofSeconds(1));
    assertThat(first.getCounter("queued_bytes")).isPositive();
    second.paused = false;
    cluster.pollUntil(() -> second.frames.size() == 34);

    assertThat(first.getCounter("connections_lost")).isZero();
    assertThat(first.downPeers).isEmpty();
  }

  @Test
  void discardsOnlyTheOldBulkFramesOfOnePeer() {
    TestNode third = cluster.addNode();
    sendMebibytes(first, second, 3);
    sendMebibytes(first, third, 1);
    first.sendText(second.peer, "control");

    first.network.discardBulkFrames(third.peer, Duration.ofMinutes(1).toNanos());
    first.network.discardBulkFrames(second.peer, 0);
    sendMebibytes(first, second, 1);
    cluster.pollUntil(() -> second.frames.size() == 2 && third.frames.size() == 1);

    assertThat(first.getCounter("frames_discarded")).isEqualTo(3);
    assertThat(first.getCounter("queued_bytes")).isZero();
  }

  @Test
  void dropsFramesBeyondPeerLimitAndTotalLimit() {
    int frameBytes = MEBIBYTE + FrameDecoder.PREFIX_BYTES;
    cluster.bulkLimits = new QueueLimits(4L * frameBytes, 8L * frameBytes);
    TestNode sender = cluster.addNode();
    TestNode third = cluster.addNode();

    sendMebibytes(sender, first, 5);
    assertThat(sender.getCounter("frames_dropped")).isOne();
    sendMebibytes(sender, second, 4);
    assertThat(sender.getCounter("frames_dropped")).isEqualTo(3);
    sendMebibytes(sender, third, 1);
    cluster.exchangeFrame(sender, cluster.addNode());
    cluster.pollUntil(() -> first.frames.size() + second.frames.size() + third.frames.size() == 7);

    assertThat(List.of(first, second, third))
        .map(node -> node.frames.size())
        .containsExactly(4, 2, 1);
    assertThat(sender.getCounter("queued_bytes")).isZero();
  }

  @Test
  void reportsClosedPeerWithoutFurtherSends() {
    TestNode third = cluster.addNode();
    cluster.exchangeFrame(first, second);
    cluster.exchangeFrame(second, third);
    second.sendText(first.peer, "last");
    second.network.close();
    cluster.pollUntil(() -> !first.downPeers.isEmpty() && !third.downPeers.isEmpty());

    assertThat(first.getTexts()).containsExactly("last");
    assertThat(first.downPeers).containsExactly(second.peer);
    assertThat(third.downPeers).containsExactly(second.peer);
  }

  @Test
  void neverDeliversToAnotherIncarnation() {
    second.network.close();
    TestNode restarted = cluster.addNode(second.peer.address());
    first.sendText(second.peer, "for the old incarnation");
    cluster.pollUntil(() -> !first.downPeers.isEmpty());
    cluster.exchangeFrame(first, restarted);

    assertThat(first.downPeers).containsExactly(second.peer);
    assertThat(restarted.getTexts()).containsExactly("ping");
    assertThat(first.getCounter("frames_discarded")).isOne();
  }

  @Test
  void disconnectDropsQueuedFramesAndAllowsLaterSends() {
    cluster.exchangeFrame(first, second);
    first.sendText(second.peer, "queued");
    first.network.disconnect(second.peer);
    cluster.pollUntil(() -> second.getCounter("open_connections") == 0);
    cluster.exchangeFrame(first, second);

    assertThat(second.getTexts()).containsExactly("ping", "ping");
    assertThat(second.getCounter("connections_lost")).isZero();
  }

  @Test
  void closesIdleConnectionWithoutLosingCrossingFrame() {
    cluster.idleTimeout = Duration.ofSeconds(1);
    TestNode idle = cluster.addNode();
    cluster.exchangeFrame(idle, first);
    first.paused = true;
    cluster.pollUntil(() -> idle.getCounter("idle_timeouts") == 1);
    first.sendText(idle.peer, "crossing");
    first.paused = false;
    cluster.pollUntil(() -> idle.getCounter("open_connections") == 0);

    assertThat(idle.getTexts()).containsExactly("crossing");
    assertThat(first.getCounter("connections_lost")).isZero();
    cluster.exchangeFrame(first, idle);
  }

  @Test
  void opensStandbyLinksOnceAndKeepsThemWhileIdle() {
    cluster.idleTimeout = Duration.ofMillis(100);
    List<TestNode> nodes = List.of(cluster.addNode(), cluster.addNode());
    List<Peer> peers = nodes.stream().map(node -> node.peer).toList();
    TestNode observed = nodes.getFirst();

    nodes.forEach(node -> node.network.setStandbyPeers(peers));
    cluster.pollUntil(() -> observed.getCounter("open_connections") == 2);
    cluster.pollFor(cluster.idleTimeout.multipliedBy(3));
    assertThat(observed.getCounter("connections_established")).isEqualTo(2);
    assertThat(observed.getCounter("open_connections")).isEqualTo(2);

    nodes.forEach(node -> node.network.setStandbyPeers(List.of()));
    cluster.pollUntil(() -> observed.getCounter("open_connections") == 0);
  }

  @Test
  void receiverFailureClosesOnlyThatConnection() {
    TestNode third = cluster.addNode();
    cluster.exchangeFrame(third, second);
    second.frameHook =
        frame -> {
          if (Arrays.equals(ByteBufUtil.getBytes(frame), "invalid".getBytes(UTF_8))) {
            throw new IllegalArgumentException("expected by the test");
          }
        };
    first.sendText(second.peer, "invalid");
    first.sendText(second.peer, "after invalid");
    cluster.pollUntil(() -> second.getCounter("receiver_failures") == 1);
    cluster.pollUntil(() -> first.getCounter("open_connections") == 0);
    cluster.exchangeFrame(third, second);
    cluster.exchangeFrame(first, second);

    assertThat(second.getTexts()).containsExactly("ping", "ping", "ping");
    assertThat(third.getCounter("connections_established")).isOne();
  }

  @Test
  void resolvesNameAgainOnEachReconnect() {
    var address = new AtomicReference<String>();
    var lookupCount = new AtomicInteger();
    Thread protocolThread = Thread.currentThread();
    cluster.resolver =
        host -> {
          if (!host.equals("member.test")) {
            return List.of(InetAddress.ofLiteral(host));
          }
          assertThat(Thread.currentThread()).isNotSameAs(protocolThread);
          lookupCount.incrementAndGet();
          if (address.get() == null) {
            throw new UnknownHostException(host);
          }
          // Nothing listens on the first address.
          return List.of(InetAddress.ofLiteral("127.0.0.3"), InetAddress.ofLiteral(address.get()));
        };
    assumeTrue(System.getProperty("os.name").equals("Linux"), "needs all of 127.0.0.0/8");
    TestNode sender = cluster.addNode();
    int port = second.network.getPort();
    var seed = new Peer(Network.ANY_ID, "seed", "", "member.test:" + port);

    sender.sendText(seed, "first address");
    cluster.pollUntil(() -> lookupCount.get() >= 2);
    address.set("127.0.0.1");
    cluster.pollUntil(() -> !second.frames.isEmpty());
    assertThat(sender.downPeers).isEmpty();

    TestNode moved = cluster.addNode("127.0.0.2:" + port);
    address.set("127.0.0.2");
    second.network.close();
    cluster.pollUntil(() -> !sender.downPeers.isEmpty());
    sender.sendText(seed, "second address");
    cluster.pollUntil(() -> !moved.frames.isEmpty());
    assertThat(moved.getTexts()).containsExactly("second address");
  }

  @Test
  void newThreadTakesOverFromThreadStuckInReceiver() throws Exception {
    cluster.exchangeFrame(first, second);
    var stuck = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    second.frameHook =
        _ -> {
          if (stuck.complete(null)) {
            released.join();
            throw new IllegalStateException("expected by the test");
          }
        };
    List.of("stuck", "pending").forEach(text -> first.sendText(second.peer, text));
    first.network.flush();
    var abandonedFailure = new CompletableFuture<Throwable>();
    Thread.ofPlatform()
        .daemon()
        .uncaughtExceptionHandler((_, failure) -> abandonedFailure.complete(failure))
        .start(
            () -> {
              second.network.adoptCurrentThread();
              while (true) {
                second.network.poll(1_000_000);
              }
            });
    stuck.join();

    second.network.adoptCurrentThread();
    cluster.pollUntil(() -> second.frames.size() == 2);
    released.complete(null);
    assertThat(abandonedFailure.join()).hasMessageContaining("is not the protocol thread");
    cluster.exchangeFrame(second, first);
    cluster.exchangeFrame(first, second);

    assertThat(second.getTexts()).containsExactly("ping", "pending", "ping");
    assertThat(second.getCounter("connections_established")).isOne();
  }

  @Test
  @Timeout(60)
  void neverLosesWakeup() {
    // A lost wakeup costs the wait until the next maintenance timer, and so exceeds the timeout.
    int roundCount = 2000;
    var requested = new AtomicInteger();
    var observed = new AtomicInteger();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (requested.get() < roundCount) {
                if (observed.get() == requested.get()) {
                  requested.incrementAndGet();
                  first.network.wakeup();
                }
                Thread.onSpinWait();
              }
            });
    while (observed.get() < roundCount && !Thread.currentThread().isInterrupted()) {
      first.network.poll(Long.MAX_VALUE);
      observed.set(requested.get());
    }
    assertThat(observed).hasValue(roundCount);
  }

  @Test
  void waitsForSubMillisecondTimeoutWithoutRoundingUp() {
    long[] durations = measurePollDurations(300_000, 501);

    assertThat(durations[durations.length / 2]).as("median").isGreaterThan(50_000);
    assertThat(Arrays.stream(durations)).anyMatch(nanos -> nanos > 50_000 && nanos < 950_000);
  }

  @Test
  void blocksForLongerTimeout() {
    assertThat(measurePollDurations(20_000_000, 11)[5]).as("median").isGreaterThan(15_000_000);
  }

  @Test
  void refusesOversizedSend() {
    ByteBuf body = Unpooled.wrappedBuffer(new byte[Network.MAX_FRAME_BYTES]);
    assertThatThrownBy(() -> first.network.send(second.peer, Priority.BULK, new byte[1], body))
        .hasMessage("frame length 4194305 exceeds 4194304");
  }

  @Test
  void namesAddressThatIsInUse() {
    assertThatThrownBy(() -> cluster.addNode(first.peer.address()))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("cannot listen on " + first.peer.address());
  }

  @Test
  void releasesBuffersWhenClosedDuringTransfer() {
    sendMebibytes(first, second, 32);
    cluster.pollUntil(() -> !second.frames.isEmpty());
    second.network.close();
    first.network.close();

    assertThat(second.frames).hasSizeLessThan(32);
    assertThat(cluster.allocator.metric().usedDirectMemory()).isZero();
  }

  /** Returns the sorted durations of polls without traffic, in nanoseconds. */
  private long[] measurePollDurations(long timeoutNanos, int pollCount) {
    return IntStream.range(0, pollCount)
        .mapToLong(
            _ -> {
              long startNanos = System.nanoTime();
              first.network.poll(timeoutNanos);
              return System.nanoTime() - startNanos;
            })
        .sorted()
        .toArray();
  }

  private static void sendMebibytes(TestNode source, TestNode destination, int frameCount) {
    for (int index = 0; index < frameCount; index++) {
      source.sendBulk(destination.peer, NO_HEADER, new byte[MEBIBYTE]);
    }
  }
}
