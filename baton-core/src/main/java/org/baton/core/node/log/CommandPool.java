package org.baton.core.node.log;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.baton.core.state.Command;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Clock;

/**
 * Commands that wait for this member's next slot. While the group has no proposer they expire, so
 * that none is ordered long after its cause. Their senders repeat them.
 */
final class CommandPool {
  /** Bounds the size of a slot. */
  private static final int MAX_BYTES = 192 << 10;

  private static final Codec<Command> CODEC = Codec.of(Command.class);
  private static final long EXPIRY_NANOS = 4 * TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  private record Entry(long deadlineNanos, int byteCount) {}

  private final Clock clock;
  private final LinkedHashMap<Command, Entry> entries = new LinkedHashMap<>();
  private int byteCount;

  CommandPool(Clock clock) {
    this.clock = clock;
  }

  /** Returns what every member at {@code level} would decode, or empty for a later command. */
  static Optional<Command> restrictToLevel(Command command, int level) {
    return CODEC.restrictToLevel(command, level);
  }

  void add(Command command) {
    removeExpired();
    Command merged = command;
    for (Command earlier : List.copyOf(entries.keySet())) {
      Optional<Command> replacement = merged.mergeWith(earlier);
      if (replacement.isPresent()) {
        merged = replacement.get();
        remove(earlier);
      }
    }
    if (byteCount < MAX_BYTES) {
      byte[] bytes = CODEC.encode(merged);
      Entry entry = new Entry(clock.getNanos() + EXPIRY_NANOS, bytes.length);
      // The proposer must execute what the others decode. UTF-8 changes an unpaired surrogate.
      entries.put(CODEC.decode(bytes), entry);
      byteCount += entry.byteCount();
    }
  }

  void removeAll(List<Command> commands) {
    if (!entries.isEmpty()) {
      commands.forEach(this::remove);
    }
  }

  boolean isEmpty() {
    removeExpired();
    return entries.isEmpty();
  }

  /** Tells whether this pool has commands, but only those that the leader issues periodically. */
  boolean isPeriodic() {
    for (Command command : entries.keySet()) {
      if (!(command instanceof Command.Credit || command instanceof Command.Checkpoint)) {
        return false;
      }
    }
    return !entries.isEmpty();
  }

  List<Command> toList() {
    removeExpired();
    return List.copyOf(entries.keySet());
  }

  private void removeExpired() {
    while (!entries.isEmpty()
        && entries.firstEntry().getValue().deadlineNanos() < clock.getNanos()) {
      remove(entries.firstEntry().getKey());
    }
  }

  private void remove(Command command) {
    Entry entry = entries.remove(command);
    byteCount -= entry == null ? 0 : entry.byteCount();
  }
}
