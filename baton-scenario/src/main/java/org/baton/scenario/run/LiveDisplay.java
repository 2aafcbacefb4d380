package org.baton.scenario.run;

import java.io.PrintWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import org.baton.scenario.control.MemberNames;

/** Prints the events of a run as they happen, between one row of measurements per second. */
@SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
final class LiveDisplay {
  private static final int MAX_LISTED_MEMBERS = 12;

  private final PrintWriter output;
  private long startNanos;
  private boolean running;

  LiveDisplay(PrintWriter output) {
    this.output = output;
  }

  static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  static String formatMembers(List<Integer> indexes) {
    if (indexes.size() == 1) {
      return MemberNames.formatName(indexes.getFirst());
    }
    return indexes.isEmpty() || indexes.size() > MAX_LISTED_MEMBERS
        ? indexes.size() + " members"
        : "members " + indexes.stream().sorted().toList();
  }

  /** Prints the heading. Events before this call, while the group forms, are not shown. */
  synchronized void start(long timeNanos) {
    startNanos = timeNanos;
    running = true;
    printLine("%n%7s %8s %12s %9s %9s", "time", "members", "messages/s", "p50 ms", "p99 ms");
  }

  synchronized void printEvent(String format, Object... arguments) {
    if (running) {
      String text = String.format(Locale.ROOT, format, arguments);
      printLine("%6.2fs   >> %s", getElapsedSeconds(), text.replaceAll("\\p{Cntrl}", " "));
    }
  }

  void printViewChange(BitSet oldView, BitSet newView) {
    List<Integer> added = newView.stream().filter(index -> !oldView.get(index)).boxed().toList();
    List<Integer> removed = oldView.stream().filter(index -> !newView.get(index)).boxed().toList();
    printEvent(
        "new view of %d%s%s",
        newView.cardinality(),
        added.isEmpty() ? "" : ", with " + formatMembers(added),
        removed.isEmpty() ? "" : ", without " + formatMembers(removed));
  }

  /** The bar shows p99 on a logarithmic scale: it grows by two characters when p99 doubles. */
  synchronized void printRow(
      int memberCount, double messagesPerSecond, double p50Ms, double p99Ms) {
    if (running) {
      printLine(
          "%6.0fs %8d %,12.0f %9.1f %9.1f  %s",
          getElapsedSeconds(),
          memberCount,
          messagesPerSecond,
          p50Ms,
          p99Ms,
          "#".repeat(Math.clamp(Math.round(2 * Math.log1p(p99Ms) / Math.log(2)), 0, 28)));
    }
  }

  synchronized void printLine(String format, Object... arguments) {
    output.println(String.format(Locale.ROOT, format, arguments));
    output.flush();
  }

  synchronized void close() {
    running = false;
  }

  private double getElapsedSeconds() {
    return (double) (System.nanoTime() - startNanos) / 1e9;
  }
}
