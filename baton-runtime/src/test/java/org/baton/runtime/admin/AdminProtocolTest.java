package org.baton.runtime.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.baton.api.ArchiveStatus;
import org.baton.api.Artifact;
import org.baton.api.MemberConfig;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.View;
import org.baton.api.ZoneStatus;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.node.health.GroupLatency;
import org.baton.core.platform.Network;
import org.baton.core.platform.Release;
import org.baton.core.state.UpgradeStatus;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.admin.SwapProgress.Phase;
import org.baton.transport.AdminConnection;
import org.baton.transport.TcpNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the client against servers whose members follow a script, so no timing is involved. */
@Timeout(60)
class AdminProtocolTest {
  private static final String GROUP = "orders";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Diagnostics NO_DIAGNOSTICS =
      new Diagnostics(
          Optional.empty(),
          List.of(),
          List.of(),
          Optional.empty(),
          List.of(),
          List.of(),
          Optional.empty(),
          List.of(),
          GroupLatency.UNKNOWN);
  private static final SwapRequest REQUEST = SwapRequest.rollback();

  private final List<Thread> pollers = new ArrayList<>();
  private final List<Peer> peers = new CopyOnWriteArrayList<>();
  private final List<String> submissions = new CopyOnWriteArrayList<>();
  private final CompletableFuture<SwapRecord> outcome = new CompletableFuture<>();
  private volatile long phase = 1;
  private volatile boolean stopped;

  @AfterEach
  void stopServers() throws InterruptedException {
    stopped = true;
    for (Thread poller : pollers) {
      poller.join();
    }
  }

  @Test
  void reportsEachPhaseAndThenTheOutcome() throws Exception {
    AdminClient client = createClient(startServer(true, outcome));
    Set<SwapProgress> reported = new LinkedHashSet<>();

    SwapRecord swap =
        client.swap(
            REQUEST,
            TIMEOUT,
            progress -> {
              reported.add(progress);
              phase = 2;
              if (progress.phase() == Phase.TRIAL) {
                outcome.complete(createRecord(SwapRecord.State.COMPLETED));
              }
            });

    assertThat(swap).isEqualTo(outcome.get());
    assertThat(reported)
        .containsExactly(
            new SwapProgress(Phase.LOADING, 1, 1), new SwapProgress(Phase.TRIAL, 1, 1));
  }

  @Test
  void ignoresTheProgressOfAnotherSwap() {
    assertThat(SwapProgress.of("another", createStatus(true)).phase()).isEqualTo(Phase.SUBMITTED);
  }

  @Test
  void resubmitsTheSameIdToAMemberOfTheView() throws Exception {
    Peer terminated = startServer(true, CompletableFuture.failedFuture(new IOException("evicted")));
    startServer(false, outcome);
    Peer survivor = startServer(true, outcome);
    outcome.complete(createRecord(SwapRecord.State.COMPLETED));
    AdminClient client = createClient(terminated);
    client.getStatus();

    assertThat(client.swap(REQUEST, TIMEOUT, _ -> {})).isEqualTo(outcome.get());
    assertThat(submissions)
        .containsExactly(REQUEST.id() + " at " + terminated, REQUEST.id() + " at " + survivor);
  }

  @Test
  void stopsWaitingAtTheTimeout() {
    AdminClient client = createClient(startServer(true, outcome));

    assertThatThrownBy(() -> client.swap(REQUEST, Duration.ofMillis(300), _ -> {}))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("still in progress");
  }

  @Test
  void rejectsARequestThatExceedsTheProtocolsLimit() throws Exception {
    AdminClient client = createClient(startServer(true, outcome));
    var jar = new Artifact(new byte[Artifact.MAX_BYTES]);

    SwapRecord swap = client.swap(REQUEST.withArtifacts(jar, jar), TIMEOUT, _ -> {});

    assertThat(swap.state()).isEqualTo(SwapRecord.State.REJECTED);
    assertThat(swap.reason()).contains("the limit is " + AdminConnection.MAX_MESSAGE_BYTES);
  }

  @Test
  void prefersTheStatusOfAMemberWithAMajority() throws UnavailableException {
    Peer isolated = startServer(false, outcome);
    Peer connected = startServer(true, outcome);

    assertThat(createClient(isolated, connected).getStatus().member()).isEqualTo(connected);
    assertThat(createClient(isolated).getStatus().member()).isEqualTo(isolated);
  }

  @Test
  void answersAnotherVersionOrAMalformedRequestWithTheCause() throws IOException {
    Peer server = startServer(true, outcome);

    String prefix =
        server.name() + " runs " + Release.CURRENT + ", and cannot decode the request: ";
    assertThat(sendBytes(server, new byte[] {9, 0}))
        .isEqualTo(
            new AdminMessage.Failure(
                prefix + "admin protocol version 9 is not supported; expected 3"));
    assertThat(sendBytes(server, new byte[] {3, 0}))
        .isEqualTo(new AdminMessage.Failure(prefix + "tag 0 is no AdminMessage"));
  }

  private static AdminMessage sendBytes(Peer server, byte[] request) throws IOException {
    try (var connection =
        AdminConnection.connect(server.address(), GROUP, Optional.empty(), TIMEOUT)) {
      connection.send(request);
      return AdminMessage.receiveFrom(connection, TIMEOUT);
    }
  }

  private static AdminClient createClient(Peer... servers) {
    return new AdminClient(Stream.of(servers).map(Peer::address).toList(), GROUP, Optional.empty());
  }

  private Peer startServer(boolean hasMajority, CompletableFuture<SwapRecord> swapOutcome) {
    TcpNetwork network =
        TcpNetwork.bind(
            MemberConfig.builder(GROUP, "127.0.0.1:0").memoryOnly().disableSecurity().build());
    Peer self =
        new Peer(peers.size() + 1L, "m" + peers.size(), "host", "127.0.0.1:" + network.getPort());
    peers.add(self);
    InvocationHandler member =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getUpgradeStatus" -> UpgradeStatus.UNKNOWN;
              case "getZoneStatus" -> ZoneStatus.NONE;
              case "findDurableState" -> Optional.empty();
              case "getSelf" -> self;
              case "getStatus" -> createStatus(hasMajority);
              case "collectDiagnostics" -> CompletableFuture.completedFuture(NO_DIAGNOSTICS);
              case "swap" -> {
                submissions.add(((SwapRequest) arguments[0]).id() + " at " + self);
                yield swapOutcome;
              }
              default -> throw new AssertionError(method);
            };
    network.setAdminHandler(new AdminServer(createProxy(ManagedMember.class, member)));
    network.start(self, createProxy(Network.Receiver.class, (_, _, _) -> null));
    pollers.add(Thread.ofPlatform().start(() -> pollUntilStopped(network)));
    return self;
  }

  private void pollUntilStopped(TcpNetwork network) {
    network.adoptCurrentThread();
    while (!stopped) {
      network.poll(MILLISECONDS.toNanos(20));
    }
    network.close();
  }

  private MemberStatus createStatus(boolean hasMajority) {
    return new MemberStatus(
        new View(1, 0, peers),
        new Roles(peers, List.of()),
        List.of(),
        hasMajority,
        0,
        List.of(createRecord(SwapRecord.State.PREPARING)),
        List.of(),
        ArchiveStatus.NONE,
        Map.of("swap_phase", phase, "swap_approvals", 1L));
  }

  private static SwapRecord createRecord(SwapRecord.State state) {
    return new SwapRecord(REQUEST.id(), "operator", List.of(), state, 7, "");
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
