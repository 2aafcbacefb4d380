package org.baton.core.storage.record;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.core.platform.Disk;
import org.baton.core.platform.FileIndex;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.RecordFiles;
import org.baton.core.system.LocalMember;

/**
 * The archives and jars in a data directory. Every method blocks.
 *
 * <p>A member starts a new archive whenever it starts to archive. An archive counts before it has a
 * snapshot, so the others are retired only once it has one, and reaches as far as they did.
 */
public record ArchiveCatalog(Disk disk) {
  /** The generation, a serial number, and from format 4 on the founder's id and a unique tag. */
  private static final Pattern ARCHIVE_NAME =
      Pattern.compile("g(\\d{12})_(\\d{9})(?:m([0-9a-f]{16})t[0-9a-f]{16})?");

  private static final Pattern ARCHIVE_FILE_NAME = Pattern.compile(ARCHIVE_NAME + "-[\\w.-]+");
  private static final String JAR_PREFIX = "jar_";
  private static final Pattern JAR_NAME = Pattern.compile(JAR_PREFIX + "(\\p{XDigit}+)");

  /** Returns the archives that have segments or history, ordered by generation and start. */
  public List<Archive> listWithHistory() throws IOException {
    record Item(Archive archive, long generationNumber, long startSlot) {}
    List<Item> items = new ArrayList<>();
    for (String name : streamArchiveNames(disk.getIndex(), "").sorted().toList()) {
      Archive archive = new Archive(disk, name).includeHistory();
      long generationNumber = getGeneration(name).number();
      archive
          .findSegmentFrom(0)
          .ifPresent(start -> items.add(new Item(archive, generationNumber, start.slotIndex())));
    }
    return items.stream()
        .sorted(Comparator.comparingLong(Item::generationNumber).thenComparingLong(Item::startSlot))
        .map(Item::archive)
        .toList();
  }

  /**
   * Returns the archives of {@code generation} with their history, the last created first. Each is
   * looked up only when the iterator reaches it, and may have no segment.
   */
  public Iterable<Archive> iterateNewestFirst(Generation generation) throws IOException {
    FileIndex files = disk.getIndex();
    return () ->
        streamArchiveNames(files, String.format(Locale.ROOT, "g%012d_", generation.number()))
            .filter(name -> getGeneration(name).equals(generation))
            .map(name -> new Archive(disk, name).includeHistory())
            .iterator();
  }

  /** Visits one file of each archive, in descending order. */
  private static Stream<String> streamArchiveNames(FileIndex files, String prefix) {
    List<NavigableSet<String>> fileNames =
        List.of(
            FileIndex.selectPrefix(files.getOtherNames(), prefix),
            FileIndex.selectPrefix(files.getHistoryNames(), prefix));
    return Stream.iterate(
            findArchiveNameBefore(fileNames, prefix + Character.MAX_VALUE),
            Optional::isPresent,
            name -> findArchiveNameBefore(fileNames, name.orElseThrow()))
        .map(Optional::orElseThrow);
  }

  private static Optional<String> findArchiveNameBefore(
      List<NavigableSet<String>> fileNames, String limit) {
    return fileNames.stream()
        .map(it -> it.headSet(limit, false).descendingSet())
        .flatMap(it -> it.stream().filter(ArchiveCatalog::isArchiveFile).findFirst().stream())
        .map(fileName -> fileName.substring(0, fileName.indexOf('-')))
        .max(Comparator.naturalOrder());
  }

  /** Finds an archive, with its history, that has the entry at {@code position}. */
  public Optional<Archive> findArchiveWithEntry(Generation generation, ArchivePosition position)
      throws IOException {
    for (Archive archive : iterateNewestFirst(generation)) {
      if (archive.findSegmentFrom(0).filter(position::isAfter).isPresent()) {
        try (ArchiveReader reader = archive.readAfterSlot(position.slotIndex() - 1)) {
          ArchiveReader.Entry entry = reader.readNext();
          if (entry != null && entry.position().equals(position)) {
            return Optional.of(archive);
          }
        } catch (IOException _) {
          // Another archive may have an intact copy.
        }
      }
    }
    return Optional.empty();
  }

  static boolean isArchiveFile(String fileName) {
    return ARCHIVE_FILE_NAME.matcher(fileName).matches();
  }

  public static Generation getGeneration(Archive archive) {
    return getGeneration(archive.getName());
  }

  static Generation getGeneration(String archiveName) {
    String founderId = ARCHIVE_NAME.matcher(archiveName).replaceFirst("$3");
    return new Generation(parseName(archiveName, 1), HexFormat.fromHexDigitsToLong(founderId));
  }

  /**
   * Names a new archive. Serial numbers repeat once their files are gone, so the name also has a
   * tag that is unique to {@code writer} and this moment.
   */
  public Archive createArchive(Generation generation, LocalMember writer) throws IOException {
    for (String fileName : disk.getIndex().getOtherNames()) {
      if (Archive.isTemporaryFile(fileName) && isArchiveFile(fileName)) {
        disk.deleteFile(fileName);
      }
    }
    long serial =
        streamArchiveNames(disk.getIndex(), "")
            .mapToLong(name -> parseName(name, 2))
            .max()
            .orElse(0);
    long tag = writer.self().id() ^ writer.platform().nanoTime();
    return new Archive(
        disk,
        String.format(
            Locale.ROOT,
            "g%012d_%09dm%016xt%016x",
            generation.number(),
            serial + 1,
            generation.founderId(),
            tag));
  }

  /** Returns false, and retires nothing, while a forced restart may still be reverted. */
  public boolean retireArchivesBefore(Archive newest, long epochSeconds) throws IOException {
    long snapshotIndex = newest.listSnapshots().getLast().lastIndex();
    if (MemberRecord.read(disk)
        .flatMap(MemberRecord::forcedRestart)
        .filter(it -> it.recoveredIndex() == snapshotIndex)
        .isPresent()) {
      return false;
    }
    for (Archive archive : listArchives()) {
      if (archive.getName().compareTo(newest.getName()) < 0
          || !getGeneration(archive).equals(getGeneration(newest))) {
        archive.retire(epochSeconds);
      }
    }
    return true;
  }

  /** Retires the archives whose generation number meets {@code condition}. */
  public void retireGenerations(LongPredicate condition, long epochSeconds) throws IOException {
    for (Archive archive : listArchives()) {
      if (condition.test(getGeneration(archive).number())) {
        archive.retire(epochSeconds);
      }
    }
  }

  /** Matches the complete segments, snapshots and jars, but no history. */
  public static boolean isRestartFile(String fileName) {
    return JAR_NAME.matcher(fileName).matches()
        || (isArchiveFile(fileName)
            && (fileName.endsWith(".segment") || fileName.endsWith(".snapshot")));
  }

  /** Also matches an incomplete jar. */
  static boolean isJarFile(String fileName) {
    return fileName.startsWith(JAR_PREFIX);
  }

  public static String getJarFileName(String hash) {
    return JAR_PREFIX + hash;
  }

  public void writeJar(Artifact jar) throws IOException {
    RecordFiles.write(disk, getJarFileName(jar.getHash()), jar.copyBytes());
  }

  public Artifact readJar(String hash) throws IOException {
    return new Artifact(
        RecordFiles.read(disk, getJarFileName(hash))
            .orElseThrow(() -> new IOException("the file " + JAR_PREFIX + hash + " is missing")));
  }

  public InputStream openJar(String hash) throws IOException {
    return RecordFiles.openStream(disk, getJarFileName(hash));
  }

  public void deleteJarsExcept(Set<String> hashes) throws IOException {
    for (String name : disk.getIndex().getOtherNames()) {
      if (isJarFile(name) && !hashes.contains(name.substring(JAR_PREFIX.length()))) {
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

  private static long parseName(String archiveName, int group) {
    return Long.parseLong(ARCHIVE_NAME.matcher(archiveName).replaceFirst("$" + group));
  }
}
