package org.baton.blackbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Appends events to a new file, each with one system call, so that SIGKILL loses none. */
final class Recorder {
  static final String SUFFIX = ".v1.jsonl";

  private final OutputStream output;

  Recorder(Path directory, String prefix) throws IOException {
    Files.createDirectories(directory);
    output = new FileOutputStream(Files.createTempFile(directory, prefix + "-", SUFFIX).toFile());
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
