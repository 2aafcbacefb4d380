package org.baton.core.archive.storage;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.baton.core.platform.Disk;

/**
 * One gapless run of slots on a disk, with snapshots. Its files are {@code
 * NAME-SLOT-INDEX.segment}, which holds the entries after that position, and {@code
 * NAME-SLOT-INDEX.snapshot}. One process writes an archive, and nothing is ever overwritten, so
 * recovery only reads. Every method blocks, and any thread may call it.
 */
public final class Archive {
  private static final long SEGMENT_BYTES = 64 << 20;

  /** The older snapshot stands in if the newest turns out corrupt. */
  private static final int RETAINED_SNAPSHOT_COUNT = 2;

  private static final String SEGMENT = "segment";
  private static final String SNAPSHOT = "snapshot";
  private static final String NAME_PATTERN = "[a-z0-9_]+";
  private static final Pattern FILE_NAME =
      Pattern.compile("(" + NAME_PATTERN + ")-(\\d{18})-(\\d{18})\\.(segment|snapshot)(\\.tmp)?");

  private final Disk disk;
  private final String name;

  public Archive(Disk disk, String name) {
    if (!name.matches(NAME_PATTERN)) {
      throw new IllegalArgumentException("archive name '" + name + "' is not " + NAME_PATTERN);
    }
    this.disk = disk;
    this.name = name;
  }

  /** Returns the archives that have any file on {@code disk}, ordered by name. */
  public static List<Archive> listAll(Disk disk) throws IOException {
    return matchFiles(disk)
        .map(file -> file.group(1))
        .distinct()
        .map(name -> new Archive(disk, name))
        .toList();
  }

  public String getName() {
    return name;
  }

  /** Starts the archive, which must have no segment yet, with the entries after {@code start}. */
  public ArchiveWriter createWriter(ArchivePosition start) throws IOException {
    return createWriter(start, SEGMENT_BYTES);
  }

  /** A segment ends with the entry that takes it beyond {@code segmentBytes}. */
  public ArchiveWriter createWriter(ArchivePosition start, long segmentBytes) throws IOException {
    if (!listSegments().isEmpty()) {
      throw new IOException("archive " + name + " already exists");
    }
    return new ArchiveWriter(this, start, segmentBytes);
  }

  /** Starts the snapshot that includes all slots up to {@code position}. */
  public AtomicOutputStream createSnapshot(ArchivePosition position) throws IOException {
    return new AtomicOutputStream(disk, getSnapshotName(position), position);
  }

  /** The stream throws {@link CorruptFileException} instead of returning a wrong byte. */
  public InputStream openSnapshot(ArchivePosition position) throws IOException {
    return new VerifyingInputStream(RecordReader.open(disk, getSnapshotName(position)));
  }

  /** Reads the newest intact snapshot and all later entries, or all entries if there is none. */
  public ArchiveState inspect() throws IOException {
    return new ArchiveInspection(this).inspectFiles();
  }

  /** Makes every readable entry durable. A writer syncs each segment before it starts the next. */
  public void syncLastSegment() throws IOException {
    List<ArchivePosition> segments = listSegments();
    if (!segments.isEmpty()) {
      try (Disk.File file = disk.openFile(getSegmentName(segments.getLast()))) {
        file.sync();
      }
    }
  }

  /** Returns the position before the oldest retained entry. */
  public ArchivePosition getStart() throws IOException {
    return requireSegments().getFirst();
  }

  /** Reads the entries whose slot is after {@code slotIndex}. */
  public ArchiveReader readAfterSlot(long slotIndex) throws IOException {
    return openReader(position -> position.slotIndex() <= slotIndex, "slot " + (slotIndex + 1));
  }

  /** Reads from the entry that contains the message with {@code index}. */
  public ArchiveReader readFromIndex(long index) throws IOException {
    return openReader(position -> position.lastIndex() < index, "index " + index);
  }

  private ArchiveReader openReader(Predicate<ArchivePosition> isSkipped, String description)
      throws IOException {
    List<ArchivePosition> segments = requireSegments();
    int firstSegment = (int) segments.stream().takeWhile(isSkipped).count() - 1;
    if (firstSegment < 0) {
      throw new IOException(
          "archive %s starts after %s, and does not contain %s"
              .formatted(name, segments.getFirst(), description));
    }
    return new ArchiveReader(this, segments.subList(firstSegment, segments.size()), isSkipped);
  }

  /** Deletes all but the two newest snapshots, and the segments that those do not need. */
  public void deleteObsoleteFiles() throws IOException {
    deleteObsoleteFiles(RETAINED_SNAPSHOT_COUNT);
  }

  public void deleteObsoleteFiles(int retainedSnapshotCount) throws IOException {
    List<ArchivePosition> snapshots = listSnapshots();
    if (snapshots.isEmpty()) {
      return;
    }
    int obsoleteCount = Math.max(0, snapshots.size() - retainedSnapshotCount);
    for (ArchivePosition snapshot : snapshots.subList(0, obsoleteCount)) {
      deleteDurably(getSnapshotName(snapshot));
    }
    ArchivePosition oldestRetained = snapshots.get(obsoleteCount);
    List<ArchivePosition> segments = listSegments();
    for (int next = 1;
        next < segments.size() && !segments.get(next).isAfter(oldestRetained);
        next++) {
      deleteDurably(getSegmentName(segments.get(next - 1)));
    }
  }

  /** Frees the space of writes that a crash has interrupted. Nobody may be writing. */
  public void deleteTemporaryFiles() throws IOException {
    for (Matcher file : matchFiles(disk).toList()) {
      if (file.group(1).equals(name) && file.group().endsWith(RecordWriter.TEMPORARY_SUFFIX)) {
        disk.deleteFile(file.group());
      }
    }
  }

  /** Deletes the snapshots first, so that what a power loss leaves cannot pass as complete. */
  public void delete() throws IOException {
    for (ArchivePosition snapshot : listSnapshots()) {
      deleteDurably(getSnapshotName(snapshot));
    }
    for (Matcher file : matchFiles(disk).filter(file -> file.group(1).equals(name)).toList()) {
      disk.deleteFile(file.group());
    }
    disk.syncDirectory();
  }

  /** One file at a time, or a power loss could leave a gap between the remaining segments. */
  private void deleteDurably(String fileName) throws IOException {
    RecordFiles.delete(disk, fileName);
  }

  RecordWriter createSegment(ArchivePosition start) throws IOException {
    RecordWriter segment = RecordWriter.create(disk, getSegmentName(start), start);
    try {
      segment.publish();
      return segment;
    } catch (IOException e) {
      try (segment) {
        throw e;
      }
    }
  }

  RecordReader openSegment(ArchivePosition start) throws IOException {
    return RecordReader.open(disk, getSegmentName(start));
  }

  public List<ArchivePosition> listSegments() throws IOException {
    return listPositions(SEGMENT);
  }

  /** Returns the positions of the snapshots, oldest first, without verifying them. */
  public List<ArchivePosition> listSnapshots() throws IOException {
    return listPositions(SNAPSHOT);
  }

  private List<ArchivePosition> requireSegments() throws IOException {
    List<ArchivePosition> segments = listSegments();
    if (segments.isEmpty()) {
      throw new IOException("archive " + name + " has no segment");
    }
    return segments;
  }

  private List<ArchivePosition> listPositions(String kind) throws IOException {
    return matchFiles(disk)
        .filter(file -> file.group(1).equals(name) && file.group().endsWith(kind))
        .map(
            file ->
                new ArchivePosition(Long.parseLong(file.group(2)), Long.parseLong(file.group(3))))
        .toList();
  }

  /** The numbers have a fixed width, so the order of names is the order of positions. */
  private static Stream<Matcher> matchFiles(Disk disk) throws IOException {
    return disk.listFiles().stream().sorted().map(FILE_NAME::matcher).filter(Matcher::matches);
  }

  Disk getDisk() {
    return disk;
  }

  String getSnapshotName(ArchivePosition position) {
    return getFileName(position, SNAPSHOT);
  }

  String getSegmentName(ArchivePosition start) {
    return getFileName(start, SEGMENT);
  }

  private String getFileName(ArchivePosition position, String kind) {
    return String.format(
        Locale.ROOT, "%s-%018d-%018d.%s", name, position.slotIndex(), position.lastIndex(), kind);
  }
}
