package org.baton.blackbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.blackbox.Event.Accepted;

/** Appends events to a new file, each with one system call, so that SIGKILL loses none. */
final class Recorder {
  static final String SUFFIX = ".v2.jsonl";

  private final OutputStream output;

  Recorder(Path directory, String prefix) throws IOException {
    Files.createDirectories(directory);
    output = new FileOutputStream(Files.createTempFile(directory, prefix + "-", SUFFIX).toFile());
  }

  /** Returns the last acceptance in the newest file with {@code prefix}, if there is one. */
  static Optional<Accepted> findLastAcceptance(Path directory, String prefix) throws IOException {
    Optional<Path> newest;
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      newest =
          files
              .filter(file -> file.getFileName().toString().startsWith(prefix + "-"))
              .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
    }
    if (newest.isEmpty()) {
      return Optional.empty();
    }
    return readLines(newest.get())
        .filter(line -> line.contains("\"Accepted\""))
        .reduce((_, later) -> later)
        .map(line -> (Accepted) Entry.parseLine(line).event());
  }

  /** Omits a last line that a crash has cut off. */
  static Stream<String> readLines(Path file) throws IOException {
    String text = Files.readString(file);
    return text.substring(0, text.lastIndexOf('\n') + 1).lines();
  }

  synchronized Entry append(Event event) {
    Entry entry = new Entry(Entry.readClock(), event);
    try {
      output.write(entry.formatLine().getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return entry;
  }
}
