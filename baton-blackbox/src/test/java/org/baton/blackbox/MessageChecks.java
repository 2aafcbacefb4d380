package org.baton.blackbox;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.Member;
import org.baton.api.MessageId;
import org.baton.blackbox.Event.Accepted;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.Finished;
import org.baton.blackbox.Event.Refused;
import org.baton.blackbox.Event.Resolved;
import org.baton.blackbox.Event.Sent;
import org.baton.blackbox.Event.Unknown;
import org.baton.blackbox.Event.ViewChanged;

/** Compares the sends and their results with the sequence. */
final class MessageChecks {
  private record SendKey(long senderId, long token) {
    SendKey(Delivered delivery) {
      this(delivery.id().senderId(), delivery.token());
    }
  }

  private static final History SEQUENCE = new History("the sequence", List.of());

  private final List<History> histories;
  private final Violations violations;
  private final Map<SendKey, Delivered> deliveries = new HashMap<>();
  private final Sequence sequence;
  private final Map<SendKey, Sent> sends = new HashMap<>();
  private final Map<SendKey, Delivered> deliveredAnywhere = new HashMap<>();

  MessageChecks(List<History> histories, Sequence sequence, Violations violations) {
    this.histories = histories;
    this.violations = violations;
    this.sequence = sequence;
    sequence.getDeliveries().forEach(d -> deliveries.put(new SendKey(d), d));
    for (History history : histories) {
      long memberId = history.getMemberId();
      history
          .select(Sent.class)
          .forEach(sent -> sends.put(new SendKey(memberId, sent.token()), sent));
      history.select(Delivered.class).forEach(d -> deliveredAnywhere.put(new SendKey(d), d));
    }
  }

  void runChecks() {
    checkSequence();
    long lastAcceptedIndex = 0;
    for (History history : histories) {
      checkPayloads(history);
      checkOtherResults(history);
      checkResolutions(history);
      long memberId = history.getMemberId();
      for (Accepted accepted : history.select(Accepted.class)) {
        Delivered delivery = deliveries.get(new SendKey(memberId, accepted.token()));
        violations.require(
            delivery != null, Check.ACCEPTED_IN_SEQUENCE, history, accepted, "is lost");
        // A late joiner's final message can follow the end of the run.
        if (delivery != null && delivery.length() != Payloads.FINAL_LENGTH) {
          lastAcceptedIndex = Math.max(lastAcceptedIndex, delivery.index());
        }
      }
    }
    for (History history : histories) {
      if (history.contains(Finished.class)) {
        long lastIndex =
            history.select(Delivered.class).stream().mapToLong(Delivered::index).max().orElse(0);
        violations.require(
            lastIndex >= lastAcceptedIndex,
            Check.SURVIVORS_COMPLETE,
            history,
            "finished at index",
            lastIndex,
            "but the last accepted index is",
            lastAcceptedIndex);
      }
    }
  }

  /** Requires that all records have the clock of one machine. */
  void checkRealTimeOrder() {
    Map<SendKey, Long> sendMillis = new HashMap<>();
    Map<SendKey, Long> acceptanceMillis = new HashMap<>();
    for (History history : histories) {
      long memberId = history.getMemberId();
      for (Entry entry : history.entries()) {
        if (entry.event() instanceof Sent sent) {
          sendMillis.put(new SendKey(memberId, sent.token()), entry.millis());
        } else if (entry.event() instanceof Accepted accepted) {
          acceptanceMillis.put(new SendKey(memberId, accepted.token()), entry.millis());
        }
      }
    }
    long latestSendMillis = Long.MIN_VALUE;
    for (Delivered delivery : sequence.getDeliveries()) {
      SendKey key = new SendKey(delivery);
      violations.require(
          acceptanceMillis.getOrDefault(key, Long.MAX_VALUE) >= latestSendMillis,
          Check.REAL_TIME_ORDER,
          SEQUENCE,
          delivery,
          "was accepted before a message with a lower index was sent");
      latestSendMillis = Math.max(latestSendMillis, sendMillis.getOrDefault(key, Long.MIN_VALUE));
    }
  }

  private void checkSequence() {

    Set<SendKey> seen = new HashSet<>();
    Map<Long, Long> lastSequences = new HashMap<>();
    Map<String, Long> lastTokens = new HashMap<>();
    for (Delivered delivery : sequence.getDeliveries()) {
      SendKey key = new SendKey(delivery);
      violations.require(seen.add(key), Check.DELIVERED_ONCE, SEQUENCE, delivery, "is a duplicate");
      long number = delivery.id().sequence();
      long previous = Objects.requireNonNullElse(lastSequences.put(key.senderId(), number), 0L);
      violations.require(
          number == previous + 1,
          Check.SENDER_SEQUENCE,
          SEQUENCE,
          delivery,
          "follows sequence",
          previous);
      Sent sent = sends.get(key);
      if (sent != null) {
        Long token = lastTokens.put(key.senderId() + sent.thread(), sent.token());
        violations.require(
            token == null || token < sent.token(),
            Check.THREAD_ORDER,
            SEQUENCE,
            delivery,
            "follows token",
            token);
      }
    }
  }

  private void checkPayloads(History history) {
    for (Delivered delivery : history.select(Delivered.class)) {
      Sent sent = sends.get(new SendKey(delivery));
      violations.require(
          sent != null && sent.length() == delivery.length() && sent.digest() == delivery.digest(),
          Check.PAYLOAD_INTACT,
          history,
          delivery,
          "differs from",
          sent);
    }
  }

  /** Checks the ids in the results, and the refusals. */
  private void checkOtherResults(History history) {
    long memberId = history.getMemberId();
    boolean joined = false;
    Set<Long> tokensAfterJoin = new HashSet<>();
    for (Entry entry : history.entries()) {
      switch (entry.event()) {
        case ViewChanged change -> joined |= History.getIds(change.view()).contains(memberId);
        case Sent sent -> {
          if (joined) {
            tokensAfterJoin.add(sent.token());
          }
        }
        case Accepted(long token, MessageId id) ->
            checkResultId(history, new SendKey(memberId, token), id);
        case Unknown(long token, MessageId id) ->
            checkResultId(history, new SendKey(memberId, token), id);
        case Refused refused -> {
          SendKey key = new SendKey(memberId, refused.token());
          Delivered delivery = deliveredAnywhere.get(key);
          violations.require(
              delivery == null, Check.REFUSED_UNDELIVERED, history, refused, "but", delivery);
          boolean justified =
              switch (refused.reason()) {
                case TOO_LARGE -> sends.get(key).length() > Member.MAX_MESSAGE_BYTES;
                case NOT_JOINED -> !tokensAfterJoin.contains(refused.token());
                default -> true;
              };
          violations.require(
              justified, Check.REFUSAL_JUSTIFIED, history, refused, "of", sends.get(key));
        }
        default -> {}
      }
    }
  }

  private void checkResultId(History history, SendKey key, MessageId id) {
    Delivered delivery = deliveredAnywhere.get(key);
    violations.require(
        delivery == null || delivery.id().equals(id),
        Check.RESULT_ID,
        history,
        id,
        "names",
        delivery);
  }

  private void checkResolutions(History history) {
    List<Resolved> resolutions = history.select(Resolved.class);
    if (resolutions.isEmpty()) {
      return;
    }
    Set<MessageId> delivered =
        sequence.getDeliveries().stream().map(Delivered::id).collect(Collectors.toSet());
    for (Resolved resolved : resolutions) {
      boolean correct =
          switch (resolved.resolution()) {
            case DELIVERED -> delivered.contains(resolved.id());
            case NEVER_DELIVERED -> !delivered.contains(resolved.id());
            case PENDING, SENDER_UNKNOWN -> false;
          };
      violations.require(correct, Check.RESOLUTION_CORRECT, history, resolved);
    }
  }
}
