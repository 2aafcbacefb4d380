package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Termination;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seeds and advertised addresses that lead to several members, or to an unexpected one. */
class SeedsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final String ANY_PORT = "127.0.0.1:0";

  private final List<Member> members = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeMembers() {
    members.forEach(SeedsTest::stopMember);
  }

  @Test
  void everyAddressOfASeedNameIsAsked() throws IOException {
    int port = findFreePort();
    String seed = LoopbackResolverProvider.HOST_NAME + ":" + port;
    List<String> addresses =
        LoopbackResolverProvider.ADDRESSES.stream().map(host -> host + ":" + port).toList();
    Baton.authorizeFounding(directory.resolve("a"));
    Member first = startMember(Baton::found, configureMember("a", addresses.get(0), seed));
    startMember(Baton::join, configureMember("b", addresses.get(1), seed));
    startMember(Baton::join, configureMember("c", addresses.get(2), seed));
    waitUntil(() -> first.getStatus().view().members().size() == 3);
    first.leave().join();

    Baton.authorizeFounding(directory.resolve("d"));
    Member founder = startMember(Baton::found, configureMember("d", addresses.get(0), seed));
    assertJoins(founder, 3);
    founder.leave().join();
    assertJoins(startMember(Baton::join, configureMember("e", addresses.get(0), seed)), 3);
  }

  @Test
  void founderWhoseOnlySeedResolvesToItsOwnAddressFoundsAlone() throws IOException {
    int port = findFreePort();
    Baton.authorizeFounding(directory.resolve("a"));
    assertJoins(
        startMember(Baton::found, configureMember("a", "127.0.0.1:" + port, "localhost:" + port)),
        1);
  }

  /** The seed could be a load balancer, behind which the group runs. */
  @Test
  void founderDoesNotCountItsOwnAnswerAtAnotherAddress() throws IOException {
    int port = findFreePort();
    String seed = "127.0.0.1:" + port;
    Baton.authorizeFounding(directory.resolve("a"));
    Member founder =
        startMember(
            Baton::found, configureMember("a", seed, seed).advertisedAddress("127.0.0.2:" + port));

    assertThat(founder.whenJoined())
        .failsWithin(Duration.ofMillis(1500))
        .withThrowableOfType(TimeoutException.class);
  }

  @Test
  void seedOfAnotherGroupWithTheSameNameIsSkippedOrNamed() {
    Member foreign =
        startMember(BatonRuntime::foundTemporaryGroup, configureMember("foreign", ANY_PORT));
    Member founder = startMember(BatonRuntime::foundTemporaryGroup, configureMember("a", ANY_PORT));
    String foreignSeed = foreign.getSelf().address();
    String ownSeed = founder.getSelf().address();
    Member joiner = startMember(Baton::join, configureMember("b", ANY_PORT, ownSeed));
    assertJoins(foreign, 1);
    assertJoins(joiner, 2);
    joiner.leave().join();

    joiner = startMember(Baton::join, configureMember("b", ANY_PORT, foreignSeed, ownSeed));
    assertJoins(joiner, 2);
    assertThat(joiner.getStatus().view().members()).contains(founder.getSelf());
    joiner.leave().join();
    stopMember(founder);

    assertThat(awaitFailure(startMember(Baton::join, configureMember("b", ANY_PORT, foreignSeed))))
        .contains(foreignSeed, "founded separately")
        .doesNotContain("empty");
    assertThat(foreign.getStatus().departures()).isEmpty();
  }

  @Test
  void joinerThatAdvertisesTheAddressOfALiveMemberIsRefused() {
    Member founder = startMember(BatonRuntime::foundTemporaryGroup, configureMember("a", ANY_PORT));
    assertJoins(founder, 1);
    String address = founder.getSelf().address();
    String alias = address.replace("127.0.0.1", "localhost");

    for (String advertised : List.of(address, alias)) {
      MemberConfig.Builder config =
          configureMember("b" + members.size(), ANY_PORT, address, alias)
              .advertisedAddress(advertised);
      assertThat(awaitFailure(startMember(Baton::join, config)))
          .contains("advertisedAddress", advertised, founder.getSelf().toString());
    }
  }

  private MemberConfig.Builder configureMember(String name, String bindAddress, String... seeds) {
    return MemberConfig.builder(LocalGroup.NAME, bindAddress)
        .disableSecurity()
        .name(name)
        .dataDirectory(directory.resolve(name))
        .seeds(List.of(seeds));
  }

  private Member startMember(
      BiFunction<MemberConfig, Application, Member> start, MemberConfig.Builder config) {
    members.add(start.apply(config.build(), _ -> {}));
    return members.getLast();
  }

  private static void stopMember(Member member) {
    member.close();
    member.whenTerminated().join();
  }

  private static void assertJoins(Member member, int expectedViewSize) {
    assertThat(member.whenJoined()).succeedsWithin(TIMEOUT);
    assertThat(member.whenJoined().join().members()).hasSize(expectedViewSize);
  }

  private static String awaitFailure(Member member) {
    assertThat(member.whenTerminated()).succeedsWithin(TIMEOUT);
    Termination termination = member.whenTerminated().join();
    assertThat(termination.cause()).as("%s", termination).isEqualTo(Termination.Cause.FAILED);
    return termination.detail();
  }

  private static int findFreePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
