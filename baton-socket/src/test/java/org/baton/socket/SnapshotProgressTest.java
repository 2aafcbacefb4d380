package org.baton.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The callbacks for snapshots last as long as the client's own work. */
class SnapshotProgressTest extends SocketTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @BeforeEach
  void connectCurrentClient() throws IOException {
    startFounderSession();
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT_CAPTURED", "SNAPSHOT_CHUNK", "SNAPSHOT_END"})
  void takeSnapshotReturnsAfterTheCapture(FrameType answer) throws IOException {
    Future<?> callback = startCapture();
    assertRunning(callback);

    client.writeFrames(new FrameBuilder(answer).putLong(1));

    assertThat(callback).succeedsWithin(TIMEOUT);
  }

  @Test
  void restoreReturnsAfterTheClientHasRestored() throws IOException {
    Future<?> callback = startRestore();
    assertRunning(callback);

    client.writeFrames(new FrameBuilder(FrameType.RESTORED));

    assertThat(callback).succeedsWithin(TIMEOUT);
  }

  @Test
  void disconnectEndsBothCallbacks() throws IOException {
    Future<?> restore = startRestore();
    Future<?> capture = startCapture();

    client.close();

    assertThat(restore).succeedsWithin(TIMEOUT);
    assertThat(capture).succeedsWithin(TIMEOUT);
  }

  private Future<?> startCapture() throws IOException {
    Future<?> callback = startCallback(session::takeSnapshot);
    long requestId = client.skipTo(FrameType.SNAPSHOT_REQUEST).getLong();
    client.writeFrames(new FrameBuilder(FrameType.SNAPSHOT_STARTED).putLong(requestId));
    return callback;
  }

  private Future<?> startRestore() throws IOException {
    Future<?> callback =
        startCallback(
            () -> {
              session.restore(0, InputStream.nullInputStream());
              return true;
            });
    client.skipTo(FrameType.RESTORE_END);
    return callback;
  }

  private static Future<?> startCallback(Callable<?> callback) {
    var task = new FutureTask<>(callback);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private static void assertRunning(Future<?> callback) {
    assertThat(callback)
        .failsWithin(Duration.ofMillis(200))
        .withThrowableOfType(TimeoutException.class);
  }
}
