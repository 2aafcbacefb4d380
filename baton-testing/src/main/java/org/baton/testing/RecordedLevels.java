package org.baton.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;

/** The files in {@code levels/}, which bin/record-level writes when a feature level is released. */
public final class RecordedLevels {
  private RecordedLevels() {}

  public static boolean isRecording() {
    return Boolean.getBoolean("baton.level.record");
  }

  public static Path getFile(int level, String name) {
    return getDirectory(level).resolve(name);
  }

  /** Like {@link #getFile}, and creates the file's directory. */
  public static Path createFile(int level, String name) throws IOException {
    return Files.createDirectories(getDirectory(level)).resolve(name);
  }

  /** Only {@code maxLevel} may be unreleased. Skips the calling test if no level is left. */
  public static List<Integer> listReleased(int minLevel, int maxLevel) {
    List<Integer> levels =
        IntStream.rangeClosed(minLevel, maxLevel)
            .filter(level -> level < maxLevel || Files.isDirectory(getDirectory(level)))
            .boxed()
            .toList();
    Assumptions.assumeFalse(levels.isEmpty(), "level " + maxLevel + " is not released yet");
    return levels;
  }

  private static Path getDirectory(int level) {
    return Path.of(System.getProperty("baton.home"), "levels", Integer.toString(level));
  }
}
