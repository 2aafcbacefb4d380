package org.baton.simulator.mutation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A replacement of one fragment of a source file of baton-core. */
record SourcePatch(String className, String original, String replacement) {
  /** Writes the patched source file to {@code directory}, and returns its path. */
  Path writeSource(Path directory) throws IOException {
    Path file =
        Path.of(System.getProperty("baton.home"), "baton-core/src/main/java/org/baton/core")
            .resolve(className + ".java");
    String source = Files.readString(file);
    int index = source.indexOf(original);
    if (index < 0 || index != source.lastIndexOf(original)) {
      throw new IllegalStateException("expected exactly one '" + original + "' in " + file);
    }
    return Files.writeString(
        directory.resolve(file.getFileName()), source.replace(original, replacement));
  }
}
