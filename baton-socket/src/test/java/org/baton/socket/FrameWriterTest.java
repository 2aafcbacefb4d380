package org.baton.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Without reports, a message counts as consumed when {@link FrameWriter#addMessage} returns. */
class FrameWriterTest {
  private static final Peer SENDER = new Peer(1, "sender", "host", "host:1");
  private static final int PAYLOAD_BYTES = 8 << 10;
  private static final int MESSAGES_PER_QUEUE = 32;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private record TestMessage(long index, Peer sender, long sequence, ByteBuffer payload)
      implements Message {}

  private final FrameWriter writer = new FrameWriter(LocalSocketServer.OLDEST_VERSION);
  private final ExecutorService executor = Executors.newCachedThreadPool();

  @AfterEach
  void stopThreads() {
    writer.endOutput();
    executor.shutdownNow();
  }

  @Test
  void clientThatReadsPartOfABatchShowsProgress() throws IOException {
    Pipe pipe = Pipe.open();
    try (var sink = pipe.sink();
        var client = Channels.newInputStream(pipe.source())) {
      addMessages(MESSAGES_PER_QUEUE);
      var _ =
          executor.submit(
              () -> {
                writer.writeTo(sink);
                return true;
              });
      addMessages(MESSAGES_PER_QUEUE);

      client.skipNBytes(8L * PAYLOAD_BYTES);

      assertThat(executor.submit(() -> addMessages(1))).succeedsWithin(TIMEOUT);
    }
  }

  private void addMessages(int messageCount) {
    for (int index = 1; index <= messageCount; index++) {
      writer.addMessage(new TestMessage(index, SENDER, index, ByteBuffer.allocate(PAYLOAD_BYTES)));
    }
  }
}
