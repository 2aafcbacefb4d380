package org.baton.api;

import static java.util.Objects.requireNonNull;

/** Where a subscription starts in the group's sequence. */
public sealed interface SubscriptionStart {
  /** Starts with the oldest message from which the archives retain the history without a gap. */
  record Oldest() implements SubscriptionStart {}

  /** Starts after what is durable when the first archive answers. */
  record Live() implements SubscriptionStart {}

  /** Starts with the message at {@code index} in the current history. It may be the next one. */
  record AtIndex(long index) implements SubscriptionStart {
    public AtIndex {
      if (index < 1) {
        throw new IllegalArgumentException("index " + index + " is below the first index, 1");
      }
    }
  }

  /** Resumes with the callback that follows the message at {@code position}. */
  record After(MessagePosition position) implements SubscriptionStart {
    public After {
      requireNonNull(position, "position");
    }
  }

  static SubscriptionStart oldest() {
    return new Oldest();
  }

  static SubscriptionStart live() {
    return new Live();
  }

  static SubscriptionStart atIndex(long index) {
    return new AtIndex(index);
  }

  static SubscriptionStart after(MessagePosition position) {
    return new After(position);
  }

  /** Parses {@code oldest}, {@code live}, an index, or the position after which to resume. */
  static SubscriptionStart parse(String text) {
    String word = text.strip();
    if (word.equalsIgnoreCase("oldest")) {
      return oldest();
    }
    if (word.equalsIgnoreCase("live")) {
      return live();
    }
    if (word.contains(":")) {
      return after(MessagePosition.parse(word));
    }
    if (!word.matches("-?\\d{1,18}")) {
      throw new IllegalArgumentException(
          "start '" + text + "' is not an index, a position, 'oldest' or 'live'");
    }
    return atIndex(Long.parseLong(word));
  }
}
