package org.baton.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The files that release 0.1.0 wrote. src/test/fixtures/README.md describes them. */
final class ReleaseFixtures {
  private static final Path ROOT = Path.of("src/test/fixtures/0.1.0");

  private ReleaseFixtures() {}

  /** Copies the file or directory {@code name} into {@code directory}, and returns the copy. */
  static Path copyFixture(String name, Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(ROOT.resolve(name))) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(ROOT.relativize(path)));
      }
    }
    return directory.resolve(name);
  }
}
