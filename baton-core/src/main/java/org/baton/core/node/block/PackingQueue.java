package org.baton.core.node.block;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.baton.core.block.PackedBlock;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;

/** Lets workers pack several blocks at once, and passes the results on in order. */
final class PackingQueue {
  private record Task(
      int byteCount, CompletableFuture<PackedBlock> result, Predicate<PackedBlock> output) {}

  private final CodecWorkers workers;
  private final Timer timer;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private long byteCount;

  /** {@code onPacked} runs after a worker has finished. It must call {@link #passResults}. */
  PackingQueue(ModuleContext context, CodecWorkers workers, Runnable onPacked) {
    this.workers = workers;
    this.timer = new Timer(context, onPacked);
  }

  int getBlockCount() {
    return tasks.size();
  }

  long getByteCount() {
    return byteCount;
  }

  /**
   * Runs {@code packer}, which reads {@code inputBytes}. {@code output} retains what it needs of
   * the result, or returns false if the result must wait.
   */
  void addTask(int inputBytes, Supplier<PackedBlock> packer, Predicate<PackedBlock> output) {
    addTask(inputBytes, workers.getExecutor(inputBytes), packer, output);
  }

  /** Like {@link #addTask(int, Supplier, Predicate)}, on {@code executor}. */
  void addTask(
      int inputBytes,
      Executor executor,
      Supplier<PackedBlock> packer,
      Predicate<PackedBlock> output) {
    var result = CompletableFuture.supplyAsync(packer, executor);
    tasks.add(new Task(inputBytes, result, output));
    byteCount += inputBytes;
    if (!result.isDone()) {
      workers.fireWhenDone(result, timer);
    }
    passResults();
  }

  void passResults() {
    for (Task task = tasks.peek();
        task != null && task.result().isDone() && task.output().test(task.result().join());
        task = tasks.peek()) {
      byteCount -= tasks.remove().byteCount();
      task.result().join().release();
    }
  }

  /** Releases the results, including those that workers have yet to produce. */
  void close() {
    while (!tasks.isEmpty()) {
      var _ = tasks.remove().result().thenAccept(PackedBlock::release);
    }
  }
}
