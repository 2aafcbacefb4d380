package org.baton.core.archive;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.baton.api.Artifact;
import org.baton.core.archive.storage.Archive;
import org.baton.core.archive.storage.ArchiveState;
import org.baton.core.archive.storage.RecordFiles;
import org.baton.core.platform.Disk;

/**
 * The archives and jars in a data directory. Every method blocks.
 *
 * <p>A member starts a new archive whenever it starts to archive. An archive counts before it has a
 * snapshot, so the others are deleted only once it has one, and reaches as far as they did.
 */
public record ArchiveCatalog(Disk disk) {
  private static final Pattern ARCHIVE_NAME = Pattern.compile("g(\\d{12})_(\\d{9})");
  private static final String JAR_PREFIX = "jar_";

  /** An archive that has an intact snapshot. */
  public record Restorable(Archive archive, long generation, ArchiveState state) {}

  /** Verifies the archives, newest first, and returns the first one that can be restored. */
  public Optional<Restorable> findRestorable(Consumer<String> warnings) throws IOException {
    for (Archive archive : listArchives().reversed()) {
      ArchiveState state = archive.inspect();
      state.warnings().forEach(warnings);
      state.damage().ifPresent(warnings);
      if (state.snapshot().isPresent()) {
        return Optional.of(new Restorable(archive, getGeneration(archive), state));
      }
    }
    return Optional.empty();
  }

  /** Returns the newest archive that has a snapshot, without verifying it. */
  Optional<Archive> findLatest() throws IOException {
    for (Archive archive : listArchives().reversed()) {
      if (!archive.listSnapshots().isEmpty()) {
        return Optional.of(archive);
      }
    }
    return Optional.empty();
  }

  static long getGeneration(Archive archive) {
    return parseName(archive, 1);
  }

  /** Names a new archive. */
  Archive createArchive(long generation) throws IOException {
    long serial = 0;
    for (Archive archive : listArchives()) {
      serial = Math.max(serial, parseName(archive, 2));
      archive.deleteTemporaryFiles();
    }
    return new Archive(disk, String.format(Locale.ROOT, "g%012d_%09d", generation, serial + 1));
  }

  void deleteArchivesBefore(Archive newest) throws IOException {
    for (Archive archive : listArchives()) {
      if (archive.getName().compareTo(newest.getName()) < 0) {
        archive.delete();
      }
    }
  }

  void writeJar(Artifact jar) throws IOException {
    RecordFiles.write(disk, JAR_PREFIX + jar.getHash(), jar.copyBytes());
  }

  public Artifact readJar(String hash) throws IOException {
    return new Artifact(
        RecordFiles.read(disk, JAR_PREFIX + hash)
            .orElseThrow(() -> new IOException("the file " + JAR_PREFIX + hash + " is missing")));
  }

  void deleteJarsExcept(Set<String> hashes) throws IOException {
    for (String name : disk.listFiles()) {
      if (name.startsWith(JAR_PREFIX) && !hashes.contains(name.substring(JAR_PREFIX.length()))) {
        disk.deleteFile(name);
      }
    }
  }

  /** The numbers have a fixed width, so the order of names is that of generations, then serials. */
  private List<Archive> listArchives() throws IOException {
    return Archive.listAll(disk).stream()
        .filter(it -> ARCHIVE_NAME.matcher(it.getName()).matches())
        .toList();
  }

  private static long parseName(Archive archive, int group) {
    return Long.parseLong(ARCHIVE_NAME.matcher(archive.getName()).replaceFirst("$" + group));
  }
}
