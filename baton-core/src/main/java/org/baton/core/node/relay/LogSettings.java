package org.baton.core.node.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import org.baton.api.ModuleSpec;
import org.baton.spi.Parameters;

/**
 * The pace and the routes of the log. An operator sets them as parameters of the order module, so
 * that a swap changes them on all members at one slot.
 *
 * @param minIntervalNanos the shortest time between slots, however little they cost
 * @param groupSize the number of members per relay
 * @param minRelayTimeoutNanos see {@link RelayTimeout}
 */
public record LogSettings(long minIntervalNanos, int groupSize, long minRelayTimeoutNanos) {
  /** Throws {@link IllegalArgumentException} for an invalid value. */
  public static LogSettings read(Parameters parameters) {
    // Specifications from 0.3.0 may have this parameter, which has no effect.
    parameters.getInt("window", 1, 1, 16);
    return new LogSettings(
        MICROSECONDS.toNanos(parameters.getInt("interval_us", 0, 0, 100_000)),
        parameters.getInt("group_size", RelayGroups.DEFAULT_GROUP_SIZE, 2, 64),
        MILLISECONDS.toNanos(parameters.getInt("relay_timeout_ms", 20, 1, 1000)));
  }

  /** A stored module of an earlier release may have given the same names its own ranges. */
  static LogSettings readOrDefault(ModuleSpec orderModule) {
    try {
      return read(new Parameters(orderModule.parameters()));
    } catch (IllegalArgumentException _) {
      return read(new Parameters(Map.of()));
    }
  }
}
