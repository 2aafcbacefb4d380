package org.baton.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.HistoryEvent.Restarted;
import org.baton.checker.history.HistoryEvent.Restored;
import org.baton.checker.history.HistoryEvent.SwapReported;
import org.baton.checker.history.HistoryEvent.ViewInstalled;

/**
 * Removes the forced generations that were reverted before they had a message, a swap or a second
 * member. Such a generation is no ancestor of a later one, and so exempts nothing from any check.
 */
final class RevertedGenerations {
  /** {@code history} reported {@code restart} while its state was that of {@code parent}. */
  private record Step(History history, long parent, Restarted restart) {}

  private final List<History> histories;
  private final List<Step> steps = new ArrayList<>();

  private RevertedGenerations(List<History> histories) {
    this.histories = histories;
    for (History history : histories) {
      long parent = Generations.getRestoredGeneration(history);
      for (Restarted restart : history.getEvents(Restarted.class)) {
        steps.add(new Step(history, parent, restart));
        parent = restart.generation();
      }
    }
  }

  /** Returns {@code histories} without the callbacks and answers of reverted generations. */
  static List<History> removeEvents(List<History> histories) {
    var generations = new RevertedGenerations(histories);
    return generations.steps.stream()
        .filter(step -> generations.isUnused(step.restart()) && generations.isBypassed(step))
        .findFirst()
        .map(step -> removeEvents(histories.stream().map(it -> removeEvents(it, step)).toList()))
        .orElse(histories);
  }

  private boolean isUnused(Restarted restart) {
    return restart.forced()
        && steps.stream().noneMatch(it -> it.parent() == restart.generation())
        && steps.stream()
            .map(Step::restart)
            .filter(it -> it.generation() == restart.generation())
            .allMatch(
                it ->
                    it.deliveredIndex() == restart.recoveredIndex()
                        && it.recoveredIndex() == restart.recoveredIndex())
        && histories.stream().noneMatch(it -> hasUsed(it, restart));
  }

  /** The restart itself may report the end of a swap, before its first view. */
  private static boolean hasUsed(History history, Restarted restart) {
    List<HistoryEvent> events = listEventsFrom(history, restart.generation());
    return !events.isEmpty()
        && (history.getDeliveries().getLastIndex() != restart.recoveredIndex()
            || events.stream()
                .anyMatch(it -> it instanceof ViewInstalled view && view.memberIds().size() > 1)
            || events.stream()
                .dropWhile(it -> !(it instanceof ViewInstalled || it instanceof Restored))
                .anyMatch(SwapReported.class::isInstance));
  }

  /**
   * Tells whether a higher generation continues a lower one than {@code forced}, or its member has
   * since restored a generation that the missing members began.
   */
  private boolean isBypassed(Step forced) {
    long generation = forced.restart().generation();
    if (forced.parent() == HistoryEvent.NOT_RECORDED) {
      return false;
    }
    return steps.stream()
            .filter(it -> it.parent() >= forced.parent() && it.parent() < generation)
            .anyMatch(it -> it.restart().generation() > generation)
        || histories.stream()
            .filter(it -> it.getMemberIndex() == forced.history().getMemberIndex())
            .filter(it -> it.getStartNanos() > forced.restart().timeNanos())
            .map(Generations::getLastGeneration)
            .anyMatch(it -> it > forced.parent() && it < generation);
  }

  /** The replay before the generation stays, and must match the other members' sequence. */
  private static History removeEvents(History history, Step reverted) {
    List<HistoryEvent> suffix = listEventsFrom(history, reverted.restart().generation());
    List<HistoryEvent> events = history.getEvents();
    return history.withEvents(
        Stream.concat(
                events.stream().limit(events.size() - suffix.size()),
                suffix.stream().flatMap(it -> revertEvent(it, reverted.parent()).stream()))
            .toList());
  }

  private static Optional<HistoryEvent> revertEvent(HistoryEvent event, long parent) {
    return switch (event) {
      case Restored e ->
          Optional.of(
              new Restored(
                  e.timeNanos(), e.index(), e.snapshotIndex(), parent, HistoryEvent.NOT_RECORDED));
      case Restarted _, ViewInstalled _, SwapReported _ -> Optional.empty();
      case HistoryEvent.RolesChanged _, HistoryEvent.SwapListed _, HistoryEvent.Resolved _ ->
          Optional.empty();
      default -> Optional.of(event);
    };
  }

  /**
   * Returns the event with which {@code history} entered {@code generation}, and all later ones.
   */
  private static List<HistoryEvent> listEventsFrom(History history, long generation) {
    return history.getEvents().stream()
        .dropWhile(
            event ->
                !(event instanceof Restarted restart && restart.generation() == generation)
                    && !(event instanceof Restored restored && restored.generation() == generation))
        .toList();
  }
}
