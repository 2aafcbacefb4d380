package org.baton.core.storage.segment;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.baton.core.platform.FileIndex;
import org.baton.core.state.ArchivePosition;

/**
 * A segment that no restart needs. Only its name has changed, so its checksums still cover the
 * segment's name.
 *
 * @param retiredSeconds when it became history, in seconds since 1970, for operators. That clock
 *     may have been wrong
 */
public record HistoryFile(String archiveName, ArchivePosition start, long retiredSeconds) {
  public static final String SUFFIX = FileIndex.HISTORY_SUFFIX;

  private static final Pattern FILE_NAME =
      Pattern.compile(Archive.PREFIX_PATTERN + "(0|[1-9]\\d{0,17})\\" + SUFFIX);

  /** Returns empty if {@code fileName} is of another kind. */
  public static Optional<HistoryFile> parseName(String fileName) {
    return Optional.of(fileName)
        .filter(it -> it.endsWith(SUFFIX))
        .map(FILE_NAME::matcher)
        .filter(Matcher::matches)
        .map(
            it ->
                new HistoryFile(
                    it.group(1), Archive.parsePosition(it), Long.parseLong(it.group(4))));
  }

  public String getName() {
    return Archive.formatFileName(archiveName, start, retiredSeconds + SUFFIX);
  }
}
