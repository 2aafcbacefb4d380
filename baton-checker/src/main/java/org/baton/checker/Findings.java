package org.baton.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Collects the result of one invariant. */
final class Findings {
  private static final int MAX_MESSAGES = 20;

  private final List<String> violations = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private long checkedCount;
  private long violationCount;

  void addChecked(long count) {
    checkedCount += count;
  }

  /** Adds a violation whose message is {@code parts}, separated by spaces. */
  void addViolation(Object... parts) {
    violationCount++;
    addMessage(violations, parts);
  }

  void addNote(Object... parts) {
    addMessage(notes, parts);
  }

  private static void addMessage(List<String> messages, Object[] parts) {
    if (messages.size() < MAX_MESSAGES) {
      messages.add(Stream.of(parts).map(String::valueOf).collect(Collectors.joining(" ")));
    }
  }

  InvariantResult toResult() {
    return new InvariantResult(
        checkedCount, violationCount, List.copyOf(violations), List.copyOf(notes));
  }
}
