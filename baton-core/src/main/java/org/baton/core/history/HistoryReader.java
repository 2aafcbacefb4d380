package org.baton.core.history;

import java.io.IOException;
import java.util.function.Consumer;
import org.baton.core.archive.storage.ArchivePosition;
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

  HistoryReader(HistoryClient client) {
    this.client = client;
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
          EntryBatch batch = new EntryBatch(reply);
          ArchivePosition start = batch.getPosition();
          if (start.isAfter(position) || start.lastIndex() != position.lastIndex()) {
            throw new IOException("the entries follow " + start + ", not " + position);
          }
          if (durationNanos > TARGET_BATCH_NANOS) {
            batchBytes = Math.max(batchBytes / 2, MIN_BATCH_BYTES);
            client.selectNextSource();
          } else if (batch.getEnd().slotIndex() < lastSlot) {
            batchBytes = Math.min(2 * batchBytes, MAX_BATCH_BYTES);
          }
          onFetched.accept(batch);
        },
        () -> {
          // A small batch needs no temporary file, on either side.
          batchBytes = MIN_BATCH_BYTES;
          onUnavailable.run();
        });
  }
}
