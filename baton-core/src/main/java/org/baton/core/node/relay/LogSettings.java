package org.baton.core.node.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import org.baton.api.ModuleSpec;
import org.baton.spi.Parameters;
import org.baton.spi.Roster;

/**
 * The pace and the routes of the log. An operator sets them as parameters of the order module, so
 * that a swap changes them on all members at one slot.
 *
 * @param window the number of undecided slots
 * @param intervalNanos the shortest time between slots
 * @param groupSize the number of members per relay
 * @param minRelayTimeoutNanos see {@link RelayTimeout}
 */
public record LogSettings(
    int window, long intervalNanos, int groupSize, long minRelayTimeoutNanos) {
  /**
   * With one slot at a time, each carries its predecessor's decision, which relieves the proposer.
   */
  private static final int MIN_MEMBERS_FOR_SINGLE_SLOT = 36;

  /** Throws {@link IllegalArgumentException} for an invalid value. */
  public static LogSettings read(Parameters parameters, Roster roster) {
    int memberCount = roster.getMembers().size();
    // Every slot costs a wake-up of each member of each node.
    int weight = Math.max(roster.getTotalWeight(), memberCount);
    int defaultIntervalMicros = Math.min(100 * weight, 3000 + 8 * weight);
    return new LogSettings(
        parameters.getInt("window", memberCount < MIN_MEMBERS_FOR_SINGLE_SLOT ? 2 : 1, 1, 16),
        MICROSECONDS.toNanos(parameters.getInt("interval_us", defaultIntervalMicros, 0, 100_000)),
        parameters.getInt("group_size", RelayGroups.DEFAULT_GROUP_SIZE, 2, 64),
        MILLISECONDS.toNanos(parameters.getInt("relay_timeout_ms", 20, 1, 1000)));
  }

  /** A stored module of an earlier release may have given the same names its own ranges. */
  static LogSettings readOrDefault(ModuleSpec orderModule, Roster roster) {
    try {
      return read(new Parameters(orderModule.parameters()), roster);
    } catch (IllegalArgumentException _) {
      return read(new Parameters(Map.of()), roster);
    }
  }
}
