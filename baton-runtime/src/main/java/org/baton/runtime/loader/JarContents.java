package org.baton.runtime.loader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import org.baton.api.Artifact;
import org.baton.core.platform.ModuleLoader.Refused;
import org.baton.runtime.disk.SpoolFiles;
import org.baton.spi.ModuleFactory;
import org.jspecify.annotations.Nullable;

/**
 * The files of a jar. Only {@link #MAX_CACHED_BYTES} of them stay on the heap. The others are read
 * from an unlinked temporary copy of the jar, which is closed when this object is collected.
 */
final class JarContents {
  static final int MAX_EXPANDED_BYTES = 128 << 20;
  static final int MAX_ENTRY_COUNT = 20_000;

  private static final int MAX_CACHED_BYTES = 1 << 20;
  private static final int MIN_SPI_VERSION = 1;
  private static final String SPI_VERSION_ATTRIBUTE = "Baton-SPI-Version";

  /** The signature of the record that ends a ZIP file, and its largest distance from the end. */
  private static final String END_RECORD_SIGNATURE = "PK\5\6";

  private static final int MAX_END_RECORD_BYTES = 22 + 0xFFFF;

  private final Set<String> fileNames = new TreeSet<>();
  private final Map<String, byte[]> cachedFiles = new HashMap<>();
  private final @Nullable ZipFile temporaryCopy;
  private final Manifest manifest;

  private JarContents(Artifact jar, SpoolFiles spoolFiles) throws IOException, Refused {
    try {
      requireEndRecord(jar);
      scanFiles(jar);
    } catch (IOException | IllegalArgumentException e) {
      throw new Refused("the jar is corrupt: " + e.getMessage(), e);
    }
    temporaryCopy =
        cachedFiles.size() < fileNames.size()
            ? spoolFiles.createFile(path -> copyJar(jar, path))
            : null;
    manifest = new Manifest(new ByteArrayInputStream(readFile(JarFile.MANIFEST_NAME)));
  }

  static JarContents read(Artifact jar) throws Refused {
    return read(jar, new SpoolFiles(Optional.empty()));
  }

  static JarContents read(Artifact jar, SpoolFiles spoolFiles) throws Refused {
    try {
      return new JarContents(jar, spoolFiles);
    } catch (IOException e) {
      throw new Refused("cannot open the jar: " + e, e);
    }
  }

  /** Returns the names of the entries, sorted and without directories. */
  Set<String> getFileNames() {
    return Collections.unmodifiableSet(fileNames);
  }

  /** A missing file is empty. */
  InputStream openFile(String name) throws IOException {
    ZipEntry entry =
        temporaryCopy == null || cachedFiles.containsKey(name)
            ? null
            : temporaryCopy.getEntry(name);
    return entry == null
        ? new ByteArrayInputStream(cachedFiles.getOrDefault(name, new byte[0]))
        : requireNonNull(temporaryCopy).getInputStream(entry);
  }

  byte[] readFile(String name) throws IOException {
    try (InputStream input = openFile(name)) {
      return input.readNBytes(MAX_EXPANDED_BYTES);
    }
  }

  void requireSpiVersion() throws Refused {
    String version = manifest.getMainAttributes().getValue(SPI_VERSION_ATTRIBUTE);
    if (version == null) {
      throw new Refused(
          "the jar's manifest lacks the attribute '%s: %d'"
              .formatted(SPI_VERSION_ATTRIBUTE, ModuleFactory.SPI_VERSION));
    }
    List<String> supportedVersions =
        IntStream.rangeClosed(MIN_SPI_VERSION, ModuleFactory.SPI_VERSION)
            .mapToObj(Integer::toString)
            .toList();
    if (!supportedVersions.contains(version.strip())) {
      throw new Refused(
          "the jar's %s is '%s'; this version of Baton supports %s"
              .formatted(SPI_VERSION_ATTRIBUTE, version, String.join(", ", supportedVersions)));
    }
  }

  /** {@link ZipInputStream} reads foreign or truncated input as an archive with fewer entries. */
  private static void requireEndRecord(Artifact jar) throws IOException {
    try (InputStream input = jar.openStream()) {
      input.skipNBytes(jar.getByteCount() - MAX_END_RECORD_BYTES);
      if (!new String(input.readAllBytes(), ISO_8859_1).contains(END_RECORD_SIGNATURE)) {
        throw new ZipException("it is truncated, or is not a ZIP archive");
      }
    }
  }

  private void scanFiles(Artifact jar) throws IOException, Refused {
    long remainingBytes = MAX_EXPANDED_BYTES;
    int remainingCacheBytes = MAX_CACHED_BYTES;
    int entryCount = 0;
    try (var input = new ZipInputStream(jar.openStream())) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        if (++entryCount > MAX_ENTRY_COUNT) {
          throw new Refused("the jar has more than " + MAX_ENTRY_COUNT + " entries");
        }
        // The sizes that an archive declares can be false, so the limit applies to the bytes read.
        byte[] prefix = input.readNBytes(remainingCacheBytes + 1);
        remainingBytes -= prefix.length + input.skip(remainingBytes + 1);
        if (remainingBytes < 0) {
          throw new Refused("the jar expands to more than " + MAX_EXPANDED_BYTES + " bytes");
        }
        if (entry.isDirectory()) {
          continue;
        }
        if (!fileNames.add(entry.getName())) {
          throw new ZipException("duplicate entry " + entry.getName());
        }
        if (prefix.length <= remainingCacheBytes) {
          cachedFiles.put(entry.getName(), prefix);
          remainingCacheBytes -= prefix.length;
        }
      }
    }
  }

  private static ZipFile copyJar(Artifact jar, Path path) throws IOException {
    try (InputStream input = jar.openStream();
        OutputStream output = Files.newOutputStream(path)) {
      input.transferTo(output);
      return new ZipFile(path.toFile(), ZipFile.OPEN_READ | ZipFile.OPEN_DELETE);
    }
  }
}
