package org.baton.cli.daemon;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.core.assembly.ManagedMember;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class MemberDaemonTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @TempDir private Path directory;

  @ParameterizedTest(name = "archive {0}")
  @ValueSource(booleans = {false, true})
  void authorizationSurvivesReconnectionsUntilTheFounding(boolean hasArchive) throws Exception {
    var silentSeed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    String seedAddress = "127.0.0.1:" + silentSeed.getLocalPort();
    String founderAddress = findFreeAddress();
    Path founderDirectory = directory.resolve("founder");
    Baton.authorizeFounding(founderDirectory);
    MemberDaemon.Starter starter =
        hasArchive
            ? Baton::found
            : (config, application) -> Baton.found(config, application, founderDirectory);
    var service = new ReconnectingService();
    MemberConfig config = createConfig("founder", founderAddress, seedAddress, hasArchive);
    var daemon = new MemberDaemon(config, 0, Duration.ofSeconds(1), _ -> {});
    daemon.addService(service);
    var result = new CompletableFuture<Optional<String>>();
    Thread thread =
        Thread.ofPlatform().start(() -> result.complete(daemon.run(Optional.of(starter))));
    try {
      service.awaitMember();
      // A founder that connects to its seed has consumed the authorization.
      try (Socket _ = acceptAndClose(silentSeed)) {
        service.disconnection.complete(true);
        service.awaitMember();
      }
      assertThat(founderDirectory.resolve("founding-authorization")).doesNotExist();
      service.disconnection.complete(true);
      var founder = (ManagedMember) service.awaitMember();

      try (Member seed =
          Baton.join(
              createConfig("seed", seedAddress, founderAddress, hasArchive),
              new EmptyApplication())) {
        assertThat(founder.whenJoined()).succeedsWithin(TIMEOUT);
        assertThat(seed.whenJoined()).succeedsWithin(TIMEOUT);
        assertThat(founder.takeFoundingAuthorization()).isFalse();
      }
    } finally {
      daemon.requestStop();
      thread.join();
    }
    assertThat(result).isDone();
  }

  private MemberConfig createConfig(String name, String address, String seed, boolean hasArchive) {
    MemberConfig.Builder builder =
        MemberConfig.builder("orders", address).disableSecurity().seeds(List.of(seed));
    return (hasArchive ? builder.dataDirectory(directory.resolve(name)) : builder.memoryOnly())
        .build();
  }

  private static Socket acceptAndClose(ServerSocket server) throws IOException {
    try (server) {
      server.setSoTimeout((int) TIMEOUT.toMillis());
      return server.accept();
    }
  }

  private static String findFreeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return "127.0.0.1:" + socket.getLocalPort();
    }
  }

  /** Its client connects again at once. */
  private static final class ReconnectingService implements DaemonService {
    private final BlockingQueue<Member> members = new LinkedBlockingQueue<>();
    private volatile CompletableFuture<Boolean> disconnection = new CompletableFuture<>();

    Member awaitMember() throws InterruptedException {
      Member member = members.poll(TIMEOUT.toSeconds(), SECONDS);
      assertThat(member).isNotNull();
      return member;
    }

    @Override
    public Optional<CompletableFuture<Client>> acceptClient() {
      disconnection = new CompletableFuture<>();
      var client =
          new Client(
              new EmptyApplication(),
              disconnection,
              CompletableFuture.completedFuture(true),
              _ -> false);
      return Optional.of(CompletableFuture.completedFuture(client));
    }

    @Override
    public void attach(Member member) {
      members.add(member);
    }

    @Override
    public void close() {}
  }
}
