package org.baton.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import org.baton.api.Message;

/**
 * The bounded output queue of a connection. Frames that are added during one write form the next,
 * so a batch grows with the load and an idle connection adds no delay. Thread-safe.
 *
 * <p>An event waits while the queue is full. A reply never waits: the thread that reads requests
 * would deadlock with a client that is blocked in a write. Once the output has ended, every frame
 * is discarded, so the client always receives a prefix of the events.
 */
final class FrameWriter {
  /** Includes the unwritten part of the batch. */
  private static final int MAX_QUEUED_BYTES = 512 << 10;

  /** Each write frees its part of the queue. */
  private static final int MAX_BYTES_PER_WRITE = 64 << 10;

  /** Holds the 1,024 unanswered requests that a client may have. */
  private static final int MAX_QUEUED_REPLY_BYTES = 512 << 10;

  /** Holds the answers and the closures of the 32,768 unanswered openings that it may have. */
  private static final int MAX_QUEUED_OWNERSHIP_BYTES = 16 << 20;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition notEmpty = lock.newCondition();
  private final Condition notFull = lock.newCondition();

  private final int version;
  private final Map<String, Long> unreportedNumbersByName = new LinkedHashMap<>();
  private String senderName = "";
  private byte[] senderNameBytes = {};
  private FrameBuilder queued = new FrameBuilder();
  private FrameBuilder batch = new FrameBuilder();
  private int unwrittenBatchBytes;
  private int queuedReplyBytes;
  private int queuedOwnershipBytes;
  private volatile long acceptedSequence;
  private long reportedSequence;
  private boolean ended;
  private volatile boolean isWriting;
  private volatile long lastWriteNanos = System.nanoTime();

  /** {@code version} is the client's version of the protocol. */
  FrameWriter(int version) {
    this.version = version;
  }

  int getVersion() {
    return version;
  }

  /** The allocation-free form of {@link #addEvent}. */
  void addMessage(Message message) {
    lock.lock();
    try {
      if (awaitCapacity()) {
        queued
            .startFrame(FrameType.MESSAGE)
            .putLong(message.index())
            .putLong(message.sender().id())
            .putLong(message.sequence());
        if (version > LocalSocketServer.OLDEST_VERSION) {
          queued
              .putLong(message.timestampMicros())
              .putLong(message.number())
              .putString(encodeName(message.senderName()));
        }
        queued.putBytes(message.payload());
        notEmpty.signal();
      }
    } finally {
      lock.unlock();
    }
  }

  private byte[] encodeName(String name) {
    if (!name.equals(senderName)) {
      senderName = name;
      senderNameBytes = name.getBytes(UTF_8);
    }
    return senderNameBytes;
  }

  void addEvent(FrameBuilder event) {
    updateQueue(
        () -> {
          if (awaitCapacity()) {
            queued.addFrames(event);
          }
        });
  }

  void addReply(FrameBuilder reply) throws ProtocolException {
    requireReplyCapacity();
    addResult(reply);
  }

  void requireReplyCapacity() throws ProtocolException {
    requireCapacity("replies", () -> queuedReplyBytes, MAX_QUEUED_REPLY_BYTES);
  }

  void requireOpeningCapacity() throws ProtocolException {
    requireCapacity("results of openings", () -> queuedOwnershipBytes, MAX_QUEUED_OWNERSHIP_BYTES);
  }

  private void requireCapacity(String frames, IntSupplier queuedBytes, int maxBytes)
      throws ProtocolException {
    lock.lock();
    try {
      if (queuedBytes.getAsInt() > maxBytes) {
        throw new ProtocolException(
            "unread " + frames + " exceed the limit of " + maxBytes + " bytes");
      }
    } finally {
      lock.unlock();
    }
  }

  /** Adds the late reply to a request. The caller limits the number of such requests. */
  void addResult(FrameBuilder result) {
    updateQueue(
        () -> {
          if (!ended) {
            queuedReplyBytes += result.getByteCount();
            queued.addFrames(result);
          }
        });
  }

  /** Adds the start or the end of an ownership of {@code name}, behind its accepted numbers. */
  void addOwnershipChange(String name, FrameBuilder change) {
    updateQueue(
        () -> {
          if (!ended) {
            Long number = unreportedNumbersByName.remove(name);
            if (number != null) {
              queueAcceptedNumber(name, number);
            }
            queuedOwnershipBytes += change.getByteCount();
            queued.addFrames(change);
          }
        });
  }

  /** The next batch has one {@link FrameType#NAME_ACCEPTED} for the last {@code number}. */
  void reportAcceptedNumber(String name, long number) {
    updateQueue(() -> unreportedNumbersByName.put(name, number));
  }

  /** The next batch ends with one {@link FrameType#ACCEPTED} for the highest {@code sequence}. */
  void reportAccepted(long sequence) {
    if (sequence > acceptedSequence) {
      updateQueue(() -> acceptedSequence = Math.max(acceptedSequence, sequence));
    }
  }

  /** Adds {@code lastFrame} without waiting, and ends the output. */
  void endWith(FrameBuilder lastFrame) {
    updateQueue(
        () -> {
          if (!ended) {
            queueAccepted();
            queued.addFrames(lastFrame);
            endOutput();
          }
        });
  }

  /** Writes batches until the last frame is written or {@code channel} fails. */
  void writeTo(WritableByteChannel channel) throws IOException {
    try {
      for (ByteBuffer bytes = takeBatch(); bytes.hasRemaining(); bytes = takeBatch()) {
        isWriting = true;
        while (bytes.hasRemaining()) {
          writeNextBytes(bytes, channel);
        }
        isWriting = false;
      }
    } finally {
      isWriting = false;
      endOutput();
    }
  }

  private void writeNextBytes(ByteBuffer bytes, WritableByteChannel channel) throws IOException {
    int maxBytes = Math.min(bytes.remaining(), MAX_BYTES_PER_WRITE);
    int byteCount = channel.write(bytes.slice(bytes.position(), maxBytes));
    bytes.position(bytes.position() + byteCount);
    lastWriteNanos = System.nanoTime();
    updateQueue(
        () -> {
          unwrittenBatchBytes -= byteCount;
          notFull.signalAll();
        });
  }

  /** Tells whether a batch is in a write, which blocks until the client has read earlier ones. */
  boolean isWriting() {
    return isWriting;
  }

  /** Returns the {@link System#nanoTime} at which the last write ended. */
  long getLastWriteNanos() {
    return lastWriteNanos;
  }

  void endOutput() {
    updateQueue(
        () -> {
          ended = true;
          notFull.signalAll();
        });
  }

  /** Returns an empty buffer after the last frame. */
  private ByteBuffer takeBatch() {
    lock.lock();
    try {
      while (!ended
          && queued.getByteCount() == 0
          && reportedSequence == acceptedSequence
          && unreportedNumbersByName.isEmpty()) {
        notEmpty.awaitUninterruptibly();
      }
      queueAccepted();
      FrameBuilder written = batch;
      batch = queued;
      queued = written;
      queued.clear();
      queuedReplyBytes = 0;
      queuedOwnershipBytes = 0;
      unwrittenBatchBytes = batch.getByteCount();
      return batch.toBuffer();
    } finally {
      lock.unlock();
    }
  }

  private void queueAccepted() {
    if (ended) {
      return;
    }
    if (!unreportedNumbersByName.isEmpty()) {
      unreportedNumbersByName.forEach(this::queueAcceptedNumber);
      unreportedNumbersByName.clear();
    }
    if (reportedSequence < acceptedSequence) {
      reportedSequence = acceptedSequence;
      queued.startFrame(FrameType.ACCEPTED).putLong(reportedSequence);
    }
  }

  private void queueAcceptedNumber(String name, long number) {
    queued.startFrame(FrameType.NAME_ACCEPTED).putString(name).putLong(number);
  }

  /** Returns false if the output has ended. */
  private boolean awaitCapacity() {
    while (!ended && unwrittenBatchBytes + queued.getByteCount() >= MAX_QUEUED_BYTES) {
      notFull.awaitUninterruptibly();
    }
    return !ended;
  }

  private void updateQueue(Runnable update) {
    lock.lock();
    try {
      update.run();
      notEmpty.signal();
    } finally {
      lock.unlock();
    }
  }
}
