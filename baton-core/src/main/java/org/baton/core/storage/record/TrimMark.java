package org.baton.core.storage.record;

import java.io.IOException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.baton.core.platform.Disk;
import org.baton.core.platform.FileIndex;
import org.baton.core.state.Generation;

/**
 * The latest range of messages that the retention has deleted from a data directory. It
 * distinguishes trimmed history from history that was never copied there. The name of an empty file
 * stores it, so an update needs no space.
 */
public record TrimMark(Generation generation, long firstIndex, long lastIndex) {
  private static final String PREFIX = "trimmed-";
  private static final Pattern FILE_NAME =
      Pattern.compile(PREFIX + "(\\d{1,18})-([0-9a-f]{16})-(\\d{1,18})-(\\d{1,18})");

  /** Blocks. */
  public static Optional<TrimMark> read(Disk disk) throws IOException {
    return FileIndex.selectPrefix(disk.getIndex().getOtherNames(), PREFIX).stream()
        .map(FILE_NAME::matcher)
        .filter(Matcher::matches)
        .findFirst()
        .map(
            it ->
                new TrimMark(
                    new Generation(
                        Long.parseLong(it.group(1)), HexFormat.fromHexDigitsToLong(it.group(2))),
                    Long.parseLong(it.group(3)),
                    Long.parseLong(it.group(4))));
  }

  /** Extends the mark of {@code disk} by this range, or replaces it if they are apart. Blocks. */
  void addTo(Disk disk) throws IOException {
    TrimMark previous = read(disk).orElse(null);
    if (previous == null) {
      disk.createFile(getFileName()).close();
    } else if (!mergeWith(previous).equals(previous)) {
      disk.renameFile(previous.getFileName(), mergeWith(previous).getFileName());
    }
    disk.syncDirectory();
  }

  private TrimMark mergeWith(TrimMark other) {
    return generation.equals(other.generation)
            && firstIndex <= other.lastIndex + 1
            && other.firstIndex <= lastIndex + 1
        ? new TrimMark(
            generation,
            Math.min(firstIndex, other.firstIndex),
            Math.max(lastIndex, other.lastIndex))
        : this;
  }

  private String getFileName() {
    return String.format(
        Locale.ROOT,
        "%s%d-%016x-%d-%d",
        PREFIX,
        generation.number(),
        generation.founderId(),
        firstIndex,
        lastIndex);
  }
}
