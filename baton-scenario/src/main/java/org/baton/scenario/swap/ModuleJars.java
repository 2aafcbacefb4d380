package org.baton.scenario.swap;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.spi.ModuleFactory;

/** Builds module jars at run time. Members load them like a user's jar, as new code. */
final class ModuleJars {
  static final String SERVICE_FILE = "META-INF/services/" + ModuleFactory.class.getName();

  private ModuleJars() {}

  /**
   * Returns a jar that registers {@code factory}.
   *
   * @param algorithm the factory of a built-in module, whose whole library is copied into the jar
   * @param version makes the jar's hash differ from that of every other version
   */
  static Artifact buildJar(Class<?> factory, Class<?> algorithm, String version)
      throws IOException {
    Map<String, byte[]> entries = readClasses(algorithm, "");
    if (FaultyFactory.class.isAssignableFrom(factory)) {
      for (Class<?> type : List.of(FaultyFactory.class, SlowSequencer.class)) {
        entries.putAll(readClasses(type, type.getName().replace('.', '/')));
      }
    }
    entries.put(SERVICE_FILE, factory.getName().getBytes(UTF_8));

    var manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.put(Attributes.Name.IMPLEMENTATION_VERSION, version);
    attributes.putValue("Baton-SPI-Version", Integer.toString(ModuleFactory.SPI_VERSION));
    var bytes = new ByteArrayOutputStream();
    try (var jar = new JarOutputStream(bytes, manifest)) {
      for (var entry : entries.entrySet()) {
        jar.putNextEntry(new JarEntry(entry.getKey()));
        jar.write(entry.getValue());
      }
    }
    return new Artifact(bytes.toByteArray());
  }

  /**
   * Reads the classes with {@code namePrefix} from the jar or directory that holds {@code type}.
   */
  private static Map<String, byte[]> readClasses(Class<?> type, String namePrefix)
      throws IOException {
    Path location;
    try {
      location = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IOException("the location of " + type + " is not a path", e);
    }
    if (Files.isDirectory(location)) {
      return readClasses(location, namePrefix);
    }
    try (FileSystem jar = FileSystems.newFileSystem(location)) {
      return readClasses(jar.getPath("/"), namePrefix);
    }
  }

  private static Map<String, byte[]> readClasses(Path root, String namePrefix) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(root)) {
      files = paths.toList();
    }
    Map<String, byte[]> classes = new TreeMap<>();
    for (Path file : files) {
      String name = root.relativize(file).toString();
      if (name.startsWith(namePrefix) && name.endsWith(".class")) {
        classes.put(name, Files.readAllBytes(file));
      }
    }
    return classes;
  }
}
