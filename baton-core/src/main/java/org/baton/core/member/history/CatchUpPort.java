package org.baton.core.member.history;

import java.util.Optional;
import org.baton.core.state.ArchivePosition;

/** The slots that wait for the application, as the archives' reader sees them. Thread-safe. */
public interface CatchUpPort {
  /** The dropped slots after {@code position}, up to {@code lastSlot}. */
  record Gap(ArchivePosition position, long lastSlot) {}

  /**
   * Allows dropping the oldest slots once their compressed blocks exceed {@code maxBytes}.
   *
   * @param onGapChanged runs on any thread when {@link #findGap} may have a result, and must not
   *     block
   */
  void limitMemory(long maxBytes, Runnable onGapChanged);

  /** Returns what to fetch next, unless enough batches already wait for the application. */
  Optional<Gap> findGap();

  /** Takes over a batch that starts at the last result of {@link #findGap}. */
  void addBatch(EntryBatch batch);

  /** The spools of all batches are about to be deleted. */
  void discardBatches();
}
