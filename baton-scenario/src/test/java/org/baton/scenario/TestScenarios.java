package org.baton.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.baton.scenario.format.Event;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.format.ScenarioReader;

/** Builds scenarios from JSON fragments in which single quotes stand for double quotes. */
public final class TestScenarios {
  private TestScenarios() {}

  public static String formatScenario(int members, int seconds, int rate, String fields) {
    return "{'members': %d, 'duration_s': %d, 'rate': [{'at_s': 0, 'messages_per_s': %d}], %s}"
        .formatted(members, seconds, rate, fields)
        .replace('\'', '"');
  }

  /** Returns a scenario of 20 members and 10,000 messages per second. */
  public static Scenario parseScenario(String fields) {
    return ScenarioReader.parse("test", formatScenario(20, 60, 10_000, fields).getBytes(UTF_8));
  }

  public static Event parseEvent(String fields) {
    return parseScenario("'events': [{'at_s': 1, " + fields + "}]").events().getFirst();
  }
}
