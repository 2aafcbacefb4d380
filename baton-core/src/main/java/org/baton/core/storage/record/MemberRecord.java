package org.baton.core.storage.record;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.core.platform.Disk;
import org.baton.core.platform.Release;
import org.baton.core.state.DurableView;
import org.baton.core.state.GroupState;
import org.baton.core.state.SoleVoters;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.segment.RecordFiles;
import org.baton.core.system.LocalMember;
import org.baton.core.system.VersionedCodec;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;

/**
 * What a data directory knows apart from its archive.
 *
 * @param hasState whether the group's applications have state
 * @param memberIds the members that have used this directory, oldest first
 * @param promise the highest restart to which the earlier ones of them have agreed
 * @param hasUnverifiedFiles ignored. Release 0.3.0 stored it, so later fields must follow it
 * @param level the highest feature level at which a member has used this directory
 */
public record MemberRecord(
    String group,
    boolean hasState,
    List<Long> memberIds,
    Ballot promise,
    ViewRecord view,
    Optional<ForcedRestart> forcedRestart,
    boolean hasUnverifiedFiles,
    int level) {
  private static final byte FORMAT_VERSION = 4;
  public static final String FILE_NAME = "view";
  private static final VersionedCodec<MemberRecord> CODEC =
      new VersionedCodec<>("member record", FORMAT_VERSION, Codec.of(MemberRecord.class));

  /** An identity that no view lists is kept this long, in case a restart inherits an older view. */
  private static final int RECENT_ID_COUNT = 8;

  /** One member's attempt to start a generation. */
  public record Ballot(long generation, long founderId) {}

  /**
   * A generation that this directory's member has forced, and in which it is the only voter. If the
   * restart was interrupted, the next start reverts to {@code replacedView}.
   */
  public record ForcedRestart(long generation, long recoveredIndex, ViewRecord replacedView) {
    /** Tells whether {@code version} shows that the missing members have restarted on their own. */
    public boolean conflictsWith(ViewRecord.Version version) {
      return version.generation() > replacedView.version().generation()
          && version.generation() < generation;
    }
  }

  public MemberRecord {
    level = Math.max(level, Release.FIRST_LEVEL);
  }

  /** Creates a record without identities. */
  public static MemberRecord create(LocalMember local, ViewRecord view) {
    return new MemberRecord(
        local.config().group(),
        local.hasState(),
        List.of(),
        new Ballot(0, 0),
        view,
        Optional.empty(),
        false,
        Release.FIRST_LEVEL);
  }

  public static Optional<MemberRecord> read(Disk disk) throws IOException {
    Optional<byte[]> content = RecordFiles.read(disk, FILE_NAME);
    try {
      return content.map(MemberRecord::decode);
    } catch (MalformedMessageException e) {
      throw new IOException("the file '" + FILE_NAME + "' is unreadable: " + e.getMessage(), e);
    }
  }

  private static MemberRecord decode(byte[] content) {
    return V2Migration.isMemberRecord(content)
        ? V2Migration.decodeMemberRecord(content)
        : CODEC.decode(content);
  }

  public MemberRecord write(Disk disk) throws IOException {
    RecordFiles.write(disk, FILE_NAME, CODEC.encode(this));
    return this;
  }

  /** Returns the generation that a new ballot must exceed. */
  public long getFencedGeneration() {
    return Math.max(promise.generation(), view.version().generation());
  }

  /** Returns the newest of this directory's identities that its view record describes. */
  public Optional<Peer> findOwner() {
    return Stream.of(view.listVoters(), view.listArchiveMembers(), view.departed())
        .flatMap(List::stream)
        .filter(member -> memberIds.contains(member.id()))
        .max(Comparator.comparingInt(member -> memberIds.indexOf(member.id())));
  }

  /**
   * Empty for a record without identities, whose {@code hasState} no other member has confirmed.
   */
  public Optional<Boolean> findHasState() {
    return memberIds.isEmpty() ? Optional.empty() : Optional.of(hasState);
  }

  /**
   * Derives {@link SoleVoters#needsSecondCopy}, which release 0.3.0 left unset after a founding or
   * a force, and which earlier ones lack.
   *
   * @param state that of the directory's last snapshot
   */
  public MemberRecord inferSecondCopy(GroupState state) {
    return state.durability().orElseThrow().archiveSize() != 1
        ? new MemberRecord(
            group,
            hasState,
            memberIds,
            promise,
            view.withSecondCopy(true),
            forcedRestart,
            hasUnverifiedFiles,
            level)
        : this;
  }

  public MemberRecord dropIdsUpTo(long memberId) {
    List<Long> laterIds = memberIds.subList(memberIds.indexOf(memberId) + 1, memberIds.size());
    return new MemberRecord(
        group,
        hasState,
        List.copyOf(laterIds),
        promise,
        view,
        forcedRestart,
        hasUnverifiedFiles,
        level);
  }

  public MemberRecord withPromise(Ballot ballot) {
    return new MemberRecord(
        group, hasState, memberIds, ballot, view, forcedRestart, hasUnverifiedFiles, level);
  }

  public MemberRecord raiseLevel(int minLevel) {
    return new MemberRecord(
        group,
        hasState,
        memberIds,
        promise,
        view,
        forcedRestart,
        hasUnverifiedFiles,
        Math.max(level, minLevel));
  }

  public MemberRecord beginForcedRestart(Restart restart) {
    ForcedRestart forced = new ForcedRestart(restart.generation(), restart.recoveredIndex(), view);
    return new MemberRecord(
        group, hasState, memberIds, promise, view, Optional.of(forced), hasUnverifiedFiles, level);
  }

  public MemberRecord revertForcedRestart() {
    ViewRecord replaced = forcedRestart.orElseThrow().replacedView();
    return new MemberRecord(
        group, hasState, memberIds, promise, replaced, Optional.empty(), hasUnverifiedFiles, level);
  }

  public MemberRecord withView(List<Long> addedIds, ViewRecord next) {
    List<Long> ids = new ArrayList<>(memberIds);
    ids.removeAll(addedIds);
    ids.addAll(addedIds);
    if (ids.size() > RECENT_ID_COUNT) {
      List<Long> listedIds = new ArrayList<>(DurableView.listIds(next.listVoters()));
      listedIds.addAll(DurableView.listIds(next.listArchiveMembers()));
      // The oldest identity stays, because it identifies the directory and its backups.
      ids.subList(1, ids.size() - RECENT_ID_COUNT).retainAll(listedIds);
    }
    Optional<ForcedRestart> forced =
        forcedRestart.filter(
            it -> it.generation() == next.version().generation() && next.listVoters().size() == 1);

    return new MemberRecord(
        group, hasState, List.copyOf(ids), promise, next, forced, hasUnverifiedFiles, level);
  }
}
