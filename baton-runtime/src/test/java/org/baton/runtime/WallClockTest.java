package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A jump of the wall clock cannot change a view, because no timeout of a member reads it. */
final class WallClockTest {
  private static final Pattern WALL_CLOCK_READ =
      Pattern.compile(
          "currentTimeMillis|(\\.|::)now\\b|Clock\\.system|InstantSource|new Date\\(\\)|parkUntil");

  @Test
  void onlyCertificatesSignaturesAndRunTimestampsReadTheWallClock() throws IOException {
    List<String> readers = new ArrayList<>();
    for (String module : List.of("api", "spi", "protocols", "core", "transport", "runtime")) {
      try (Stream<Path> files = Files.walk(Path.of("..", "baton-" + module, "src/main/java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          if (WALL_CLOCK_READ.matcher(Files.readString(file)).find()) {
            readers.add(file.getFileName().toString());
          }
        }
      }
    }
    assertThat(readers)
        .containsExactlyInAnyOrder(
            "CredentialGenerator.java",
            "LoadedCredentials.java",
            "RequestSignature.java",
            "RuntimePlatform.java",
            "SessionCertificates.java",
            "SwapSigner.java",
            "TlsContexts.java");
  }
}
