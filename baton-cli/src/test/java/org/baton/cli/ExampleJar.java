package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** Builds a copy of a documented module project, whose files a test may edit first. */
final class ExampleJar {
  static final String AUCTION_FILE = "java/org/example/BatchAuction.java";
  static final String SERVICE_FILE = "resources/META-INF/services/org.baton.spi.ModuleFactory";
  static final String MANIFEST_FILE = "MANIFEST.MF";

  private static final Path EXAMPLE_DIRECTORY = Path.of("../examples/atomic-broadcast/src/main");
  private static final Path MANUAL = Path.of("../docs/writing-a-module.md");
  private static final Pattern LISTING =
      Pattern.compile(
          "^`src/main/([^`]+)`:\n\n```\\w+\n(.*?)^```", Pattern.MULTILINE | Pattern.DOTALL);

  private final Path root;

  private ExampleJar(Path parentDirectory) throws IOException {
    root = Files.createTempDirectory(parentDirectory, "example");
    writeFile(MANIFEST_FILE, "Baton-SPI-Version: 2\n");
  }

  /** Has the files of docs/writing-a-module.md, which register only {@code batch-auction}. */
  static ExampleJar copyManual(Path parentDirectory) throws IOException {
    ExampleJar jar = new ExampleJar(parentDirectory);
    Matcher listing = LISTING.matcher(Files.readString(MANUAL));
    while (listing.find()) {
      jar.writeFile(listing.group(1), listing.group(2));
    }
    return jar;
  }

  static ExampleJar copyAtomicBroadcast(Path parentDirectory) throws IOException {
    ExampleJar jar = new ExampleJar(parentDirectory);
    for (Path file : listFiles(EXAMPLE_DIRECTORY)) {
      jar.writeFile(EXAMPLE_DIRECTORY.relativize(file).toString(), Files.readString(file));
    }
    return jar;
  }

  /** Registers these factories, and no others. */
  ExampleJar registerFactories(String... classNames) throws IOException {
    writeFile(SERVICE_FILE, String.join("\n", classNames));
    return this;
  }

  /** Replaces {@code target}, which must occur in the file {@code fileName}. */
  ExampleJar replaceText(String fileName, String target, String replacement) throws IOException {
    String content = Files.readString(root.resolve(fileName));
    assertThat(content).contains(target);
    writeFile(fileName, content.replace(target, replacement));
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

    String jar = root.resolve("example.jar").toString();
    runTool(
        "jar", "-cfm", jar, root.resolve(MANIFEST_FILE).toString(), "-C", contentDirectory, ".");
    return jar;
  }

  private void writeFile(String fileName, String content) throws IOException {
    Files.createDirectories(root.resolve(fileName).getParent());
    Files.writeString(root.resolve(fileName), content);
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
