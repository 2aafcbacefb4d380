package org.baton.spi;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The operator's settings for a module. A setting that the module never reads is refused. */
public final class Parameters {
  private final Map<String, String> values;
  private final Set<String> knownNames = new TreeSet<>();

  public Parameters(Map<String, String> values) {
    this.values = Map.copyOf(values);
  }

  /** Reads an integer between {@code min} and {@code max}, inclusive. */
  public int getInt(String name, int defaultValue, int min, int max) {
    double value = getDouble(name, defaultValue, min, max);
    if (value != Math.rint(value)) {
      throw new IllegalArgumentException("parameter " + name + "=" + value + " is not an integer");
    }
    return (int) value;
  }

  /** Reads a number between {@code min} and {@code max}, inclusive. */
  public double getDouble(String name, double defaultValue, double min, double max) {
    knownNames.add(name);
    String text = values.get(name);
    if (text == null) {
      return defaultValue;
    }
    double value;
    try {
      value = Double.parseDouble(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("parameter " + name + "=" + text + " is not a number", e);
    }
    if (!(value >= min && value <= max)) {
      throw new IllegalArgumentException(
          "parameter %s=%s is outside the range %s to %s"
              .formatted(name, text, format(min), format(max)));
    }
    return value;
  }

  private static String format(double bound) {
    return bound == Math.rint(bound) ? Long.toString((long) bound) : Double.toString(bound);
  }

  /** Reads a text value. */
  public String getString(String name, String defaultValue) {
    knownNames.add(name);
    return values.getOrDefault(name, defaultValue);
  }

  /** Throws if the operator set a parameter that was never read. The stack calls this. */
  public void requireAllRead() {
    Set<String> unknownNames = new TreeSet<>(values.keySet());
    unknownNames.removeAll(knownNames);
    if (!unknownNames.isEmpty()) {
      throw new IllegalArgumentException(
          "unknown parameters " + unknownNames + "; the module accepts " + knownNames);
    }
  }
}
