package org.baton.core.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import org.baton.core.state.Command;
import org.baton.spi.service.Clock;

/**
 * Commands that wait for this member's next slot. They expire, because their senders repeat them.
 */
final class CommandPool {
  private static final int MAX_COMMANDS = 1024;
  private static final long EXPIRY_NANOS = MILLISECONDS.toNanos(400);

  private final Clock clock;
  private final LinkedHashMap<Command, Long> deadlines = new LinkedHashMap<>();

  CommandPool(Clock clock) {
    this.clock = clock;
  }

  void add(Command command) {
    removeExpired();
    if (deadlines.size() < MAX_COMMANDS) {
      deadlines.putLast(command, clock.getNanos() + EXPIRY_NANOS);
    }
  }

  void removeAll(List<Command> commands) {
    if (!deadlines.isEmpty()) {
      commands.forEach(deadlines::remove);
    }
  }

  boolean isEmpty() {
    removeExpired();
    return deadlines.isEmpty();
  }

  List<Command> toList() {
    removeExpired();
    return List.copyOf(deadlines.keySet());
  }

  private void removeExpired() {
    while (!deadlines.isEmpty() && deadlines.firstEntry().getValue() < clock.getNanos()) {
      deadlines.pollFirstEntry();
    }
  }
}
