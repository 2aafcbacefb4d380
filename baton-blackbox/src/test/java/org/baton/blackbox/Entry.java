package org.baton.blackbox;

import java.util.concurrent.TimeUnit;
import tools.jackson.databind.json.JsonMapper;

/**
 * One line of a record.
 *
 * @param millis the machine's monotonic clock; only the checks of a driver's events read it
 */
record Entry(long millis, Event event) {
  private static final JsonMapper MAPPER = new JsonMapper();

  static long readClock() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  static Entry parseLine(String line) {
    return MAPPER.readValue(line, Entry.class);
  }

  String formatLine() {
    return MAPPER.writeValueAsString(this) + "\n";
  }
}
