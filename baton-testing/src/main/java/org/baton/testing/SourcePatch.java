package org.baton.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.tools.ToolProvider;

/**
 * A replacement of one fragment of a source file of baton-core.
 *
 * @param className the path below {@code org/baton/core}, without the extension
 */
public record SourcePatch(String className, String original, String replacement) {
  /**
   * Writes the classes of the patched files to {@code directory}. It uses this JVM's class path.
   */
  public static void compilePatches(List<SourcePatch> patches, Path directory) throws IOException {
    Map<String, String> sources = new TreeMap<>();
    for (SourcePatch patch : patches) {
      String source = sources.get(patch.className);
      sources.put(patch.className, patch.applyTo(source == null ? patch.readSource() : source));
    }
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                directory.toString()));
    for (Map.Entry<String, String> source : sources.entrySet()) {
      Path file = directory.resolve(Path.of(source.getKey() + ".java").getFileName());
      arguments.add(Files.writeString(file, source.getValue()).toString());
    }
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException("the patched sources do not compile: " + patches);
    }
  }

  private String readSource() throws IOException {
    return Files.readString(
        Path.of(
            System.getProperty("baton.home"),
            "baton-core/src/main/java/org/baton/core",
            className + ".java"));
  }

  private String applyTo(String source) {
    int index = source.indexOf(original);
    if (index < 0 || index != source.lastIndexOf(original)) {
      throw new IllegalStateException("expected exactly one '" + original + "' in " + className);
    }
    return source.replace(original, replacement);
  }
}
