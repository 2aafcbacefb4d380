package org.baton.checker;

import java.util.Optional;
import java.util.function.Function;
import org.baton.checker.history.DeliveryLog;
import org.baton.checker.history.DeliveryLog.SenderProgress;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.SendLog;

/** Checks what every member delivered from a sender against that sender's sends and results. */
final class SendCheck {
  private final Timeline timeline;
  private final Findings integrity;
  private final Findings fifo;
  private final Findings accepted;
  private final Findings refused;

  SendCheck(Timeline timeline, Function<Invariant, Findings> findings) {
    this.timeline = timeline;
    integrity = findings.apply(Invariant.PAYLOAD_INTEGRITY);
    fifo = findings.apply(Invariant.SENDER_FIFO);
    accepted = findings.apply(Invariant.ACCEPTED_DELIVERED);
    refused = findings.apply(Invariant.REFUSED_NEVER_DELIVERED);
  }

  void run() {
    for (Incarnation member : timeline.getMembers()) {
      SentMessages sent = new SentMessages(member, fifo);
      refused.addChecked(sent.getRefusedCount());
      checkPayloads(member, sent);
      checkAccepted(member);
      checkRecovered(member);
      checkUnknown(member, sent);
      member
          .getHistory()
          .getEvents(HistoryEvent.Resolved.class)
          .forEach(e -> checkResolution(member, e));
      DeliveryLog deliveries = member.getHistory().getDeliveries();
      integrity.addChecked(deliveries.getDeliveryCount());
      for (long senderId : deliveries.getSenders().keySet()) {
        if (timeline.findMember(senderId).isEmpty()) {
          integrity.addViolation(
              member,
              "delivered messages from",
              timeline.formatMember(senderId),
              "which has no history");
        }
      }
    }
  }

  private void checkPayloads(Incarnation sender, SentMessages sent) {
    long firstUnsent = sent.findFirstUnsentSequence();
    for (Incarnation receiver : timeline.getMembers()) {
      SenderProgress progress =
          receiver.getHistory().getDeliveries().getSenders().get(sender.getId());
      if (progress == null) {
        continue;
      }
      if (progress.sequence() >= firstUnsent) {
        reportForeignPayload(
            sent,
            receiver
                + " delivered sequence "
                + firstUnsent
                + " of "
                + sender
                + ", which no send returned");
      } else if (sent.getInterruptedCount() > SentMessages.MAX_INTERRUPTED_SENDS) {
        integrity.addNote(
            sender,
            "crashed during",
            sent.getInterruptedCount(),
            "sends, so its payloads are compared only between receivers");
      } else if (!sent.matches(progress)) {
        reportForeignPayload(
            sent,
            "the messages that "
                + receiver
                + " delivered from "
                + sender
                + " up to sequence "
                + progress.sequence()
                + " differ from those sent");
      }
    }
  }

  private void reportForeignPayload(SentMessages sent, String message) {
    integrity.addViolation(message);
    if (sent.getRefusedCount() > 0) {
      refused.addViolation(message + "; the sender had", sent.getRefusedCount(), "refused sends");
    }
  }

  private boolean precedesForcedRestart(Incarnation member) {
    return timeline.getGenerations().listRestartsAfter(member.getGeneration()).stream()
        .anyMatch(HistoryEvent.Restarted::forced);
  }

  private void checkAccepted(Incarnation sender) {
    if (precedesForcedRestart(sender)) {
      return;
    }
    SendLog sends = sender.getHistory().getSends();
    for (Incarnation member : timeline.getMembers()) {
      if (!mustHaveAccepted(member, sender)) {
        continue;
      }
      accepted.addChecked(sends.getAcceptedSequence());
      long missing = getLastSequence(member, sender.getId()) + 1;
      if (missing <= sends.getAcceptedSequence()) {
        accepted.addViolation(
            member,
            "never delivered sequence",
            missing,
            "of",
            sender,
            "which was accepted at",
            timeline.formatTime(sends.findAcceptanceTime(missing)));
      }
    }
  }

  private boolean mustHaveAccepted(Incarnation member, Incarnation sender) {
    return timeline.getSurvivors().contains(member)
        || (member.equals(sender) && timeline.endsInMinority(member))
        || timeline
            .findRemoval(sender)
            .filter(removal -> removal.id() <= member.getViewIdAt(TimeSpan.NEVER))
            .isPresent();
  }

  /** Every generation before the next forced one must recover the accepted messages. */
  private void checkRecovered(Incarnation sender) {
    long acceptedSequence = sender.getHistory().getSends().getAcceptedSequence();
    long forcedGeneration =
        timeline.getGenerations().findNextForcedGeneration(sender.getGeneration());
    for (Incarnation member : timeline.getMembers()) {
      if (member.getGeneration() > sender.getGeneration()
          && member.getGeneration() < forcedGeneration
          && getLastSequence(member, sender.getId()) < acceptedSequence) {
        accepted.addViolation(
            member, "restarted without accepted sequence", acceptedSequence, "of", sender);
      }
    }
  }

  /**
   * A message whose result is unknown is delivered by all survivors, or by nobody in their
   * generation.
   */
  private void checkUnknown(Incarnation sender, SentMessages sent) {
    long acceptedSequence = sender.getHistory().getSends().getAcceptedSequence();
    long unknownCount = sent.getHighestSequence() + sent.getInterruptedCount() - acceptedSequence;
    if (sender.getStopNanos() == TimeSpan.NEVER || unknownCount <= 0) {
      return;
    }
    refused.addChecked(unknownCount);
    for (Incarnation survivor : timeline.getSurvivors()) {
      long highest = findHighestDelivered(sender.getId(), survivor.getGeneration());
      if (highest > acceptedSequence && getLastSequence(survivor, sender.getId()) < highest) {
        refused.addViolation(
            "sequence",
            highest,
            "of",
            sender,
            "has an unknown result and was delivered, but not by surviving",
            survivor);
      }
    }
  }

  /** An answer is final, so it must also hold in all later generations. */
  private void checkResolution(Incarnation resolver, HistoryEvent.Resolved event) {
    refused.addChecked(1);
    long senderId = event.id().senderId();
    long sequence = event.id().sequence();
    Optional<GroupView> knownRemoval =
        timeline
            .findMember(senderId)
            .flatMap(timeline::findRemoval)
            .filter(
                removal ->
                    resolver.getViewIdAt(event.timeNanos() - TimeSpan.MILLISECOND) >= removal.id());
    String contradiction =
        switch (event.resolution()) {
          case DELIVERED ->
              !precedesForcedRestart(resolver)
                      && timeline.getSurvivors().stream()
                          .anyMatch(survivor -> getLastSequence(survivor, senderId) < sequence)
                  ? "a survivor lacks it"
                  : "";
          case NEVER_DELIVERED ->
              sequence <= findHighestDelivered(senderId, resolver.getGeneration())
                  ? "it was delivered"
                  : "";
          // The answer waits until the removal is durable, which a later acceptance proves.
          case PENDING ->
              knownRemoval
                      .filter(
                          removal ->
                              resolver
                                      .getHistory()
                                      .getSends()
                                      .findFirstAcceptanceOfSendAfter(removal.timeNanos() + 1)
                                  < event.timeNanos())
                      .isPresent()
                  ? "the sender had been removed"
                  : "";
          case SENDER_UNKNOWN ->
              knownRemoval.isPresent()
                      && timeline.getGenerations().getRestarts().values().stream()
                          .noneMatch(HistoryEvent.Restarted::forced)
                  ? "the sender had been a member"
                  : "";
        };
    if (!contradiction.isEmpty()) {
      refused.addViolation(
          resolver,
          "resolved sequence",
          sequence,
          "of",
          timeline.formatMember(senderId),
          "as",
          event.resolution(),
          "at",
          timeline.formatTime(event.timeNanos()),
          "but",
          contradiction);
    }
  }

  private long findHighestDelivered(long senderId, long minGeneration) {
    return timeline.getMembers().stream()
        .filter(member -> member.getGeneration() >= minGeneration)
        .mapToLong(member -> getLastSequence(member, senderId))
        .max()
        .orElse(0);
  }

  private static long getLastSequence(Incarnation receiver, long senderId) {
    return receiver.getHistory().getDeliveries().getLastSequence(senderId);
  }
}
