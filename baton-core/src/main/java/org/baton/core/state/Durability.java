package org.baton.core.state;

import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.api.Restart;

/**
 * What the group keeps on disk, and where.
 *
 * <p>A generation starts out provisional. Its record lists the views that it inherited, it
 * announces no view, and nobody can send. It is established when its first own view is committed.
 *
 * @param archiveSize the number of archive members in a group that is large enough
 * @param preparedPoint present while the last view of {@code record} is prepared but not committed:
 *     the point of the log at which it was prepared
 * @param nomineeIds the members that should be the archive members, and therefore archive already
 */
public record Durability(
    int archiveSize,
    Optional<Restart> restart,
    boolean established,
    ViewRecord record,
    Optional<SyncPoint> preparedPoint,
    List<Long> nomineeIds) {

  public static Durability createProvisional(
      int archiveSize, Optional<Restart> restart, ViewRecord record) {
    return new Durability(archiveSize, restart, false, record, Optional.empty(), List.of());
  }

  public long getGeneration() {
    return record.version().generation();
  }

  public long getRevision() {
    return record.version().revision();
  }

  /** Returns the view in force, or the inherited views of a provisional generation. */
  public List<DurableView> getBaseViews() {
    return record.views().subList(0, record.views().size() - (preparedPoint.isPresent() ? 1 : 0));
  }

  public Optional<DurableView> getPreparedView() {
    return preparedPoint.map(_ -> record.views().getLast());
  }

  public List<Peer> getArchiveMembers() {
    return established ? record.views().getFirst().archiveMembers() : List.of();
  }

  public boolean shouldArchive(Peer member) {
    return nomineeIds.contains(member.id())
        || record.views().stream().anyMatch(view -> view.archiveMembers().contains(member));
  }
}
