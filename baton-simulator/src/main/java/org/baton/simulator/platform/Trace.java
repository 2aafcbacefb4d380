package org.baton.simulator.platform;

import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A hash of everything that happens in a run, and optionally a readable log of it. */
public final class Trace {
  /** The source of lines that do not come from a member. */
  public static final String SIMULATOR = "simulator";

  private static final ScopedValue<Trace> CURRENT = ScopedValue.newInstance();

  private final EventQueue events;
  private final @Nullable Consumer<String> output;
  private @Nullable String activeMember = SIMULATOR;
  private long hash;

  /** {@code output} receives the lines, or is null to compute only the hash. */
  public Trace(EventQueue events, @Nullable Consumer<String> output) {
    this.events = events;
    this.output = output;
  }

  /** Returns the trace that receives this thread's SLF4J output, or null. */
  static @Nullable Trace findCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /** Runs {@code action} with its SLF4J output directed here. See {@link TraceLoggerProvider}. */
  public void captureLogs(Runnable action) {
    if (output == null) {
      action.run();
    } else {
      ScopedValue.where(CURRENT, this).run(action);
    }
  }

  public long getHash() {
    return hash;
  }

  /** Adds {@code value} and the current time to the hash. */
  public void updateHash(long value) {
    hash = Long.rotateLeft((hash ^ value) * 0x9E3779B97F4A7C15L, 29) + events.getNanos();
  }

  public boolean isPrinting() {
    return output != null;
  }

  /** Prints a line. It does not affect the hash, so a traced run equals an untraced one. */
  public void print(Object source, String text) {
    if (output != null) {
      output.accept(
          String.format(Locale.ROOT, "%11.6f %-12s %s", events.getNanos() / 1e9, source, text));
    }
  }

  /** {@code name} is the source of the following log lines, or null to drop them. */
  void setActiveMember(@Nullable String name) {
    activeMember = name;
  }

  void printLog(String text) {
    if (activeMember != null) {
      print(activeMember, text);
    }
  }
}
