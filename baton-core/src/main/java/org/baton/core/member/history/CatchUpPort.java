package org.baton.core.member.history;

import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.baton.core.state.ArchivePosition;
import org.baton.core.system.Counters;

/** The slots that wait for the application, as the history's reader sees them. Thread-safe. */
public interface CatchUpPort {
  /** The missing slots after {@code position}, up to {@code lastSlot}. */
  record Gap(ArchivePosition position, long lastSlot) {}

  /**
   * Drops the oldest slots once they take over {@code maxBytes} of the process's own memory.
   *
   * @param onGapChanged runs on any thread when {@link #findGap} may have a result, and must not
   *     block
   */
  void limitMemory(LongSupplier maxBytes, Runnable onGapChanged);

  /** {@code counter} counts the messages that arrive for a gap. */
  void countFetchedMessages(Counters.Counter counter);

  /** Returns what to fetch next, unless enough batches already wait for the application. */
  Optional<Gap> findGap();

  /** Takes over consecutive slots that start at an earlier result of {@link #findGap}. */
  void addFetchedSlots(List<FetchedSlot> slots);

  /** Lets the delivery thread read the gap from {@code cache}, until that lacks the next slot. */
  void resumeReading(CachedSlots cache);

  /** Tells whether the group has removed this member, which only waits for its application. */
  boolean isLeaveDeferred();
}
