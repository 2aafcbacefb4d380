package org.baton.core.diagnostics;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.core.archive.ArchivedSlot;
import org.baton.core.delivery.CopiedRun;
import org.baton.core.delivery.ExecutedSlot;

/**
 * Copies ordered messages for one reader. Slots that arrive while the buffer is full are skipped,
 * so the member never waits for the reader, and copies no more than the reader takes.
 */
public final class MessageTap implements AutoCloseable {
  private static final long CAPACITY_BYTES = 1 << 20;

  /** The messages after {@code previousIndex}, up to {@code lastIndex}. */
  public record Batch(long previousIndex, long lastIndex, List<CopiedRun> runs) {
    public boolean isSkipped() {
      return runs.isEmpty();
    }

    public void replayTo(Application application) {
      new ArchivedSlot(List.of(), runs, List.of(), Optional.empty())
          .replayTo(application, previousIndex);
    }
  }

  private final Consumer<MessageTap> closeListener;
  private List<Batch> batches = new ArrayList<>();
  private long bufferedBytes;

  public MessageTap(Consumer<MessageTap> closeListener) {
    this.closeListener = closeListener;
  }

  /** Called on the protocol thread, before the application has consumed {@code slot}. */
  public synchronized void offerSlot(ExecutedSlot slot) {
    long lastIndex = slot.getLastIndex();
    if (bufferedBytes < CAPACITY_BYTES) {
      List<CopiedRun> runs = slot.copyRuns();
      if (!runs.isEmpty()) {
        long messageCount = runs.stream().mapToLong(CopiedRun::messageCount).sum();
        batches.add(new Batch(lastIndex - messageCount, lastIndex, runs));
        bufferedBytes += runs.stream().mapToLong(run -> run.messages().length).sum();
      }
    } else if (lastIndex > batches.getLast().lastIndex()) {
      long previousIndex =
          batches.getLast().isSkipped()
              ? batches.removeLast().previousIndex()
              : batches.getLast().lastIndex();
      batches.add(new Batch(previousIndex, lastIndex, List.of()));
    }
  }

  /** Removes and returns the buffered batches. */
  public synchronized List<Batch> drainBatches() {
    List<Batch> drained = batches;
    batches = new ArrayList<>();
    bufferedBytes = 0;
    return drained;
  }

  @Override
  public void close() {
    closeListener.accept(this);
  }
}
