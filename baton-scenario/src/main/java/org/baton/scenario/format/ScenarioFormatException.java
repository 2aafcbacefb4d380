package org.baton.scenario.format;

/** A scenario file is unreadable or invalid. The message names the file, line and field. */
public final class ScenarioFormatException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  ScenarioFormatException(String message) {
    super(message);
  }
}
