package org.baton.core.member.history;

import java.util.function.Consumer;
import org.baton.core.state.Generation;
import org.baton.core.timing.TimingConfig;

/**
 * Reads durable slots from whichever archives or keepers have them, in batches that suit the path.
 * It runs one read at a time, and the protocol thread uses it.
 */
public final class HistoryReader {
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
   * Fetches the next entries from {@code start}, at most up to the durable {@code lastSlot}. One of
   * the callbacks runs. A batch can end early, as where its source's part of the history does.
   */
  public void fetchEntries(
      Generation generation,
      HistoryStart start,
      long lastSlot,
      Consumer<EntryBatch> onFetched,
      Consumer<HistoryFailure> onFailure) {
    client.sendRequest(
        new HistoryRequest.Entries(generation, start, lastSlot, batchBytes),
        (reply, durationNanos) -> {
          EntryBatch batch = EntryBatch.open(reply, start);
          adaptBatchSize(durationNanos, batch.getEnd().slotIndex() < lastSlot);
          onFetched.accept(batch);
        },
        failure -> {
          // A small batch needs no temporary file, on either side.
          resetBatchSize();
          onFailure.accept(failure);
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
