package org.baton.core.storage.segment;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.baton.core.platform.Disk;
import org.baton.core.platform.FileIndex;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.RecordHeader.RecordKind;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * One gapless run of slots on a disk, with snapshots. Its files are {@code
 * NAME-SLOT-INDEX.segment}, which holds the entries after that position, and {@code
 * NAME-SLOT-INDEX.snapshot}. One process writes an archive, and no record is ever overwritten, so
 * recovery only reads. Every method blocks, and any thread may call it.
 *
 * <p>A segment that no restart needs is retired: it becomes a {@link HistoryFile}, which only the
 * result of {@link #includeHistory} lists and reads.
 */
public final class Archive {
  private static final Logger LOG = PlainTextLogger.getLogger(Archive.class);
  private static final long SEGMENT_BYTES = 64 << 20;

  /** The older snapshot stands in if the newest turns out corrupt. */
  private static final int RETAINED_SNAPSHOT_COUNT = 2;

  /**
   * Bounds the search for a mark, which copied segments lack. A batch can span several segments.
   */
  private static final int MARKED_SEGMENT_COUNT = 4;

  static final String SEGMENT = "segment";
  private static final String SNAPSHOT = "snapshot";
  private static final String END = FileIndex.END_SUFFIX.substring(1);
  private static final String NAME_PATTERN = "[a-z0-9_]+";
  static final String PREFIX_PATTERN = "(" + NAME_PATTERN + ")-(\\d{18})-(\\d{18})\\.";
  private static final Pattern NAME = Pattern.compile(NAME_PATTERN);
  private static final Pattern FILE_NAME =
      Pattern.compile(PREFIX_PATTERN + "(segment|snapshot)(\\.tmp)?");
  private static final Pattern END_NAME = Pattern.compile(PREFIX_PATTERN + END);

  private final Disk disk;
  private final String name;
  private final boolean includesHistory;

  public Archive(Disk disk, String name) {
    this(disk, name, false);
  }

  private Archive(Disk disk, String name, boolean includesHistory) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("archive name '" + name + "' is not " + NAME_PATTERN);
    }
    this.disk = disk;
    this.name = name;
    this.includesHistory = includesHistory;
  }

  /** Returns this archive for reading, with its retired segments. */
  public Archive includeHistory() {
    return new Archive(disk, name, true);
  }

  /** Returns the archives that have any file on {@code disk}, ordered by name. */
  public static List<Archive> listAll(Disk disk) throws IOException {
    return matchFiles(disk.getIndex().getOtherNames())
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

  /**
   * Returns the last position that a snapshot or a {@link ArchiveWriter#markDurable mark} proves
   * durable. It may be after the last entry.
   */
  public ArchivePosition findDurablePosition() throws IOException {
    List<ArchivePosition> positions = new ArrayList<>(listSnapshots());
    for (ArchivePosition start :
        listSegments().reversed().stream().limit(MARKED_SEGMENT_COUNT).toList()) {
      Optional<ArchivePosition> mark = findDurableMark(start);
      if (mark.isPresent()) {
        positions.add(mark.get());
        break;
      }
    }
    return positions.stream()
        .max(Comparator.comparingLong(ArchivePosition::slotIndex))
        .orElse(ArchivePosition.ORIGIN);
  }

  private Optional<ArchivePosition> findDurableMark(ArchivePosition start) throws IOException {
    try (RecordReader segment = openSegment(start)) {
      return segment.getFormatVersion() < RecordHeader.FIRST_VERSION_WITH_DURABLE_MARKS
          ? Optional.empty()
          : segment.findLastHeader(RecordKind.DURABLE::equals).map(RecordHeader::position);
    } catch (CorruptFileException | NoSuchFileException _) {
      // A read that needs the segment reports that.
      return Optional.empty();
    }
  }

  /** Returns the position before the oldest retained entry. */
  public ArchivePosition getStart() throws IOException {
    return findSegmentFrom(0)
        .orElseThrow(() -> new IOException("archive " + name + " has no segment"));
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
    ArchivePosition start = findLastSegment(isSkipped).orElse(null);
    if (start == null) {
      throw new IOException(
          "archive %s starts after %s, and does not contain %s"
              .formatted(name, getStart(), description));
    }
    return new ArchiveReader(this, start, isSkipped);
  }

  /** Deletes all but the two newest snapshots, and retires the segments that those do not need. */
  public void retireObsoleteFiles(long epochSeconds) throws IOException {
    retireObsoleteFiles(RETAINED_SNAPSHOT_COUNT, epochSeconds);
  }

  /** Keeps only the newest snapshot, which must be intact. */
  public void retireSpareFiles(long epochSeconds) throws IOException {
    retireObsoleteFiles(1, epochSeconds);
  }

  private void retireObsoleteFiles(int retainedSnapshotCount, long epochSeconds)
      throws IOException {
    List<ArchivePosition> snapshots = listSnapshots();
    if (snapshots.isEmpty()) {
      return;
    }
    int obsoleteCount = Math.max(0, snapshots.size() - retainedSnapshotCount);
    for (ArchivePosition snapshot : snapshots.subList(0, obsoleteCount)) {
      RecordFiles.delete(disk, getSnapshotName(snapshot));
    }
    ArchivePosition oldestRetained = snapshots.get(obsoleteCount);
    List<ArchivePosition> segments = listSegments();
    for (int next = 1;
        next < segments.size() && !segments.get(next).isAfter(oldestRetained);
        next++) {
      retireSegment(segments.get(next - 1), epochSeconds);
    }
  }

  /** Leaves only history, so that a restart no longer finds this archive. */
  public void retire(long epochSeconds) throws IOException {
    deleteSnapshots();
    List<ArchivePosition> segments = listSegments();
    if (!segments.isEmpty()) {
      recordRetiredEnd(segments.getLast());
    }
    for (ArchivePosition segment : segments) {
      retireSegment(segment, epochSeconds);
    }
    delete();
  }

  /** A failure does not stop the retirement, which may be the only way to free space. */
  private void recordRetiredEnd(ArchivePosition lastSegment) {
    try (RecordReader segment = openSegment(lastSegment)) {
      ArchivePosition end =
          segment.findLastSyncProof().map(RecordHeader::position).orElse(lastSegment);
      if (findRetiredEnd(lastSegment).isEmpty()) {
        disk.createFile(formatFileName(name, end, END)).close();
      }
    } catch (IOException e) {
      LOG.warn("data directory {}: cannot record the end of {}: {}", disk, name, e.toString());
    }
  }

  /**
   * Returns the last position that this archive had synced when it was retired, unless that is
   * before {@code minPosition}. Without it, a truncated last file looks like one that ended there.
   */
  public Optional<ArchivePosition> findRetiredEnd(ArchivePosition minPosition) throws IOException {
    return matchEndFiles(minPosition).findFirst().map(Archive::parsePosition);
  }

  /** Follows the deletion of the last history file. Does not sync. */
  public void deleteRetiredEnd() throws IOException {
    for (Matcher file : matchEndFiles(ArchivePosition.ORIGIN).toList()) {
      disk.deleteFile(file.group());
    }
  }

  private Stream<Matcher> matchEndFiles(ArchivePosition minPosition) throws IOException {
    return FileIndex.selectPrefix(disk.getIndex().getHistoryNames(), name + "-")
        .tailSet(formatFileName(name, minPosition, ""), true)
        .stream()
        .map(END_NAME::matcher)
        .filter(Matcher::matches);
  }

  /** One file at a time, or a power loss could leave a gap between the remaining segments. */
  private void retireSegment(ArchivePosition start, long epochSeconds) throws IOException {
    disk.renameFile(getSegmentName(start), new HistoryFile(name, start, epochSeconds).getName());
    disk.syncDirectory();
  }

  /** Tells whether {@code fileName} is that of an incomplete segment or snapshot. */
  public static boolean isTemporaryFile(String fileName) {
    return fileName.endsWith(RecordWriter.TEMPORARY_SUFFIX)
        && FILE_NAME.matcher(fileName).matches();
  }

  /** Frees the space of writes that a crash has interrupted. Nobody may be writing. */
  public void deleteTemporaryFiles() throws IOException {
    for (Matcher file : matchOwnFiles(disk.getIndex()).toList()) {
      if (isTemporaryFile(file.group())) {
        disk.deleteFile(file.group());
      }
    }
  }

  /** Deletes all files but the history. */
  public void delete() throws IOException {
    deleteSnapshots();
    for (Matcher file : matchOwnFiles(disk.getIndex()).toList()) {
      disk.deleteFile(file.group());
    }
    disk.syncDirectory();
  }

  /** Precedes the segments, so that what a power loss leaves cannot pass as complete. */
  private void deleteSnapshots() throws IOException {
    for (ArchivePosition snapshot : listSnapshots()) {
      RecordFiles.delete(disk, getSnapshotName(snapshot));
    }
  }

  RecordWriter createSegment(ArchivePosition start) throws IOException {
    return RecordWriter.createSegment(disk, getSegmentName(start), start);
  }

  RecordReader openSegment(ArchivePosition start) throws IOException {
    try {
      return RecordReader.open(disk, getSegmentName(start));
    } catch (NoSuchFileException e) {
      HistoryFile retired = findHistoryFile(start).orElseThrow(() -> e);
      return RecordReader.open(disk, retired.getName(), getSegmentName(start));
    }
  }

  /** Takes a time that grows with the history, unlike the methods that find one segment. */
  public List<ArchivePosition> listSegments() throws IOException {
    return indexSegments().listAll();
  }

  /** Returns the first segment that starts at {@code slotIndex} or later. */
  public Optional<ArchivePosition> findSegmentFrom(long slotIndex) throws IOException {
    return indexSegments().findFirstFrom(slotIndex);
  }

  /** Returns the last segment that meets {@code condition}, which must hold for a prefix. */
  public Optional<ArchivePosition> findLastSegment(Predicate<ArchivePosition> condition)
      throws IOException {
    return indexSegments().findLast(condition);
  }

  public Optional<HistoryFile> findHistoryFile(ArchivePosition start) throws IOException {
    return indexSegments().findHistoryFile(start);
  }

  private SegmentIndex indexSegments() throws IOException {
    FileIndex files = disk.getIndex();
    return new SegmentIndex(
        name,
        listPositions(files, SEGMENT),
        includesHistory
            ? FileIndex.selectPrefix(files.getHistoryNames(), name + "-")
            : Collections.emptyNavigableSet());
  }

  /** Returns the positions of the snapshots, oldest first, without verifying them. */
  public List<ArchivePosition> listSnapshots() throws IOException {
    return listPositions(disk.getIndex(), SNAPSHOT);
  }

  private List<ArchivePosition> listPositions(FileIndex files, String kind) {
    return matchOwnFiles(files)
        .filter(file -> file.group().endsWith(kind))
        .map(Archive::parsePosition)
        .toList();
  }

  static Optional<Matcher> matchSegmentName(String fileName) {
    return Optional.of(FILE_NAME.matcher(fileName))
        .filter(it -> it.matches() && fileName.endsWith(SEGMENT));
  }

  static ArchivePosition parsePosition(Matcher file) {
    return new ArchivePosition(Long.parseLong(file.group(2)), Long.parseLong(file.group(3)));
  }

  private Stream<Matcher> matchOwnFiles(FileIndex files) {
    return matchFiles(FileIndex.selectPrefix(files.getOtherNames(), name + "-"));
  }

  /** The numbers have a fixed width, so the order of names is the order of positions. */
  private static Stream<Matcher> matchFiles(NavigableSet<String> fileNames) {
    return fileNames.stream().map(FILE_NAME::matcher).filter(Matcher::matches);
  }

  Disk getDisk() {
    return disk;
  }

  String getSnapshotName(ArchivePosition position) {
    return formatFileName(name, position, SNAPSHOT);
  }

  String getSegmentName(ArchivePosition start) {
    return formatFileName(name, start, SEGMENT);
  }

  static String formatFileName(String name, ArchivePosition position, String kind) {
    return String.format(
        Locale.ROOT, "%s-%018d-%018d.%s", name, position.slotIndex(), position.lastIndex(), kind);
  }
}
