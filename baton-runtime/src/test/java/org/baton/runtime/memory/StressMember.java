package org.baton.runtime.memory;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.baton.core.memory.LogReader;
import org.baton.core.memory.LogView;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.MessageRing;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.NodeRegion;
import org.baton.core.memory.PinnedRecords;
import org.jspecify.annotations.Nullable;

/**
 * Takes terms, appends, truncates, reads, reports and sends as fast as it can, and exits at the
 * first violation. Each body has a checksum and a label. A record's label is its predecessor's
 * checksum, so a fork of the log shows. Any other label is the id of the author.
 */
final class StressMember {
  static final long NODE_ID = 1;
  private static final int LABEL_OFFSET = Long.BYTES;
  private static final int MIN_BODY_BYTES = 3 * Long.BYTES;

  /** Stands for a slot that waits for the application. */
  private record ReleasedRecord(long start, long end, ByteBuffer body, long label) {}

  private final NodeMemory memory;
  private final long memberId;
  private final SplittableRandom random;
  private final byte[] filler = new byte[3 << 20];
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private @Nullable LogWriter writer;
  private final LogReader reader;
  private @Nullable ReleasedRecord released;
  private long lastChecksum;

  private StressMember(NodeMemory memory, long memberId) {
    this.memory = memory;
    this.memberId = memberId;
    reader = requireNonNull(memory.openReader());
    random = new SplittableRandom(memberId);
    random.nextBytes(filler);
  }

  /** Runs until the standard input ends. */
  public static void main(String[] arguments) throws IOException {
    long memberId = Long.parseLong(arguments[1]);
    Thread.Builder threads =
        Thread.ofPlatform()
            .daemon()
            .uncaughtExceptionHandler(
                (_, error) -> {
                  error.printStackTrace(System.err);
                  Runtime.getRuntime().halt(1);
                });
    var nodes =
        new NodeDirectory(
            Optional.of(Path.of(arguments[0])),
            NodeRegion.DEFAULT_LOG_BYTES,
            memberId,
            threads.factory(),
            new DeliveryThread(Thread.ofPlatform().daemon().factory()));
    threads.start(new StressMember(nodes.attachToNode(NODE_ID).orElseThrow(), memberId)::runSteps);
    System.in.readAllBytes();
  }

  private void runSteps() {
    while (true) {
      if (writer != null) {
        writeBatch(writer);
      } else if (random.nextInt(30) == 0) {
        writer = memory.tryTakeOver(memory.getState().term());
        if (writer != null && writer.getEnd() > 0) {
          lastChecksum = writer.read(verifyChain(writer)).getLong(0);
        }
      }
      readRecords();
      offerParts(memory.getOwnSlot().getRunRing());
      byte[] report = new byte[drawSize(20_000)];
      fillBody(ByteBuffer.wrap(report), memberId);
      memory.publishReport(report);
    }
  }

  /** Offers a message of parts, each of which has its length and a checksum. */
  private void offerParts(MessageRing ring) {
    for (int count = random.nextInt(1, 20); count > 0; count--) {
      int byteCount = drawSize(5000);
      ByteBuffer part = ByteBuffer.allocate(Integer.BYTES + byteCount).putInt(0, byteCount);
      fillBody(part.slice(Integer.BYTES, byteCount), memberId);
      byte[] bytes = new byte[part.capacity()];
      part.get(bytes);
      if (!ring.tryExtend(bytes, 0, bytes.length)) {
        ring.offer(bytes.length, true, body -> body.put(bytes));
      }
    }
  }

  private void writeBatch(LogWriter log) {
    for (int count = random.nextInt(1, 8); count > 0; count--) {
      int byteCount = drawSize(random.nextInt(50) == 0 ? filler.length : 100_000);
      long position = log.append(0, byteCount, body -> fillBody(body, lastChecksum));
      lastChecksum = log.read(position).getLong(0);
      log.truncate(position);
    }
    memory.listMembers().forEach(member -> verifySlot(log, member));
    verifyChain(log);
    if (!log.commit()) {
      log.close();
      writer = null;
    }
  }

  private void verifySlot(LogWriter log, MemberSlot member) {
    log.drainRing(
        member,
        member.getRunRing(),
        allocator,
        message -> {
          while (message.isReadable()) {
            verifyBody(message.readSlice(message.readInt()).nioBuffer(), member.getMemberId());
          }
          return message.release();
        });
    byte[] report = member.readReport();
    if (report != null) {
      verifyBody(ByteBuffer.wrap(report), member.getMemberId());
    }
  }

  private void readRecords() {
    if (released != null) {
      try (PinnedRecords pin = memory.tryPinRecords(released.start(), released.end())) {
        if (pin != null) {
          verifyBody(released.body(), released.label());
        }
      }
    }
    boolean isIntact = reader.refresh(reader.getEnd() + drawSize(filler.length));
    long last = verifyChain(reader);
    if (!isIntact) {
      reader.skipToEnd();
    } else if (last < reader.getEnd()) {
      ByteBuffer body = reader.read(last);
      released = new ReleasedRecord(last, reader.getEnd(), body, body.getLong(LABEL_OFFSET));
      reader.release(random.nextBoolean() ? last : reader.getEnd());
    }
  }

  /** Returns the position of the last record. */
  private static long verifyChain(LogView view) {
    long last = view.getStart();
    for (long position = last; position < view.getEnd(); position = view.getNextPosition(last)) {
      verifyBody(view.read(position), view.read(last).getLong(position == last ? LABEL_OFFSET : 0));
      last = position;
    }
    return last;
  }

  private int drawSize(int maxBytes) {
    return random.nextInt(MIN_BODY_BYTES, maxBytes);
  }

  private void fillBody(ByteBuffer body, long label) {
    body.put(0, filler, random.nextInt(filler.length - body.limit()), body.limit());
    body.putLong(LABEL_OFFSET, label).putLong(0, computeChecksum(body));
  }

  private static void verifyBody(ByteBuffer body, long expectedLabel) {
    if (body.getLong(0) != computeChecksum(body) || body.getLong(LABEL_OFFSET) != expectedLabel) {
      throw new AssertionError(
          "a body of " + body.limit() + " bytes has a wrong checksum or label");
    }
  }

  private static long computeChecksum(ByteBuffer body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body.duplicate().position(LABEL_OFFSET));
    return checksum.getValue();
  }
}
