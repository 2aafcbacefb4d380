package org.baton.core.archive;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.baton.api.Artifact;
import org.baton.core.archive.storage.Archive;
import org.baton.core.archive.storage.ArchivePosition;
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
  private static final Pattern JAR_NAME = Pattern.compile(JAR_PREFIX + "(\\p{XDigit}+)");

  /** Returns the archives of the newest generation that has segments, ordered by their start. */
  List<Archive> listLatestGeneration() throws IOException {
    Map<Archive, Long> startSlots = new LinkedHashMap<>();
    long generation = 0;
    for (Archive archive : listArchives().reversed()) {
      List<ArchivePosition> segments = archive.listSegments();
      if (!segments.isEmpty() && getGeneration(archive) >= generation) {
        generation = getGeneration(archive);
        startSlots.put(archive, segments.getFirst().slotIndex());
      }
    }
    return startSlots.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  public static long getGeneration(Archive archive) {
    return parseName(archive, 1);
  }

  /** Names a new archive. */
  public Archive createArchive(long generation) throws IOException {
    long serial = 0;
    for (Archive archive : listArchives()) {
      serial = Math.max(serial, parseName(archive, 2));
      archive.deleteTemporaryFiles();
    }
    return new Archive(disk, String.format(Locale.ROOT, "g%012d_%09d", generation, serial + 1));
  }

  /** Returns false, and deletes nothing, while a forced restart may still be reverted. */
  boolean deleteArchivesBefore(Archive newest) throws IOException {
    long snapshotIndex = newest.listSnapshots().getLast().lastIndex();
    if (MemberRecord.read(disk)
        .flatMap(MemberRecord::forcedRestart)
        .filter(it -> it.recoveredIndex() == snapshotIndex)
        .isPresent()) {
      return false;
    }
    for (Archive archive : listArchives()) {
      if (archive.getName().compareTo(newest.getName()) < 0) {
        archive.delete();
      }
    }
    return true;
  }

  public void writeJar(Artifact jar) throws IOException {
    RecordFiles.write(disk, JAR_PREFIX + jar.getHash(), jar.copyBytes());
  }

  public List<String> listJarHashes() throws IOException {
    return disk.listFiles().stream()
        .map(JAR_NAME::matcher)
        .filter(Matcher::matches)
        .map(it -> it.group(1))
        .sorted()
        .toList();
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
  public List<Archive> listArchives() throws IOException {
    return Archive.listAll(disk).stream()
        .filter(it -> ARCHIVE_NAME.matcher(it.getName()).matches())
        .toList();
  }

  private static long parseName(Archive archive, int group) {
    return Long.parseLong(ARCHIVE_NAME.matcher(archive.getName()).replaceFirst("$" + group));
  }
}
