package org.baton.core.member.archive;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.baton.core.platform.Disk;
import org.baton.core.state.ViewRecord;

/**
 * An empty file whose name is the version of a {@link ViewRecord} that its directory could not
 * store. A restart then waits for a directory with that record, so the marker counts for a view
 * like the record itself. Every method blocks.
 */
public final class RecordMarker {
  private static final Pattern NAME_PATTERN =
      Pattern.compile("view-(-?\\d+)-(\\d{1,18})-(\\d{1,18})\\.marker");

  private static final String SPARE_NAME = "marker.spare";

  private RecordMarker() {}

  /** Returns the highest version of which the directory has a marker. */
  public static Optional<ViewRecord.Version> read(Disk disk, long groupId) throws IOException {
    return listMarkers(disk.listFiles(), groupId).values().stream()
        // Release 0.3.0 also marked the proposals of restarts, which no other directory may have.
        .filter(version -> version.revision() > 0)
        .reduce((first, second) -> first.isAfter(second) ? first : second);
  }

  /** Reserves the inode of the next marker, unless the disk has none left. */
  static void reserveFile(Disk disk) {
    try {
      disk.createFile(SPARE_NAME).close();
    } catch (IOException _) {
      // The file exists already, or write() reports the failure if a marker is needed.
    }
  }

  /**
   * Returns the version of {@code record} once its marker is durable. Reuses an existing file if it
   * can.
   */
  static ViewRecord.Version write(Disk disk, ViewRecord record) throws IOException {
    ViewRecord.Version version = record.version();
    List<String> names = disk.listFiles();
    String sourceName = listObsolete(names, record).stream().findFirst().orElse(SPARE_NAME);
    if (!names.contains(sourceName)) {
      disk.createFile(sourceName).close();
    }
    String prefix = "view-%s-%s-".formatted(record.groupId(), version.generation());
    String suffix = version.revision() + ".marker";
    // A name whose sync has failed may exist only in memory, so a retry adds a leading zero.
    String name = prefix + (sourceName.equals(prefix + suffix) ? "0" : "") + suffix;
    disk.renameFile(sourceName, name);
    try (Disk.File file = disk.openFile(name)) {
      file.sync();
    }
    disk.syncDirectory();
    return version;
  }

  /** Deletes the markers that the durable {@code record} makes obsolete. */
  static void deleteObsolete(Disk disk, ViewRecord record) throws IOException {
    for (String name : listObsolete(disk.getIndex().getOtherNames(), record)) {
      disk.deleteFile(name);
    }
  }

  private static List<String> listObsolete(Collection<String> names, ViewRecord record) {
    return listMarkers(names, record.groupId()).entrySet().stream()
        .filter(marker -> !marker.getValue().isAfter(record.version()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Map<String, ViewRecord.Version> listMarkers(
      Collection<String> names, long groupId) {
    Map<String, ViewRecord.Version> versionsByName = new TreeMap<>();
    for (String name : names) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      if (matcher.matches() && matcher.group(1).equals(Long.toString(groupId))) {
        versionsByName.put(
            name,
            new ViewRecord.Version(
                Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3))));
      }
    }
    return versionsByName;
  }
}
