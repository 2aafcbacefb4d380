package org.baton.distribution;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Baton;
import org.baton.core.platform.Release;
import org.baton.testing.SourcePatch;

/** Turns an installation into a release with one more feature level. */
final class NextRelease {
  static final String VERSION = "99.0.0";
  static final int LEVEL = Release.CURRENT.maxLevel() + 1;

  private static final String SINCE = "@org.baton.spi.codec.Since(" + LEVEL + ")";

  /** No patch asks for the level before it sets a new field. The codec must gate them. */
  private static final List<SourcePatch> PATCHES =
      List.of(
          new SourcePatch("platform/Release", ", " + (LEVEL - 1) + ");", ", " + LEVEL + ");"),
          // Each slot has an appended field, which a node demands exactly at the new level.
          new SourcePatch(
              "slot/Slot", "long timeMicros)", "long timeMicros, " + SINCE + " long marker)"),
          new SourcePatch("node/log/Replica", "  timeMicros);", "  timeMicros, 7);"),
          new SourcePatch(
              "node/execution/DeliveryModule",
              "execute(slot, current);",
              "if ((slot.marker() == 7) != (current.state().getLevel() == %d)) { throw new AssertionError(slot); } execute(slot, current);"
                  .formatted(LEVEL)),
          // A swap has another effect on the replicated and stored state.
          new SourcePatch(
              "state/Features",
              "long groupId) {",
              "long groupId, "
                  + SINCE
                  + " long swapIndex) { public Features(int level, List<ReleaseMembers> releases,"
                  + " List<LevelChange> changes, long groupId) { this(level, releases, changes, groupId, 0); }"),
          new SourcePatch(
              "state/Transition",
              "editor.startSwap(start.proposal(), current.getLevel());",
              "{ editor.startSwap(start.proposal(), current.getLevel()); features = new Features(features.level(),"
                  + " features.releases(), features.changes(), features.groupId(), orderedIndex); }"));

  private NextRelease() {}

  static Installation extractTo(Path directory) throws IOException, InterruptedException {
    Installation installation = Installation.extractTo(directory);
    Path classes = Files.createDirectory(directory.resolve("classes"));
    SourcePatch.compilePatches(PATCHES, classes);
    try (FileSystem api = openJar(installation, "api");
        FileSystem core = openJar(installation, "core");
        Stream<Path> files = Files.walk(classes.resolve("org"))) {
      Files.writeString(api.getPath("org/baton/api/build.properties"), "version=" + VERSION);
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.write(core.getPath(classes.relativize(file).toString()), Files.readAllBytes(file));
      }
    }
    return installation;
  }

  private static FileSystem openJar(Installation installation, String module) throws IOException {
    return FileSystems.newFileSystem(
        installation.resolve("lib/baton-%s-%s.jar".formatted(module, Baton.getVersion())));
  }
}
