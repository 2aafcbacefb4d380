package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Termination;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One authorization founds one group, however often the founder's start is repeated. */
class FoundingAuthorizationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @TempDir Path directory;

  @Test
  void seedlessFounderNeedsAnAuthorizationThatItsStartConsumes() {
    MemberConfig config = createBuilder().dataDirectory(directory).archiveMembers(1).build();
    assertIsRefused(Baton.found(config, _ -> {}));

    Baton.authorizeFounding(directory);
    assertJoins(Baton.found(config, _ -> {}));

    assertThat(directory.resolve("founding-authorization")).doesNotExist();
    assertThatThrownBy(() -> Baton.authorizeFounding(directory))
        .hasMessageContaining("holds the history of a group");
    assertJoins(Baton.found(config, _ -> {}));
  }

  @Test
  void memoryOnlyFounderFoundsOnceForEachAuthorization() {
    MemberConfig config = createBuilder().memoryOnly().build();
    assertIsRefused(Baton.found(config, _ -> {}));

    Baton.authorizeFounding(directory);
    assertJoins(Baton.found(config, _ -> {}, directory));

    assertIsRefused(Baton.found(config, _ -> {}, directory));
  }

  @Test
  void repeatedMemoryOnlyFounderJoinsThroughItsSeed() {
    Baton.authorizeFounding(directory);
    MemberConfig.Builder builder = createBuilder().memoryOnly();
    try (Member first = Baton.found(builder.build(), _ -> {}, directory)) {
      builder.seeds(List.of(first.getSelf().address()));

      try (Member second = Baton.found(builder.build(), _ -> {}, directory)) {
        assertThat(second.whenJoined()).succeedsWithin(TIMEOUT);
        assertThat(second.getStatus().view().members()).hasSize(2);
      }
    }
  }

  @Test
  void usedPortConsumesNoAuthorization() throws IOException {
    Baton.authorizeFounding(directory);
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      MemberConfig config =
          MemberConfig.builder(LocalGroup.NAME, "127.0.0.1:" + socket.getLocalPort())
              .disableSecurity()
              .memoryOnly()
              .build();
      assertThatThrownBy(() -> Baton.found(config, _ -> {}, directory))
          .hasMessageContaining(config.bindAddress());
    }

    assertJoins(Baton.found(createBuilder().memoryOnly().build(), _ -> {}, directory));
  }

  private static MemberConfig.Builder createBuilder() {
    return MemberConfig.builder(LocalGroup.NAME, "127.0.0.1:0").disableSecurity();
  }

  private static void assertJoins(Member founder) {
    try (founder) {
      assertThat(founder.whenJoined()).succeedsWithin(TIMEOUT);
    }
  }

  private static void assertIsRefused(Member founder) {
    try (founder) {
      assertThat(founder.whenTerminated()).succeedsWithin(TIMEOUT);
      Termination termination = founder.whenTerminated().join();
      assertThat(termination.cause()).isEqualTo(Termination.Cause.FAILED);
      assertThat(termination.detail()).contains("baton authorize-founding");
    }
  }
}
