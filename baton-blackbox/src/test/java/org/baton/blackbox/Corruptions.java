package org.baton.blackbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.baton.api.MessageId;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Refusal;
import org.baton.api.Resolution;
import org.baton.api.Restart;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.blackbox.Event.Accepted;
import org.baton.blackbox.Event.Crashed;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.FaultStarted;
import org.baton.blackbox.Event.Finished;
import org.baton.blackbox.Event.Isolated;
import org.baton.blackbox.Event.Refused;
import org.baton.blackbox.Event.Resolved;
import org.baton.blackbox.Event.Restarted;
import org.baton.blackbox.Event.Restored;
import org.baton.blackbox.Event.Sent;
import org.baton.blackbox.Event.StatusChanged;
import org.baton.blackbox.Event.SwapChanged;
import org.baton.blackbox.Event.SwapReturned;
import org.baton.blackbox.Event.Terminated;
import org.baton.blackbox.Event.TimedOut;
import org.baton.blackbox.Event.ViewChanged;

/** For each check, a small change to a correct run's records that the check must detect. */
final class Corruptions {
  private final List<History> histories = new ArrayList<>();

  /** The finished incarnation with the most accepted messages. */
  private final History survivor;

  private final History driver;
  private final long survivorId;

  /** One of the survivor's own accepted messages, which it delivered. */
  private final Accepted accepted;

  private final Delivered delivery;
  private final View lastView;

  Corruptions(List<History> originals) {
    originals.forEach(h -> histories.add(new History(h.name(), new ArrayList<>(h.entries()))));
    survivor =
        histories.stream()
            .filter(history -> history.contains(Finished.class))
            .max(Comparator.comparingInt(history -> history.select(Accepted.class).size()))
            .orElseThrow();
    driver = histories.stream().filter(h -> h.contains(FaultStarted.class)).findAny().orElseThrow();
    survivorId = survivor.getMemberId();
    accepted = survivor.findFirst(Accepted.class).orElseThrow();
    delivery =
        survivor.select(Delivered.class).stream()
            .filter(event -> event.id().equals(accepted.id()))
            .findAny()
            .orElseThrow();
    lastView = survivor.select(ViewChanged.class).getLast().view();
  }

  List<History> corruptRecords(Check check) {
    long lastIndex = survivor.select(Delivered.class).getLast().index();
    Delivered next =
        new Delivered(
            lastIndex + 1000,
            delivery.id(),
            delivery.token(),
            delivery.length(),
            delivery.digest());
    MessageId otherId = new MessageId(survivorId + 1, 1);
    switch (check) {
      case SAME_ORDER -> replaceEvent(delivery, withIdentity(delivery, otherId, delivery.token()));
      case CONTIGUOUS_INDEXES -> replaceEvent(survivor.select(Delivered.class).get(1));
      case DELIVERED_ONCE -> appendEvents(next);
      case PAYLOAD_INTACT ->
          replaceEvent(
              delivery,
              new Delivered(
                  delivery.index(),
                  delivery.id(),
                  delivery.token(),
                  delivery.length(),
                  delivery.digest() ^ 1));
      case SENDER_SEQUENCE ->
          appendEvents(withIdentity(next, new MessageId(survivorId, 1L << 40), -1));
      case THREAD_ORDER -> {
        String thread = ((Sent) findSend().event()).thread();
        appendEvents(new Sent(-1, thread, 9, 0), withIdentity(next, delivery.id(), -1));
      }
      case RESULT_ID -> replaceEvent(accepted, new Accepted(accepted.token(), otherId));
      case ACCEPTED_IN_SEQUENCE ->
          histories.forEach(history -> history.entries().removeIf(e -> e.event().equals(delivery)));
      case SURVIVORS_COMPLETE ->
          survivor
              .entries()
              .removeIf(e -> e.event() instanceof Delivered d && d.index() >= delivery.index());
      case REFUSED_UNDELIVERED ->
          replaceEvent(accepted, new Refused(accepted.token(), Refusal.BACKPRESSURE));
      case REFUSAL_JUSTIFIED ->
          appendEvents(new Sent(-1, "", 9, 0), new Refused(-1, Refusal.NOT_JOINED));
      case RESOLUTION_CORRECT ->
          appendEvents(new Resolved(accepted.id(), Resolution.NEVER_DELIVERED));
      case SNAPSHOT_EXACT -> {
        Restored restored = survivor.findFirst(Restored.class).orElse(new Restored(0, 0, 0));
        appendEvents(
            new Restored(restored.index() + 1, restored.stateHash(), restored.callbackCount()));
      }
      case REAL_TIME_ORDER -> {
        Entry send = findSend();
        survivor
            .entries()
            .set(survivor.entries().indexOf(send), new Entry(Long.MAX_VALUE, send.event()));
      }
      case SAME_CALLBACKS ->
          replaceEvent(
              new ViewChanged(lastView),
              new ViewChanged(
                  new View(lastView.id(), lastView.index(), lastView.members().reversed())));
      case EVENT_INDEX ->
          replaceEvent(
              new ViewChanged(lastView),
              new ViewChanged(new View(lastView.id(), lastView.index() + 1, lastView.members())));
      case SENDER_IN_VIEW -> appendEvents(withIdentity(next, otherId, 1));
      case VIEW_MAJORITY -> appendEvents(createView(1, lastView.members().size() / 2));
      case IDENTITY_RETIRED ->
          appendEvents(
              createView(1, lastView.members().size() - 1),
              createView(2, lastView.members().size()));
      case SWAPS_SERIALIZED ->
          appendEvents(
              new SwapChanged(createSwap("first", SwapRecord.State.PREPARING)),
              new SwapChanged(createSwap("second", SwapRecord.State.PREPARING)));
      case SWAP_OUTCOME ->
          appendEvents(
              new SwapChanged(createSwap("first", SwapRecord.State.ABORTED)),
              new SwapReturned(createSwap("first", SwapRecord.State.COMPLETED)));
      case SAME_MODULES ->
          replaceEvent(
              survivor.findFirst(Finished.class).orElseThrow(),
              new Finished(List.of(ModuleSpec.of(ModuleKind.TOTAL_ORDER, "other"))));
      case NO_FALSE_ROLLBACK ->
          appendEvents(new SwapChanged(createSwap("first", SwapRecord.State.ROLLED_BACK)));
      case EVERY_RESULT -> replaceEvent(accepted);
      case CALLBACK_CONTRACT -> replaceEvent(delivery, createEviction(), delivery);
      case PROGRESS -> appendEvents(new TimedOut("a common view"));
      case MINORITY_STOPS, MINORITY_REFUSES -> {
        long sendMillis = findSend().millis();
        long endMillis = findEntry(accepted::equals).millis() + 1;
        long startMillis = sendMillis - (check == Check.MINORITY_STOPS ? 1 : 5001);
        driver.entries().add(new Entry(endMillis, new Isolated(Set.of(survivorId), startMillis)));
      }
      case REMOVAL_IN_TIME -> {
        appendEvents(createView(1, lastView.members().size() - 1));
        long crashMillis = survivor.entries().getLast().millis() - 5001;
        Set<Long> victims = Set.of(lastView.members().getLast().id());
        driver.entries().add(new Entry(crashMillis, new Crashed(victims, Set.of(survivorId))));
      }
      case TERMINATION_JUSTIFIED -> appendEvents(createEviction());
    }
    return histories;
  }

  /** Makes the survivor alone get {@code onRestart}, just after one of its deliveries. */
  List<History> addRestartCallback() {
    replaceEvent(
        delivery, delivery, new Restarted(new Restart(2, delivery.index(), false, List.of())));
    return histories;
  }

  /** Adds a member that delivered one message more than the restart from disk recovered. */
  List<History> addLostDelivery() {
    History founder =
        histories.stream().filter(h -> h.contains(Restarted.class)).findFirst().orElseThrow();
    long index = founder.findFirst(Restarted.class).orElseThrow().restart().recoveredIndex() + 1;
    Entry lost = new Entry(0, new Delivered(index, new MessageId(1, 1), 1, 8, 0));
    Stream<Entry> replay =
        founder.entries().stream().takeWhile(e -> !(e.event() instanceof Restarted));
    histories.add(new History("crashed", Stream.concat(replay, Stream.of(lost)).toList()));
    return histories;
  }

  /** Makes every status lack its modules, as if the restart from disk had lost the swaps. */
  List<History> removeModulesFromStatuses() {
    for (History history : histories) {
      history
          .entries()
          .replaceAll(
              entry ->
                  entry.event() instanceof StatusChanged status
                      ? new Entry(
                          entry.millis(),
                          new StatusChanged(status.generation(), false, Map.of(), List.of()))
                      : entry);
    }
    return histories;
  }

  private static Delivered withIdentity(Delivered original, MessageId id, long token) {
    return new Delivered(original.index(), id, token, original.length(), original.digest());
  }

  private static Event createEviction() {
    return new Terminated(new Termination(Termination.Cause.EVICTED, ""));
  }

  private static SwapRecord createSwap(String id, SwapRecord.State state) {
    return new SwapRecord(id, "operator", List.of(), state, 0, "");
  }

  private Event createView(int idIncrement, int memberCount) {
    return new ViewChanged(
        new View(
            lastView.id() + idIncrement,
            lastView.index(),
            lastView.members().subList(0, memberCount)));
  }

  private Entry findSend() {
    return findEntry(event -> event instanceof Sent sent && sent.token() == accepted.token());
  }

  private Entry findEntry(Predicate<Event> matcher) {
    return survivor.entries().stream()
        .filter(e -> matcher.test(e.event()))
        .findFirst()
        .orElseThrow();
  }

  private void replaceEvent(Event original, Event... replacements) {
    List<Entry> entries = survivor.entries();
    int index = entries.indexOf(findEntry(original::equals));
    long millis = entries.remove(index).millis();
    entries.addAll(index, Stream.of(replacements).map(event -> new Entry(millis, event)).toList());
  }

  private void appendEvents(Event... events) {
    long millis = survivor.entries().getLast().millis();
    Stream.of(events).forEach(event -> survivor.entries().add(new Entry(millis, event)));
  }
}
