package org.baton.core.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.jspecify.annotations.Nullable;

/**
 * How commands change the {@link Durability}, and which changes of the membership it permits. In a
 * memory-only group it permits all of them.
 */
final class DurabilityEditor {

  private @Nullable Durability state;

  DurabilityEditor(Optional<Durability> current) {
    this.state = current.orElse(null);
  }

  Optional<Durability> build() {
    return Optional.ofNullable(state);
  }

  /** Returns {@code changed}, unless it has other voters and must therefore be prepared first. */
  Membership changeView(Membership current, Membership changed) {
    if (state == null || changed.epoch() == current.epoch()) {
      return changed;
    }
    if (state.established() && !changed.voters().equals(current.voters())) {
      return current;
    }
    cancelView(state.getRevision(), changed);
    return changed;
  }

  void prepareView(Command.PrepareView command, Membership membership) {
    if (state == null || command.revision() != state.getRevision() || state.isSealed()) {
      return;
    }
    Map<Long, Peer> known = new HashMap<>();
    Stream.of(membership.voters(), membership.learners(), state.getArchiveMembers())
        .flatMap(List::stream)
        .forEach(member -> known.put(member.id(), member));
    Set<Long> voterIds =
        DurableView.collectIdsAfter(
            membership.voters(), command.promotedIds(), command.removedIds());
    if (known.keySet().containsAll(voterIds) && known.keySet().containsAll(command.archiveIds())) {
      Map<Long, Long> directoryIds = state.record().collectDirectoryIds();
      directoryIds.putAll(command.directoryIds());
      directoryIds
          .keySet()
          .removeIf(id -> !voterIds.contains(id) && !command.archiveIds().contains(id));
      List<DurableView> views = new ArrayList<>(state.getBaseViews());
      views.add(
          new DurableView(
              voterIds.stream().map(known::get).toList(),
              command.archiveIds().stream().map(known::get).toList(),
              state.getGeneration(),
              views.stream().mapToLong(DurableView::minIndex).max().orElse(0),
              0,
              directoryIds));
      revise(state, state.established(), membership, views, true);
    }
  }

  void cancelView(long revision, Membership membership) {
    if (state != null && revision == state.getRevision() && state.prepared()) {
      revise(state, state.established(), membership, state.getBaseViews(), false);
    }
  }

  /** Returns {@code changed} if it has the voters that {@code command} commits. */
  Membership commitView(Command.CommitView command, Membership current, Membership changed) {
    if (state == null || command.revision() != state.getRevision()) {
      return current;
    }
    DurableView view = state.getPreparedView().orElse(null);
    if (view == null || !Set.copyOf(view.voters()).equals(Set.copyOf(changed.voters()))) {
      return current;
    }
    // Only a new epoch announces a view, so the first view of a generation needs one.
    Membership next =
        state.established()
            ? changed
            : new Membership(
                current.epoch() + 1,
                changed.voters(),
                changed.learners(),
                changed.roles(),
                changed.departures(),
                changed.nodes());
    // A majority has synced the prepared record, and a majority of one or two voters is all of
    // them.
    long minRevision = view.voters().size() <= 2 ? command.revision() : 0;
    // The leader may know an earlier durable point than the leader of the previous view did.
    long minIndex = Math.max(command.durableIndex(), state.established() ? view.minIndex() : 0);
    DurableView committed =
        new DurableView(
            view.voters(),
            view.archiveMembers(),
            view.generation(),
            minIndex,
            minRevision,
            view.directoryIds());
    revise(state, true, next, List.of(committed), false);
    return next;
  }

  /** Cancels a prepared view, and permits no other. */
  void sealView(long revision, Membership membership) {
    if (state != null && revision == state.getRevision()) {
      ViewRecord sealed = state.record().revise(membership, state.getBaseViews(), true);
      state =
          new Durability(
              state.archiveSize(),
              state.restart(),
              state.established(),
              sealed,
              false,
              state.nomineeIds());
    }
  }

  void setArchiveSize(int size) {
    if (state != null) {
      state =
          new Durability(
              size,
              state.restart(),
              state.established(),
              state.record(),
              state.prepared(),
              state.nomineeIds());
    }
  }

  void nominate(Command.Nominate command) {
    if (state != null && command.replacedIds().equals(state.nomineeIds())) {
      state =
          new Durability(
              state.archiveSize(),
              state.restart(),
              state.established(),
              state.record(),
              state.prepared(),
              command.nomineeIds());
    }
  }

  private void revise(
      Durability current,
      boolean established,
      Membership membership,
      List<DurableView> views,
      boolean prepared) {
    state =
        new Durability(
            current.archiveSize(),
            current.restart(),
            established,
            current.record().revise(membership, views, false),
            prepared,
            current.nomineeIds());
  }
}
