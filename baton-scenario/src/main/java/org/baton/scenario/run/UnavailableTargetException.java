package org.baton.scenario.run;

/** An event's target cannot be selected. The run ends, because no other member may replace it. */
final class UnavailableTargetException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnavailableTargetException(String message) {
    super(message);
  }
}
