package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** Builds a copy of {@code examples/chain-order}, whose files a test may edit first. */
final class ExampleJar {
  static final String FACTORY_FILE = "java/org/example/chain/ChainOrderFactory.java";
  static final String ORDER_FILE = "java/org/example/chain/ChainOrder.java";
  static final String SERVICE_FILE = "resources/META-INF/services/org.baton.spi.ModuleFactory";
  static final String MANIFEST_FILE = "MANIFEST.MF";

  private static final Path SOURCE_DIRECTORY = Path.of("../examples/chain-order/src/main");

  private final Path root;

  ExampleJar(Path parentDirectory) throws IOException {
    root = Files.createTempDirectory(parentDirectory, "example");
    for (Path file : listFiles(SOURCE_DIRECTORY)) {
      Path copy = root.resolve(SOURCE_DIRECTORY.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
    Files.writeString(root.resolve(MANIFEST_FILE), "Baton-SPI-Version: 1\n");
  }

  /** Replaces {@code target}, which must occur in the file {@code fileName}. */
  ExampleJar replaceText(String fileName, String target, String replacement) throws IOException {
    String content = Files.readString(root.resolve(fileName));
    assertThat(content).contains(target);
    Files.writeString(root.resolve(fileName), content.replace(target, replacement));
    return this;
  }

  /** Returns the path of the jar. */
  String build() throws IOException {
    String contentDirectory = root.resolve("resources").toString();
    String classPath = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", contentDirectory));
    listFiles(root.resolve("java")).forEach(file -> arguments.add(file.toString()));
    runTool("javac", arguments.toArray(String[]::new));

    String jar = root.resolve("chain-order.jar").toString();
    runTool(
        "jar", "-cfm", jar, root.resolve(MANIFEST_FILE).toString(), "-C", contentDirectory, ".");
    return jar;
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  private static void runTool(String name, String... arguments) {
    ToolProvider tool = ToolProvider.findFirst(name).orElseThrow();
    assertThat(tool.run(System.out, System.err, arguments)).as("exit code of %s", name).isZero();
  }
}
