package org.baton.socket;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.runtime.BatonRuntime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A server with real members on loopback. The fields describe the latest session. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class SocketTestBase {
  @TempDir Path directory;
  Path path;
  LocalSocketServer server;
  TestClient client;
  ClientSession session;
  Member member;

  /** The protocol version of the next client. */
  int version = LocalSocketServer.OLDEST_VERSION;

  private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();

  static MemberConfig createConfig(String... seeds) {
    return MemberConfig.builder(TestClient.GROUP, "127.0.0.1:0")
        .disableSecurity()
        .memoryOnly()
        .seeds(List.of(seeds))
        .build();
  }

  static Member foundGroup(Application application) {
    return BatonRuntime.foundTemporaryGroup(createConfig(), application);
  }

  static Member joinGroup(Member seed, Application application) {
    return Baton.join(createConfig(seed.getSelf().address()), application);
  }

  @BeforeEach
  void startServer() throws IOException {
    path = directory.resolve("member.sock");
    server = addResource(new LocalSocketServer(path, Set.of(), createConfig()));
  }

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.removeFirst().close();
    }
  }

  <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }

  TestClient connectClient() throws IOException {
    TestClient connected = addResource(new TestClient(path));
    connected.writeFrames(TestClient.createHello(version, TestClient.GROUP));
    return connected;
  }

  void startSession(Function<Application, Member> startMember) throws IOException {
    client = connectClient();
    session = server.acceptSession().join();
    member = addResource(startMember.apply(session));
    session.attach(member);
  }

  void startFounderSession() throws IOException {
    startSession(SocketTestBase::foundGroup);
    client.skipTo(FrameType.VIEW);
  }
}
