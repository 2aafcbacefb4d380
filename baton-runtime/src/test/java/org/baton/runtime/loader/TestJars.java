package org.baton.runtime.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.jar.JarFile;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;

/** Compiles and edits module jars. */
final class TestJars {
  static final String FACTORY_CLASS_FILE = "sample/Factory.class";
  static final String SERVICE_FILE = "META-INF/services/org.baton.spi.ModuleFactory";

  private static String createFactorySource(String classMembers) {
    return """
      package sample;
      import org.baton.api.*;
      import org.baton.spi.*;
      public class Factory implements ModuleFactory {
        public ModuleDescription describe() {
          return new ModuleDescription(ModuleKind.TOTAL_ORDER, "sample", 10);
        }
        public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
          return new ProtocolModule() {};
        }
        %s
      }
      """
        .formatted(classMembers);
  }

  private TestJars() {}

  /** Returns a jar with the order module "sample", whose factory also has {@code classMembers}. */
  static Artifact compileJar(Path directory, String classMembers) throws IOException {
    Path root = Files.createTempDirectory(directory, "module");
    Path source =
        Files.writeString(root.resolve("Factory.java"), createFactorySource(classMembers));
    String classPath = System.getProperty("java.class.path");
    int exitCode =
        ToolProvider.findFirst("javac")
            .orElseThrow()
            .run(
                System.out,
                System.err,
                "-proc:none",
                "-cp",
                classPath,
                "-d",
                root + "",
                source + "");
    assertThat(exitCode).isZero();

    Map<String, byte[]> files = new LinkedHashMap<>();
    files.put(JarFile.MANIFEST_NAME, createManifest("Baton-SPI-Version: 1"));
    files.put(SERVICE_FILE, "# A comment\r\n\r\nsample.Factory\r\n".getBytes(UTF_8));
    try (Stream<Path> classFiles = Files.list(root.resolve("sample"))) {
      for (Path file : classFiles.toList()) {
        files.put("sample/" + file.getFileName(), Files.readAllBytes(file));
      }
    }
    return writeJar(files);
  }

  static byte[] createManifest(String attribute) {
    return ("Manifest-Version: 1.0\r\n" + attribute + "\r\n\r\n").getBytes(UTF_8);
  }

  /** Returns {@code jar} after {@code edit}, which receives its files in their order. */
  static Artifact editJar(Artifact jar, Consumer<Map<String, byte[]>> edit) throws IOException {
    Map<String, byte[]> files = new LinkedHashMap<>();
    try (var input = new ZipInputStream(new ByteArrayInputStream(jar.copyBytes()))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        files.put(entry.getName(), input.readAllBytes());
      }
    }
    edit.accept(files);
    return writeJar(files);
  }

  static ModuleSpec selectSample(Artifact jar) {
    return jar.selectModule(ModuleKind.TOTAL_ORDER, "sample");
  }

  private static Artifact writeJar(Map<String, byte[]> files) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new ZipOutputStream(bytes)) {
      for (var file : files.entrySet()) {
        output.putNextEntry(new ZipEntry(file.getKey()));
        output.write(file.getValue());
      }
    }
    return new Artifact(bytes.toByteArray());
  }
}
