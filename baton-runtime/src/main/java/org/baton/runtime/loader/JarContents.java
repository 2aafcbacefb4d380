package org.baton.runtime.loader;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import org.baton.core.platform.ModuleLoader.Refused;
import org.baton.spi.ModuleFactory;

/**
 * The files of a jar, decompressed into memory.
 *
 * @param files the content of each entry by name, without directories
 */
record JarContents(Map<String, byte[]> files, Manifest manifest) {
  static final int MAX_EXPANDED_BYTES = 128 << 20;
  static final int MAX_ENTRY_COUNT = 20_000;

  private static final int MIN_SPI_VERSION = 1;
  private static final String SPI_VERSION_ATTRIBUTE = "Baton-SPI-Version";

  /** The signature of the record that ends a ZIP file, and its largest distance from the end. */
  private static final String END_RECORD_SIGNATURE = "PK\5\6";

  private static final int MAX_END_RECORD_BYTES = 22 + 0xFFFF;

  static JarContents read(byte[] jar) throws Refused {
    requireEndRecord(jar);
    try {
      Map<String, byte[]> files = readFiles(jar);
      byte[] manifest = files.getOrDefault(JarFile.MANIFEST_NAME, new byte[0]);
      return new JarContents(files, new Manifest(new ByteArrayInputStream(manifest)));
    } catch (IOException | IllegalArgumentException e) {
      throw new Refused("the jar is corrupt: " + e.getMessage(), e);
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
  private static void requireEndRecord(byte[] jar) throws Refused {
    int length = Math.min(jar.length, MAX_END_RECORD_BYTES);
    String tail = new String(jar, jar.length - length, length, StandardCharsets.ISO_8859_1);
    if (!tail.contains(END_RECORD_SIGNATURE)) {
      throw new Refused("the jar is corrupt: it is truncated, or is not a ZIP archive");
    }
  }

  private static Map<String, byte[]> readFiles(byte[] jar) throws IOException, Refused {
    Map<String, byte[]> files = new TreeMap<>();
    int remainingBytes = MAX_EXPANDED_BYTES;
    int entryCount = 0;
    try (var input = new ZipInputStream(new ByteArrayInputStream(jar))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        if (++entryCount > MAX_ENTRY_COUNT) {
          throw new Refused("the jar has more than " + MAX_ENTRY_COUNT + " entries");
        }
        // The sizes that an archive declares can be false, so the limit applies to the bytes read.
        byte[] content = input.readNBytes(remainingBytes + 1);
        remainingBytes -= content.length;
        if (remainingBytes < 0) {
          throw new Refused("the jar expands to more than " + MAX_EXPANDED_BYTES + " bytes");
        }
        if (!entry.isDirectory() && files.put(entry.getName(), content) != null) {
          throw new ZipException("duplicate entry " + entry.getName());
        }
      }
    }
    return files;
  }
}
