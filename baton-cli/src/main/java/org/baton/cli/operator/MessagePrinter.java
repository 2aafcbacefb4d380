package org.baton.cli.operator;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import org.baton.api.Message;
import org.baton.cli.operator.MessageFormatter.Line;

/**
 * Prints messages for {@code tail} and {@code archive read}, one a line. Other threads format full
 * batches, because a reader must outpace the group (journal/decisions/subscribers.md).
 */
final class MessagePrinter {
  private static final int BATCH_BYTES = 64 << 10;
  private static final int LINE_OVERHEAD_BYTES = 64;
  private static final int MAX_PENDING_BATCH_COUNT = 8;

  private record Batch(
      long firstIndex, MessageFormatter formatter, CompletableFuture<ByteBuffer> text) {}

  private final Console console;
  private final Deque<Batch> pendingBatches = new ArrayDeque<>();
  private final Deque<MessageFormatter> idleFormatters = new ArrayDeque<>();
  private List<Line> lines = new ArrayList<>();
  private int byteCount;
  private long lastPrintedBatchIndex;

  MessagePrinter(Console console) {
    this.console = console;
  }

  /** Returns the index of the first message whose output may have failed. */
  long getFailedIndex() {
    return lastPrintedBatchIndex;
  }

  /**
   * Adds one line, which may stay buffered until {@link #flush}.
   *
   * @param unconfirmed the message is not known to be durable
   * @throws CancellationException if the output is closed or full
   */
  void printMessage(Message message, boolean unconfirmed) {
    Line line = Line.copyOf(message, unconfirmed);
    lines.add(line);
    byteCount += LINE_OVERHEAD_BYTES + message.payload().limit();
    if (byteCount >= BATCH_BYTES) {
      submitBatch(ForkJoinPool.commonPool());
      printBatches(MAX_PENDING_BATCH_COUNT);
    }
  }

  /** Throws {@link CancellationException} if the output is closed or full. */
  void flush() {
    if (!lines.isEmpty()) {
      submitBatch(Runnable::run);
    }
    printBatches(0);
  }

  private void submitBatch(Executor executor) {
    MessageFormatter formatter =
        idleFormatters.isEmpty()
            ? new MessageFormatter(console.isJson(), console.getCharset())
            : idleFormatters.pop();
    List<Line> batchLines = lines;
    pendingBatches.add(
        new Batch(
            lines.getFirst().index(),
            formatter,
            CompletableFuture.supplyAsync(() -> formatter.formatLines(batchLines), executor)));
    lines = new ArrayList<>();
    byteCount = 0;
  }

  private void printBatches(int remainingCount) {
    while (pendingBatches.size() > remainingCount) {
      Batch batch = pendingBatches.remove();
      ByteBuffer text = batch.text().join();
      lastPrintedBatchIndex = batch.firstIndex();
      console.printBytes(text.array(), text.position());
      idleFormatters.push(batch.formatter());
      if (console.hasOutputFailed()) {
        pendingBatches.clear();
        throw new CancellationException(Console.OUTPUT_FAILURE);
      }
    }
  }
}
