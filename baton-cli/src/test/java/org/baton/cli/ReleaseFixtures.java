package org.baton.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The files that earlier releases wrote. src/test/fixtures/README.md describes them. */
final class ReleaseFixtures {
  private static final Path ROOT = Path.of("src/test/fixtures");

  private ReleaseFixtures() {}

  /**
   * Copies the file or directory {@code name}, such as {@code 0.1.0/run}, into {@code directory},
   * and returns the copy.
   */
  static Path copyFixture(String name, Path directory) throws IOException {
    Path source = ROOT.resolve(name);
    Path copy = directory.resolve(source.getFileName());
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(source.relativize(path)));
      }
    }
    return copy;
  }
}
