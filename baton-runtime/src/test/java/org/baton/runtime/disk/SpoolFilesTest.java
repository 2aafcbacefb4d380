package org.baton.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolFilesTest {
  @TempDir private Path directory;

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

  @Test
  void failedWriteMovesTheContentToTheFallback() throws IOException {
    SeekableByteChannel original = createFullFile(new byte[] {1, 2, 3});
    try (var file = new FallbackChannel(original, this::createFile)) {
      file.position(1).write(ByteBuffer.wrap(new byte[] {9}));

      assertThat(readContent(file)).containsExactly(1, 9, 3);
      assertThat(original.isOpen()).isFalse();
    }
  }

  @Test
  void contentStaysReadableIfTheFallbackIsFullToo() throws IOException {
    SeekableByteChannel fallback = createFullFile(new byte[0]);
    try (var file = new FallbackChannel(createFullFile(new byte[] {1, 2, 3}), () -> fallback)) {
      assertThatIOException().isThrownBy(() -> file.write(ByteBuffer.allocate(1)));

      assertThat(readContent(file)).containsExactly(1, 2, 3);
      assertThat(fallback.isOpen()).isFalse();
    }
  }

  private SeekableByteChannel createFile() throws IOException {
    return new SpoolFiles(directory, Optional.empty()).createFile();
  }

  /** Returns a file with {@code content}, on which every write fails. */
  private SeekableByteChannel createFullFile(byte[] content) throws IOException {
    SeekableByteChannel file = createFile();
    file.write(ByteBuffer.wrap(content));
    return (SeekableByteChannel)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {SeekableByteChannel.class},
            (_, method, arguments) -> {
              if (method.getName().equals("write")) {
                throw new IOException("No space left on device");
              }
              return method.invoke(file, arguments);
            });
  }

  private static byte[] readContent(SeekableByteChannel file) throws IOException {
    return Channels.newInputStream(file.position(0)).readAllBytes();
  }
}
