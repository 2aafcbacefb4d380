package org.baton.core.member.restart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.baton.api.Artifact;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restart serves a jar while it reads it. */
final class JarExportTest {
  private static final int JAR_BYTES = 1 << 20;

  private final SimulatedDisk disk = new SimulatedDisk();
  private final Artifact jar = new Artifact(new SeededRandom(1).nextBytes(JAR_BYTES));
  private final StoredFile file = new StoredFile.Jar(jar.getHash());

  @BeforeEach
  void writeJar() throws IOException {
    new ArchiveCatalog(disk).writeJar(jar);
  }

  @Test
  void exportWritesTheStartOfAJarBeforeItReadsTheEnd() {
    disk.flipBit("jar_" + jar.getHash(), JAR_BYTES);
    var output = new ByteArrayOutputStream();

    assertThatThrownBy(() -> new DataDirectory(disk).exportFile(file, output))
        .isInstanceOf(StaleInventoryException.class);

    assertThat(output.size()).isGreaterThan(JAR_BYTES / 2);
    assertThat(jar.copyBytes()).startsWith(output.toByteArray());
  }

  @Test
  void failedOutputDoesNotMakeTheInventoryStale() throws IOException {
    OutputStream output = OutputStream.nullOutputStream();
    output.close();

    assertThatThrownBy(() -> new DataDirectory(disk).exportFile(file, output))
        .isExactlyInstanceOf(IOException.class);
  }
}
