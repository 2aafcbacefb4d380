package org.baton.core.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.baton.api.Departure;
import org.baton.api.Peer;

/**
 * The views that may be in force, which every member keeps on disk. A view takes effect only after
 * a majority of each listed view has synced a record that lists it. Such majorities therefore
 * always include a disk that knows of any later view.
 *
 * @param groupId the id of the first member, which tells apart groups with the same name
 * @param epoch no view that this record lists has an id above {@code epoch + 1}
 * @param departed the latest members to depart, which an archive that ends earlier may not know
 * @param formerArchiveMembers the latest members that have stopped archiving, oldest first. A
 *     restart needs their files until their successors have snapshots
 */
public record ViewRecord(
    long groupId,
    Version version,
    long epoch,
    List<DurableView> views,
    List<Peer> departed,
    List<Peer> formerArchiveMembers,
    Lineage lineage,
    SoleVoters soleVoters) {
  private static final int MAX_FORMER_ARCHIVE_COUNT = 32;
  private static final int MAX_DEPARTED_COUNT = 256;
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(localhost|127\\.[\\d.]+|\\[::1])(:\\d+)?");

  /** Orders the records of one group. */
  public record Version(long generation, long revision) {
    public boolean isAfter(Version other) {
      return generation != other.generation
          ? generation > other.generation
          : revision > other.revision;
    }
  }

  /** Applies {@link DurableView#hasDirectoryMajority} to the voters of every view. */
  public boolean hasVoterMajorities(List<List<Long>> directories) {
    return views.stream()
        .allMatch(view -> DurableView.hasDirectoryMajority(view.voters(), directories));
  }

  /** Tells whether {@code memberIds} include a majority of the archive members of every view. */
  public boolean hasArchiveMajorities(Set<Long> memberIds) {
    return views.stream()
        .allMatch(view -> DurableView.hasMajority(view.archiveMembers(), memberIds));
  }

  /** Tells whether the group has one voter, or is about to, and so refuses sends. */
  public boolean lacksSecondCopy() {
    for (DurableView view : views) {
      if (view.voters().size() == 1 && isOwnView(view)) {
        return soleVoters.needsSecondCopy();
      }
    }
    return false;
  }

  /** See {@link #addWitness}. The directory of such a view equals an old copy of itself. */
  public boolean needsForcedRestart() {
    return soleVoters.needsSecondCopy() && views.stream().anyMatch(it -> it.voters().size() == 1);
  }

  /**
   * Returns this record as a restart counts it. A sealed view of one gets a second voter, the
   * witness: the last member that archived beside it. Every restart of that view is then on two
   * directories, of which either exposes an old copy of the other.
   */
  public ViewRecord addWitness() {
    if (soleVoters.isUnsealed() || !needsForcedRestart() || views.getFirst().voters().size() > 1) {
      return this;
    }
    Peer voter = views.getFirst().voters().getFirst();
    // A member record of format 3 has no former archive members.
    Stream<Peer> witness =
        Stream.of(formerArchiveMembers, departed)
            .flatMap(it -> it.reversed().stream())
            .filter(it -> !it.address().equals(voter.address()))
            .limit(1);
    List<DurableView> newViews = new ArrayList<>(views);
    newViews.set(0, views.getFirst().withVoters(Stream.concat(Stream.of(voter), witness).toList()));
    return new ViewRecord(
        groupId, version, epoch, newViews, departed, formerArchiveMembers, lineage, soleVoters);
  }

  /** See {@link #addWitness}. */
  public Optional<Peer> findWitness() {
    return views.stream()
        .findFirst()
        .filter(it -> soleVoters.needsSecondCopy() && it.archiveMembers().size() == 1)
        .filter(it -> it.voters().size() == 2)
        .map(it -> it.voters().getLast());
  }

  /**
   * Returns the host that has all of a view's several voters, and so may be restored from an old
   * copy as a whole. A group on loopback, or with one archive, accepts that.
   */
  public Optional<String> findSingleHost() {
    return views.stream()
        .map(DurableView::voters)
        .filter(voters -> soleVoters.needsSecondCopy() && voters.size() > 1)
        .filter(voters -> voters.stream().map(Peer::host).distinct().count() == 1)
        .map(List::getFirst)
        .filter(it -> !isOnLoopback(it))
        .map(Peer::host)
        .findFirst();
  }

  static boolean isOnLoopback(Peer member) {
    return Stream.of(member.host(), member.address()).anyMatch(LOOPBACK.asMatchPredicate());
  }

  private boolean isOwnView(DurableView view) {
    return view.generation() == version.generation();
  }

  /** Returns the {@link DurableView#directoryIds} of all views as a new mutable map. */
  public Map<Long, Long> collectDirectoryIds() {
    Map<Long, Long> directoryIds = new LinkedHashMap<>();
    views.forEach(view -> directoryIds.putAll(view.directoryIds()));
    return directoryIds;
  }

  public boolean hasVoter(long memberId) {
    return views.stream()
        .flatMap(view -> view.voters().stream())
        .anyMatch(it -> it.id() == memberId);
  }

  /** Returns the generation of the last committed view, which may have delivered messages. */
  public Optional<Lineage.Head> findCommittedHead() {
    return views.stream()
        .findFirst()
        .map(
            view -> {
              Generation generation = lineage.getGeneration(view.generation());
              return new Lineage.Head(
                  generation,
                  lineage.lastForcedNumber(),
                  generation.hasFounder() ? MemberSample.EMPTY : MemberSample.of(view.voters()));
            });
  }

  /** See {@link Lineage#divergesFrom}. */
  public boolean divergesFrom(ViewRecord other) {
    return other.version.isAfter(version)
        ? other.divergesFrom(this)
        : other.findCommittedHead().filter(head -> divergesFrom(other.version, head)).isPresent();
  }

  /** Compares with the record of {@code otherVersion}, which must not be after this one's. */
  public boolean divergesFrom(Version otherVersion, Lineage.Head otherHead) {
    return lineage.divergesFrom(otherHead)
        || (listsAllLegacyVoters() && isUnrelatedTo(otherVersion, otherHead));
  }

  /**
   * Tells whether this record lists no voter of {@code otherHead}, although no forced restart lies
   * between the two. Either the histories diverge, or the departures of those voters have expired.
   */
  public boolean isUnrelatedTo(Version otherVersion, Lineage.Head otherHead) {
    // Without a lineage, only the step shows a forced restart. The other side's own restarts reduce
    // it.
    return version.generation() - otherVersion.generation() < Generation.MIN_FORCED_STEP / 2
        && !otherHead.generation().hasFounder()
        && otherHead.voters().isDisjointFrom(listMemberIds());
  }

  /** Tells whether {@link #listMemberIds} has every voter of the generations without a founder. */
  public boolean listsAllLegacyVoters() {
    return departed.size() < MAX_DEPARTED_COUNT || !lineage.legacyMemberIds().isEmpty();
  }

  /** Tells whether a former archive member may have history at an address that is not listed. */
  public boolean mayOmitHolders() {
    return lineage.mayOmitHolders() || formerArchiveMembers.size() == MAX_FORMER_ARCHIVE_COUNT;
  }

  /** Returns the ids of all current and former members that this record lists. */
  public List<Long> listMemberIds() {
    Stream<Long> listedIds =
        Stream.of(listVoters(), listArchiveMembers(), formerArchiveMembers, departed)
            .flatMap(List::stream)
            .map(Peer::id);
    return Stream.concat(listedIds, lineage.legacyMemberIds().stream()).distinct().toList();
  }

  public List<Peer> listVoters() {
    return views.stream().flatMap(view -> view.voters().stream()).distinct().toList();
  }

  public List<Peer> listArchiveMembers() {
    return views.stream().flatMap(view -> view.archiveMembers().stream()).distinct().toList();
  }

  /** Returns the members that a record lists for {@code departures}, which are oldest first. */
  public static List<Peer> selectDeparted(List<Departure> departures) {
    return departures.stream()
        .skip(Math.max(departures.size() - MAX_DEPARTED_COUNT, 0))
        .map(Departure::member)
        .toList();
  }

  /**
   * See {@link SoleVoters#needsSecondCopy}. Release 0.3.0, the first with a lineage, left it unset
   * only where no member had archived beside the sole voter.
   */
  public ViewRecord withSecondCopy(boolean isNeeded) {
    return new ViewRecord(
        groupId,
        version,
        epoch,
        views,
        departed,
        formerArchiveMembers,
        lineage,
        new SoleVoters(isNeeded, !lineage.equals(Lineage.UNRECORDED)));
  }

  ViewRecord revise(Membership membership, List<DurableView> newViews, boolean seals) {
    Version next = new Version(version.generation(), version.revision() + 1);
    Set<Peer> former = new LinkedHashSet<>(formerArchiveMembers);
    former.addAll(listArchiveMembers());
    newViews.forEach(view -> view.archiveMembers().forEach(former::remove));
    return new ViewRecord(
        groupId,
        next,
        membership.epoch(),
        List.copyOf(newViews),
        selectDeparted(membership.departures()),
        former.stream().skip(Math.max(former.size() - MAX_FORMER_ARCHIVE_COUNT, 0)).toList(),
        lineage,
        new SoleVoters(soleVoters.needsSecondCopy(), !seals));
  }
}
