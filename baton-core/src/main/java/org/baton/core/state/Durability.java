package org.baton.core.state;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.baton.api.MemberConfig;
import org.baton.api.MessagePosition;
import org.baton.api.Peer;
import org.baton.api.Restart;

/**
 * What the group keeps on disk, and where.
 *
 * <p>A generation starts out provisional. Its record lists the views that it inherited, it
 * announces no view, and nobody can send. It is established when its first own view is committed.
 *
 * @param archiveSize see {@link MemberConfig#archiveMembers}
 * @param prepared the last view of {@code record} is prepared but not committed
 * @param nomineeIds the members that should be the archive members, and therefore archive already
 */
public record Durability(
    int archiveSize,
    Optional<Restart> restart,
    boolean established,
    ViewRecord record,
    boolean prepared,
    List<Long> nomineeIds) {
  private static final int MIN_AUTOMATIC_SIZE = 3;

  /** A set of this size restarts after any two of its hosts are lost. */
  private static final int MAX_AUTOMATIC_SIZE = 7;

  public static Durability createProvisional(
      int archiveSize, Optional<Restart> restart, ViewRecord record) {
    ViewRecord first = record.withSecondCopy(archiveSize != 1);
    return new Durability(archiveSize, restart, false, first, false, List.of());
  }

  public long getGeneration() {
    return record.version().generation();
  }

  public Generation identifyGeneration() {
    return record.lineage().getGeneration(getGeneration());
  }

  /** Returns the position with index 0 in the current generation. */
  public MessagePosition getOrigin() {
    return identifyGeneration().createPosition(record.groupId(), 0);
  }

  public long getRevision() {
    return record.version().revision();
  }

  /** Returns the view in force, or the inherited views of a provisional generation. */
  public List<DurableView> getBaseViews() {
    return record.views().subList(0, record.views().size() - (prepared ? 1 : 0));
  }

  /**
   * Tells whether {@code generation} is an interrupted restart that no later one can restore. Each
   * restores the last inherited view's generation or a later one, and the first is the fallback of
   * a forced restart.
   */
  public boolean isSupersededAttempt(long generation) {
    List<DurableView> inherited = getBaseViews();
    return !inherited.isEmpty()
        && generation > inherited.getFirst().generation()
        && generation != inherited.getLast().generation()
        && generation < getGeneration();
  }

  /**
   * Tells whether {@code other} is of another history. That includes an earlier generation if it
   * made a message durable that the unforced restart did not recover.
   */
  public boolean divergesFrom(ViewRecord other) {
    Lineage own = record.lineage();
    Predicate<DurableView> exceedsRecoveredIndex =
        view ->
            own.findRecoveredIndex(other.lineage().getGeneration(view.generation()))
                .filter(recoveredIndex -> view.minIndex() > recoveredIndex)
                .isPresent();
    return other.divergesFrom(record)
        || (own.lastForcedNumber() == other.lineage().lastForcedNumber()
            && other.views().stream().anyMatch(exceedsRecoveredIndex));
  }

  /** Tells whether the last member has left or the group has stopped, so that no view follows. */
  public boolean isSealed() {
    return established && !record.soleVoters().isUnsealed();
  }

  public Optional<DurableView> getPreparedView() {
    return prepared ? Optional.of(record.views().getLast()) : Optional.empty();
  }

  public List<Peer> getArchiveMembers() {
    return established ? record.views().getFirst().archiveMembers() : List.of();
  }

  /** Returns the number of archive members in a group of one host that has enough members. */
  public int getMinArchiveSize() {
    return archiveSize == MemberConfig.AUTOMATIC_ARCHIVE_MEMBERS ? MIN_AUTOMATIC_SIZE : archiveSize;
  }

  /** Returns the number of archive members that should be chosen from {@code members}. */
  public int getArchiveSize(List<Peer> members, Zones zones) {
    if (archiveSize != MemberConfig.AUTOMATIC_ARCHIVE_MEMBERS) {
      return archiveSize;
    }
    long hostCount = members.stream().map(Peer::host).distinct().count();
    return zones.selectArchiveSize(
        members, MIN_AUTOMATIC_SIZE, Math.clamp(hostCount, MIN_AUTOMATIC_SIZE, MAX_AUTOMATIC_SIZE));
  }

  /** Returns the ids of the nominees, and of the archive members of every recorded view. */
  public Set<Long> collectArchivingIds() {
    Set<Long> ids = DurableView.collectIds(record.listArchiveMembers());
    ids.addAll(nomineeIds);
    return ids;
  }
}
