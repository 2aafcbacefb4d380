package org.baton.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.baton.api.Snapshot;
import org.junit.jupiter.api.Test;

class SnapshotRequestsTest {
  /** A protocol violation would replace the TERMINATED frame that follows the close. */
  @Test
  void discardsAnAnswerThatArrivesAfterClose() throws ProtocolException {
    var requests = new SnapshotRequests(new FrameWriter(LocalSocketServer.OLDEST_VERSION));
    Snapshot snapshot = requests.requestSnapshot();
    requests.close();

    requests.onChunk(new Frame(FrameType.SNAPSHOT_CHUNK, ByteBuffer.allocate(12).putLong(0, 1)));
    requests.onEnd(new Frame(FrameType.SNAPSHOT_END, ByteBuffer.allocate(8).putLong(0, 1)));

    var output = new ByteArrayOutputStream();
    assertThatIOException().isThrownBy(() -> snapshot.writeTo(output));
    assertThat(output.size()).isZero();
  }
}
