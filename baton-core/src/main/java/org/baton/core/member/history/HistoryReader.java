package org.baton.core.member.history;

import java.util.function.Consumer;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;
import org.baton.core.timing.TimingConfig;

/** Fetches durable slots from whichever archives have them, in batches that suit the path. */
final class HistoryReader {
  static final int MAX_BATCH_BYTES = 8 << 20;

  private static final int MIN_BATCH_BYTES = 128 << 10;

  /** A batch is readable only once it is complete, and occupies its source until then. */
  private static final long TARGET_BATCH_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  private final HistoryClient client;
  private int batchBytes = MIN_BATCH_BYTES;
  private boolean wasEnlarged;

  HistoryReader(HistoryClient client) {
    this.client = client;
  }

  void resetBatchSize() {
    batchBytes = MIN_BATCH_BYTES;
  }

  /**
   * Fetches the next entries after {@code position}, up to the durable {@code lastSlot}. {@code
   * onUnavailable} runs if no archive can supply the first of them now.
   */
  void fetchEntries(
      Generation generation,
      ArchivePosition position,
      long lastSlot,
      Consumer<EntryBatch> onFetched,
      Runnable onUnavailable) {
    client.sendRequest(
        new HistoryRequest.Entries(generation, position.slotIndex(), lastSlot, batchBytes),
        (reply, durationNanos) -> {
          EntryBatch batch = EntryBatch.open(reply, position);
          adaptBatchSize(durationNanos, batch.getEnd().slotIndex() < lastSlot);
          onFetched.accept(batch);
        },
        () -> {
          // A small batch needs no temporary file, on either side.
          resetBatchSize();
          onUnavailable.run();
        });
  }

  /** A doubled batch may take twice the target without showing that its source is slow. */
  private void adaptBatchSize(long durationNanos, boolean isFull) {
    int previousBytes = batchBytes;
    if (durationNanos > TARGET_BATCH_NANOS) {
      batchBytes = Math.max(batchBytes / 2, MIN_BATCH_BYTES);
    } else if (isFull) {
      batchBytes = Math.min(2 * batchBytes, MAX_BATCH_BYTES);
    }
    if (durationNanos > (wasEnlarged ? 2 : 1) * TARGET_BATCH_NANOS) {
      client.selectNextSource();
    }
    wasEnlarged = batchBytes > previousBytes;
  }
}
