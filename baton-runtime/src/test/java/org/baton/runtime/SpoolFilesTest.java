package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolFilesTest {
  @Test
  void dataDirectoryReplacesATemporaryDirectoryWithoutSpace(@TempDir Path dataDirectory)
      throws IOException {
    Path missing = dataDirectory.resolve("missing");
    assertThatIOException().isThrownBy(new SpoolFiles(missing, Optional.empty())::createFile);

    try (SeekableByteChannel file =
        new SpoolFiles(missing, Optional.of(dataDirectory)).createFile()) {
      assertThat(file.write(ByteBuffer.allocate(8))).isEqualTo(8);
    }
    assertThat(dataDirectory).isEmptyDirectory();
  }
}
