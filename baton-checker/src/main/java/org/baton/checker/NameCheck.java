package org.baton.checker;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.HistoryEvent.NameOpened;
import org.baton.checker.history.HistoryEvent.NamedDelivery;
import org.baton.checker.history.HistoryEvent.NamedSend;
import org.baton.checker.history.HistoryEvent.NamedSend.Stage;
import org.baton.checker.history.HistoryEvent.RetirementRequested;
import org.jspecify.annotations.Nullable;

/**
 * Checks the named messages of the final sequence against what their owners were told. {@link
 * OrderCheck} shows that all members have the same names and numbers.
 */
final class NameCheck {
  private record SendKey(long senderId, String name, long number, long payloadHash) {}

  private static final class Send {
    final Owner owner;
    final long number;
    Stage stage = Stage.STARTED;
    boolean isDelivered;

    Send(Owner owner, long number) {
      this.owner = owner;
      this.number = number;
    }
  }

  private static final class Owner {
    final Incarnation member;
    final NameOpened opening;
    final List<Send> sends = new ArrayList<>();

    /** The last delivered number, or that of the opening. */
    long lastNumber;

    Owner(Incarnation member, NameOpened opening) {
      this.member = member;
      this.opening = opening;
      lastNumber = opening.number();
    }

    @Override
    public String toString() {
      return "owner %d of '%s' on %s".formatted(opening.owner(), opening.name(), member);
    }
  }

  private final Timeline timeline;
  private final Findings findings;
  private final List<Owner> owners = new ArrayList<>();
  private final Map<SendKey, Send> sends = new HashMap<>();
  private final Map<String, Long> firstRetirementNanos = new HashMap<>();

  NameCheck(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  void run() {
    timeline.getMembers().forEach(this::collectCalls);
    timeline.getMembers().stream()
        .max(
            Comparator.comparingLong(Incarnation::getGeneration)
                .thenComparingLong(Incarnation::getLastIndex))
        .ifPresent(this::checkSequenceOf);
  }

  private void collectCalls(Incarnation member) {
    Map<Long, Owner> ownersByNumber = new LinkedHashMap<>();
    for (HistoryEvent event : member.getHistory().getEvents()) {
      if (event instanceof NameOpened opening) {
        ownersByNumber.put(opening.owner(), new Owner(member, opening));
      } else if (event instanceof RetirementRequested(long timeNanos, String name)) {
        firstRetirementNanos.merge(name, timeNanos, Math::min);
      } else if (event instanceof NamedSend call) {
        Owner owner = requireNonNull(ownersByNumber.get(call.owner()));
        var key =
            new SendKey(member.getId(), owner.opening.name(), call.number(), call.payloadHash());
        Send send = sends.computeIfAbsent(key, _ -> new Send(owner, call.number()));
        send.stage = call.stage();
        if (call.stage() == Stage.STARTED) {
          owner.sends.add(send);
        }
      }
    }
    owners.addAll(ownersByNumber.values());
  }

  private void checkSequenceOf(Incarnation receiver) {
    Map<String, Send> lastSends = new HashMap<>();
    for (NamedDelivery delivery : listDeliveries(receiver)) {
      findings.addChecked(1);
      Send send =
          sends.get(
              new SendKey(
                  delivery.senderId(), delivery.name(), delivery.number(), delivery.payloadHash()));
      if (send == null) {
        findings.addViolation(delivery, "matches no send");
      } else {
        checkDelivery(send, lastSends.put(delivery.name(), send), delivery.index());
      }
    }
    long forcedGeneration =
        timeline.getGenerations().findLastForcedGeneration(receiver.getGeneration());
    List<Owner> unforcedOwners =
        owners.stream().filter(it -> it.member.getGeneration() >= forcedGeneration).toList();
    for (Owner owner : unforcedOwners) {
      checkResults(owner, timeline.getSurvivors().contains(receiver));
      unforcedOwners.forEach(later -> checkFencing(owner, later));
    }
  }

  /** A snapshot may stand for the start of the receiver's sequence, so all members contribute. */
  private List<NamedDelivery> listDeliveries(Incarnation receiver) {
    Generations generations = timeline.getGenerations();
    Map<Long, NamedDelivery> deliveries = new TreeMap<>();
    for (Incarnation member : timeline.getMembers()) {
      for (NamedDelivery delivery : member.getHistory().getEvents(NamedDelivery.class)) {
        long index = delivery.index();
        if (index <= receiver.getLastIndex()
            && generations.findOrigin(member, index) == generations.findOrigin(receiver, index)) {
          deliveries.putIfAbsent(index, delivery);
        }
      }
    }
    return List.copyOf(deliveries.values());
  }

  private void checkDelivery(Send send, @Nullable Send previous, long index) {
    Owner owner = send.owner;
    if (send.stage == Stage.REFUSED || send.stage == Stage.REPEATED) {
      findings.addViolation("number", send.number, "of", owner, "is", send.stage, "and delivered");
    }
    long previousNumber = previous == null ? 0 : previous.number;
    boolean isFirst = owner.lastNumber == owner.opening.number();
    boolean followsOwnMessage = previous != null && previous.owner.equals(owner);
    boolean followsOpening =
        previousNumber == owner.lastNumber || (owner.lastNumber == 0 && mayFollowRetirement(owner));
    if (send.number <= owner.lastNumber || !(isFirst ? followsOpening : followsOwnMessage)) {
      findings.addViolation(
          "index %d has number %d of %s, which had reached %d, after number %d of %s"
              .formatted(
                  index,
                  send.number,
                  owner,
                  owner.lastNumber,
                  previousNumber,
                  previous == null ? "nobody" : previous.owner));
    }
    send.isDelivered = true;
    owner.lastNumber = send.number;
  }

  /** A number that was passed over would count as sent from then on. */
  private void checkResults(Owner owner, boolean isSequenceComplete) {
    var deliveredNumbers = new HashSet<Long>();
    owner.sends.stream()
        .filter(it -> it.isDelivered)
        .forEach(it -> deliveredNumbers.add(it.number));
    for (Send send : owner.sends) {
      boolean isConfirmed = send.stage == Stage.ACCEPTED || send.stage == Stage.REPEATED;
      boolean hasNumber =
          send.number <= owner.opening.number() || deliveredNumbers.contains(send.number);
      if (!(send.stage == Stage.ACCEPTED ? send.isDelivered : hasNumber)
          && (send.number < owner.lastNumber || (isConfirmed && isSequenceComplete))) {
        findings.addViolation(
            "number %d of %s is %s and not delivered, and its last delivered number is %d"
                .formatted(send.number, owner, send.stage, owner.lastNumber));
      }
    }
  }

  /** The answer to an opening covers all messages of the owners that had theirs before it began. */
  private void checkFencing(Owner earlier, Owner later) {
    if (earlier.opening.name().equals(later.opening.name())
        && earlier.opening.timeNanos() < later.opening.requestNanos()
        && earlier.lastNumber > later.opening.number()
        && !mayFollowRetirement(later)) {
      findings.addViolation(
          earlier,
          "reached",
          earlier.lastNumber,
          "but",
          later,
          "opened at",
          later.opening.number());
    }
  }

  private boolean mayFollowRetirement(Owner owner) {
    return firstRetirementNanos.getOrDefault(owner.opening.name(), TimeSpan.NEVER)
        <= owner.opening.timeNanos();
  }
}
