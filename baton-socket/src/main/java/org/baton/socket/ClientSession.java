package org.baton.socket;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Application;
import org.baton.api.Checkpoint;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.api.Restart;
import org.baton.api.Snapshot;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * One connection, as the application of exactly one incarnation of a member. The client must be
 * that member's only sender, because it assigns the sequence numbers.
 *
 * <p>A slow client blocks the callbacks, so the group treats it like any slow application. Its
 * {@link ClientProgress} shows whether it consumes what they have queued. {@link #takeSnapshot} and
 * {@link #restore} last as long as the client's own work.
 */
public final class ClientSession implements Application {
  private static final Logger LOG = PlainTextLogger.getLogger(ClientSession.class);
  private static final int READ_BUFFER_BYTES = 64 << 10;
  private static final int RESTORE_CHUNK_BYTES = 256 << 10;
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);

  private final SocketChannel channel;
  private final boolean hasState;
  private final int sendBufferBytes;
  private final Optional<Duration> tickInterval;
  private final ClientProgress progress = new ClientProgress();
  private final FrameWriter output;
  private final EventFrames events;
  private final SnapshotRequests snapshots;
  private final CompletableFuture<Boolean> inputEnded = new CompletableFuture<>();
  private final CompletableFuture<Boolean> outputEnded = new CompletableFuture<>();
  private volatile boolean hasSuccessor;
  private Optional<MessagePosition> checkpoint = Optional.empty();
  private final Thread writerThread =
      Thread.ofPlatform().daemon().name("baton-socket-writer").unstarted(this::writeFrames);

  /** Callbacks can run before {@link #attach}. They wait for this, so that WELCOME goes first. */
  private final CompletableFuture<Member> attachedMember = new CompletableFuture<>();

  ClientSession(
      SocketChannel channel,
      int version,
      boolean hasState,
      int sendBufferBytes,
      Optional<Duration> tickInterval) {
    this.tickInterval = tickInterval;
    this.output = new FrameWriter(version);
    this.events = new EventFrames(output);
    this.snapshots = new SnapshotRequests(output);
    this.channel = channel;
    this.hasState = hasState;
    this.sendBufferBytes = sendBufferBytes;
  }

  /** Called during the handshake of a client that stores positions. */
  void enablePositions(Optional<MessagePosition> checkpointPosition) {
    events.enablePositions();
    checkpoint = checkpointPosition;
  }

  /** Starts to serve the client. {@code member} must have this session as its application. */
  public void attach(Member member) {
    output.addEvent(
        new FrameBuilder(FrameType.WELCOME).putPeer(member.getSelf()).putInt(sendBufferBytes));
    ((ManagedMember) member).watchSnapshotWork(snapshots::isClientBusy);
    ((ManagedMember) member).watchConsumption(progress::getConsumedIndex);
    attachedMember.complete(member);
    writerThread.start();
    Thread.ofPlatform().daemon().name("baton-socket-reader").start(() -> readFrames(member));
  }

  /** Completes when the client can send no more requests. Its member should then leave. */
  public CompletableFuture<?> whenInputEnded() {
    return inputEnded.copy();
  }

  /** Completes when the socket has taken the last frame, or the client has disconnected. */
  public CompletableFuture<?> whenOutputEnded() {
    return outputEnded.copy();
  }

  /**
   * Tells whether the client has read events within {@code timeout}. The socket shows that only in
   * steps of its buffer size, so unread events count as well while they delay no other client.
   */
  public boolean isReading(Duration timeout) {
    return (output.isWriting() && !hasSuccessor)
        || System.nanoTime() - output.getLastWriteNanos() < timeout.toNanos();
  }

  /** Lets the reader pass unread snapshot chunks, so that it notices a disconnect behind them. */
  void readAhead() {
    snapshots.enlargePipes();
  }

  /** Records that the next client waits for the end of this session. */
  void markSuccessorWaiting() {
    hasSuccessor = true;
  }

  @Override
  public void onMessage(Message message) {
    progress.recordQueued(message.index());
    getEvents().onMessage(message);
  }

  @Override
  public void onView(View view) {
    getEvents().onView(view);
  }

  @Override
  public void onRestart(Restart restart) {
    getEvents().onRestart(restart);
  }

  @Override
  public void onTick(long timestampMicros) {
    if (tickInterval.isPresent()) {
      getEvents().onTick(timestampMicros);
    }
  }

  @Override
  public Optional<Duration> getTickInterval() {
    return tickInterval;
  }

  @Override
  public boolean hasState() {
    return hasState;
  }

  @Override
  public Snapshot takeSnapshot() {
    attachedMember.join();
    SnapshotPipe pipe = snapshots.requestSnapshot();
    pipe.awaitCapture();
    return pipe;
  }

  @Override
  public void restore(long index, InputStream snapshot) throws IOException {
    for (byte[] chunk = snapshot.readNBytes(RESTORE_CHUNK_BYTES);
        chunk.length > 0;
        chunk = snapshot.readNBytes(RESTORE_CHUNK_BYTES)) {
      var frame = new FrameBuilder(FrameType.RESTORE_CHUNK);
      getOutput().addEvent(frame.putBytes(ByteBuffer.wrap(chunk)));
    }
    awaitRestored(FrameType.RESTORE_END, index);
  }

  @Override
  public Optional<Checkpoint> findCheckpoint() {
    return checkpoint.map(
        it -> new Checkpoint(it, () -> awaitRestored(FrameType.LOAD_CHECKPOINT, it.index())));
  }

  private void awaitRestored(FrameType request, long index) {
    progress.recordRestore(index);
    CompletableFuture<?> restored = snapshots.expectRestored();
    getOutput().addEvent(new FrameBuilder(request).putLong(index));
    CompletableFuture.anyOf(restored, inputEnded).join();
  }

  @Override
  public void onTerminated(Termination termination) {
    // A reader that waits for the member to take a chunk would make the next client BUSY.
    snapshots.close();
    output.reportAccepted(attachedMember.join().getAcceptedSequence());
    output.endWith(
        new FrameBuilder(FrameType.TERMINATED)
            .putString(termination.cause().name())
            .putString(termination.detail()));
  }

  /** Closes the connection, after a short wait for the queued frames. */
  void close() throws IOException {
    output.endOutput();
    try (channel) {
      writerThread.join(FLUSH_TIMEOUT.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private EventFrames getEvents() {
    attachedMember.join();
    return events;
  }

  private FrameWriter getOutput() {
    attachedMember.join();
    return output;
  }

  private void readFrames(Member member) {
    try {
      handleRequests(new RequestHandler((ManagedMember) member, output, snapshots, progress));
    } catch (IOException e) {
      LOG.debug("Cannot read from the client of {}", member.getSelf(), e);
    } finally {
      snapshots.close();
      progress.close();
      inputEnded.complete(true);
    }
  }

  private void handleRequests(RequestHandler handler) throws IOException {
    var input = new BufferedInputStream(Channels.newInputStream(channel), READ_BUFFER_BYTES);
    try {
      Frame frame;
      while ((frame = Frame.readFrom(input, Frame.MAX_CLIENT_BODY_BYTES)) != null) {
        handler.onFrame(frame);
      }
    } catch (ProtocolException e) {
      output.endWith(ErrorCode.PROTOCOL_VIOLATION.reportError(String.valueOf(e.getMessage())));
      // Unblocks a client that is still writing, so that it reads the error.
      channel.shutdownInput();
    }
  }

  private void writeFrames() {
    try (channel) {
      output.writeTo(channel);
    } catch (IOException e) {
      LOG.debug("Cannot write to the client", e);
    } finally {
      outputEnded.complete(true);
    }
  }
}
