package org.baton.core.archive;

import java.io.IOException;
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

  private RecordMarker() {}

  /** Returns the highest version of which the directory has a marker. */
  public static Optional<ViewRecord.Version> read(Disk disk, long groupId) throws IOException {
    return listMarkers(disk, groupId).values().stream()
        .reduce((first, second) -> first.isAfter(second) ? first : second);
  }

  /** Returns the version of {@code record} once its marker is durable. */
  static ViewRecord.Version write(Disk disk, ViewRecord record) throws IOException {
    ViewRecord.Version version = record.version();

    String name =
        "view-%s-%s-%s.marker"
            .formatted(record.groupId(), version.generation(), version.revision());
    // A file whose sync has failed may exist only in memory.
    disk.deleteFile(name);
    try (Disk.File file = disk.createFile(name)) {
      file.sync();
    }
    disk.syncDirectory();
    return version;
  }

  /** Deletes the markers that the durable {@code record} makes obsolete. */
  static void deleteObsolete(Disk disk, ViewRecord record) throws IOException {
    for (var marker : listMarkers(disk, record.groupId()).entrySet()) {
      if (!marker.getValue().isAfter(record.version())) {
        disk.deleteFile(marker.getKey());
      }
    }
  }

  private static Map<String, ViewRecord.Version> listMarkers(Disk disk, long groupId)
      throws IOException {
    Map<String, ViewRecord.Version> versionsByName = new TreeMap<>();
    for (String name : disk.listFiles()) {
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
