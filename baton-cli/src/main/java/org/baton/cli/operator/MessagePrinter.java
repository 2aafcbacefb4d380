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
 * Prints messages for {@code tail} and {@code archive read}, one a line. Other threads format and
 * write full batches, because a reader must outpace the group (journal/decisions/subscribers.md).
 */
final class MessagePrinter {
  private static final int BATCH_BYTES = 64 << 10;
  private static final int LINE_OVERHEAD_BYTES = 64;
  private static final int MAX_PENDING_BATCH_COUNT = 16;

  private record Batch(MessageFormatter formatter, CompletableFuture<Void> write) {}

  private final Console console;
  private final Deque<Batch> pendingBatches = new ArrayDeque<>();
  private final Deque<MessageFormatter> idleFormatters = new ArrayDeque<>();
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private List<Line> lines = new ArrayList<>();
  private int byteCount;
  private volatile long failedIndex;

  MessagePrinter(Console console) {
    this.console = console;
  }

  /** Returns the index of the first message whose output may have failed, or 0. */
  long getFailedIndex() {
    return failedIndex;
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
    byteCount += LINE_OVERHEAD_BYTES + line.payload().length;
    if (byteCount >= BATCH_BYTES) {
      submitBatch(ForkJoinPool.commonPool());
      awaitBatches(MAX_PENDING_BATCH_COUNT);
    }
  }

  /** Throws {@link CancellationException} if the output is closed or full. */
  void flush() {
    if (!lines.isEmpty()) {
      submitBatch(Runnable::run);
    }
    awaitBatches(0);
  }

  private void submitBatch(Executor executor) {
    MessageFormatter formatter =
        idleFormatters.isEmpty() ? new MessageFormatter(console.isJson()) : idleFormatters.pop();
    List<Line> batchLines = lines;
    lastWrite =
        CompletableFuture.supplyAsync(() -> formatter.formatLines(batchLines), executor)
            .thenAcceptBoth(lastWrite, (text, _) -> writeText(text, batchLines.getFirst().index()));
    pendingBatches.add(new Batch(formatter, lastWrite));
    lines = new ArrayList<>();
    byteCount = 0;
  }

  private void writeText(ByteBuffer text, long firstIndex) {
    if (failedIndex == 0) {
      console.printBytes(text);
      failedIndex = console.hasOutputFailed() ? firstIndex : 0;
    }
  }

  private void awaitBatches(int remainingCount) {
    while (pendingBatches.size() > remainingCount) {
      Batch batch = pendingBatches.remove();
      batch.write().join();
      idleFormatters.push(batch.formatter());
    }
    if (failedIndex != 0) {
      throw new CancellationException(Console.OUTPUT_FAILURE);
    }
  }
}
