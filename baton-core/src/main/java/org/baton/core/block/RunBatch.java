package org.baton.core.block;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.spi.service.Run;
import org.jspecify.annotations.Nullable;

/** Runs of one node's members, which travel to a writer in one frame. */
public final class RunBatch implements Run {
  private final List<SealedRun> runs;
  private final long timestampMicros;
  private int messageCount;
  private int byteCount;
  private @Nullable Peer writer;
  private boolean overdue;
  private boolean isForTrial;

  public RunBatch(List<SealedRun> runs, long timestampMicros) {
    this.runs = runs;
    this.timestampMicros = timestampMicros;
    for (SealedRun run : runs) {
      messageCount += run.getMessageCount();
      byteCount += run.getByteCount();
    }
  }

  /** Creates a batch of one empty message with sequence 0, which the delivery filter drops. */
  public static RunBatch createProbe(Peer node, long timestampMicros) {
    ByteBuffer message = ByteBuffer.allocate(SealedRun.LENGTH_BYTES);
    return new RunBatch(List.of(new SealedRun(node.id(), 0, 1, message)), timestampMicros);
  }

  /** Like {@link #createProbe}, for the private lanes of a trial. */
  public static RunBatch createTrialProbe(Peer node, long timestampMicros) {
    RunBatch probe = createProbe(node, timestampMicros);
    probe.isForTrial = true;
    return probe;
  }

  /**
   * Returns a copy on the heap, for a trial. To a module, it has the size of {@code weight} such
   * batches.
   */
  public RunBatch copyAsSample(long newTimestampMicros, int weight) {
    List<SealedRun> copies = new ArrayList<>();
    for (SealedRun run : runs) {
      if (!run.isReleased()) {
        ByteBuffer messages = ByteBuffer.allocate(run.getByteCount()).put(run.getMessages()).flip();
        copies.add(
            new SealedRun(
                run.getSenderId(), run.getFirstSequence(), run.getMessageCount(), messages));
      }
    }
    var sample = new RunBatch(copies, newTimestampMicros);
    sample.byteCount = Math.clamp((long) weight * sample.byteCount, 0, Integer.MAX_VALUE);
    sample.isForTrial = true;
    return sample;
  }

  /** Tells whether only a trial's lanes may carry this batch. */
  public boolean isForTrial() {
    return isForTrial;
  }

  public List<SealedRun> getRuns() {
    return runs;
  }

  @Override
  public int getMessageCount() {
    return messageCount;
  }

  @Override
  public int getByteCount() {
    return byteCount;
  }

  @Override
  public Optional<Peer> getOverdueWriter() {
    return overdue ? Optional.ofNullable(writer) : Optional.empty();
  }

  /** Returns the writer to which this batch was last sent. */
  public @Nullable Peer getWriter() {
    return writer;
  }

  /** Blames the last writer. That is right only for a batch whose predecessors are all ordered. */
  public void markOverdue() {
    overdue = true;
  }

  public void setWriter(Peer newWriter) {
    writer = newWriter;
    overdue = false;
  }

  public long getTimestampMicros() {
    return timestampMicros;
  }
}
