package org.baton.core.member.join;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.platform.GroupTag;
import org.baton.core.system.GroupFilter;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/**
 * The one group that a joiner applies to: that of its data directory, that of its previous
 * incarnation, or else the first that a seed names.
 *
 * <p>Some answers have no group id: those of release 0.4.0, of a memory-only group below level 3,
 * and of a founding that a crash may undo. The addresses that they name stand for the group then.
 */
final class GroupSelection {
  /** After this time without an admission, a group without an id may have been replaced. */
  private static final long ADDRESS_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final long IGNORED_RESTART_EXPIRY_NANOS = SECONDS.toNanos(30);
  private static final String IGNORED_RESTART_REASON =
      "which waits for a restart: an empty data directory answers only a group that one of its seeds names. If this member belongs to that group, add that address to its seeds (--seed)";

  private final GroupFilter filter;
  private final Clock clock;
  private final Set<String> selectedAddresses = new HashSet<>();

  /** The seeds that wait for a restart, and have not named its group. */
  private final Set<Peer> waitingSeeds = new HashSet<>();

  private long selectionNanos;
  private @Nullable Peer ignoredInquirer;
  private long ignoredNanos;

  GroupSelection(GroupFilter filter, Clock clock) {
    this.filter = filter;
    this.clock = clock;
  }

  Optional<Long> findGroupId() {
    return Optional.of(filter.getGroupId()).filter(groupId -> groupId != 0);
  }

  void adoptGroup(long groupId) {
    filter.adoptGroup(groupId);
  }

  /** Tells whether {@code member} may admit this one. A group with another id would not. */
  boolean isSelected(Peer member) {
    return filter.getGroupId() != 0 || selectedAddresses.contains(member.address());
  }

  /** Returns false if {@code redirect} may be from another group than the selected one. */
  boolean acceptRedirect(Peer source, AdmissionMessage.Redirect redirect) {
    List<String> addresses =
        Stream.concat(Stream.of(source, redirect.leader()), redirect.voters().stream())
            .map(Peer::address)
            .toList();
    long groupId = redirect.isFounding() ? 0 : filter.getTagOf(source).groupId();
    return trySelectGroup(source, groupId, addresses);
  }

  /** Like {@link #acceptRedirect}. */
  boolean acceptDeferral(Peer source) {
    long groupId = filter.getTagOf(source).groupId();
    if (groupId == 0) {
      waitingSeeds.add(source);
      return true;
    }
    return trySelectGroup(source, groupId, List.of(source.address()));
  }

  /**
   * Returns false unless this member may take part in the restart of the group {@code groupId}.
   *
   * @param needsSeed if false, the first group that asks is selected
   */
  boolean acceptRestart(Peer source, long groupId, boolean needsSeed) {
    if (groupId == 0 || groupId == filter.getGroupId()) {
      return true;
    }
    if (filter.getGroupId() != 0) {
      filter.reportForeignPeer(source, new GroupTag(groupId, 0));
      return false;
    }
    if (needsSeed && !waitingSeeds.contains(source) && !isSelected(source)) {
      ignoredInquirer = source;
      ignoredNanos = clock.getNanos();
      filter.reportForeignPeer(source, new GroupTag(groupId, 0), () -> IGNORED_RESTART_REASON);
      return false;
    }
    return trySelectGroup(source, groupId, List.of(source.address()));
  }

  /** Returns the cause and the remedy, if a restart was recently ignored for lack of a seed. */
  Optional<String> describeIgnoredRestart() {
    return Optional.ofNullable(ignoredInquirer)
        .filter(_ -> filter.getGroupId() == 0)
        .filter(_ -> clock.getNanos() - ignoredNanos < IGNORED_RESTART_EXPIRY_NANOS)
        .map(
            it ->
                "this member ignores %s at %s, %s"
                    .formatted(it, it.address(), IGNORED_RESTART_REASON));
  }

  private boolean trySelectGroup(Peer source, long groupId, List<String> addresses) {
    if (filter.getGroupId() != 0) {
      return true;
    }
    if (Collections.disjoint(selectedAddresses, addresses)) {
      if (!selectedAddresses.isEmpty()
          && clock.getNanos() - selectionNanos < ADDRESS_TIMEOUT_NANOS) {
        filter.reportForeignPeer(source, new GroupTag(groupId, 0));
        return false;
      }
      selectedAddresses.clear();
      selectionNanos = clock.getNanos();
    }
    selectedAddresses.addAll(addresses);
    filter.adoptGroup(groupId);
    return true;
  }
}
