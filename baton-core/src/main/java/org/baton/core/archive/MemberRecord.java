package org.baton.core.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.baton.core.archive.storage.RecordFiles;
import org.baton.core.platform.Disk;
import org.baton.core.state.DurableView;
import org.baton.core.state.ViewRecord;
import org.baton.core.system.VersionedCodec;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;

/**
 * What a data directory knows apart from its archive.
 *
 * @param hasState whether the group's applications have state
 * @param memberIds the members that have used this directory, oldest first
 * @param promise the highest restart to which the earlier ones of them have agreed
 */
public record MemberRecord(
    String group, boolean hasState, List<Long> memberIds, Ballot promise, ViewRecord view) {
  private static final byte FORMAT_VERSION = 4;
  private static final String FILE_NAME = "view";
  private static final VersionedCodec<MemberRecord> CODEC =
      new VersionedCodec<>("member record", FORMAT_VERSION, Codec.of(MemberRecord.class));

  /** An identity that no view lists is kept this long, in case a restart inherits an older view. */
  private static final int RECENT_ID_COUNT = 8;

  /** One member's attempt to start a generation. */
  public record Ballot(long generation, long founderId) {}

  static MemberRecord create(String group, boolean hasState, long memberId, ViewRecord view) {
    return new MemberRecord(group, hasState, List.of(memberId), new Ballot(0, 0), view);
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

  MemberRecord write(Disk disk) throws IOException {
    RecordFiles.write(disk, FILE_NAME, CODEC.encode(this));
    return this;
  }

  /** Returns the generation that a new ballot must exceed. */
  public long getFencedGeneration() {
    return Math.max(promise.generation(), view.version().generation());
  }

  MemberRecord withPromise(Ballot ballot) {
    return new MemberRecord(group, hasState, memberIds, ballot, view);
  }

  MemberRecord withView(long memberId, ViewRecord next) {
    List<Long> ids = new ArrayList<>(memberIds);
    if (!ids.contains(memberId)) {
      ids.add(memberId);
    }
    if (ids.size() > RECENT_ID_COUNT) {
      List<Long> listedIds = new ArrayList<>(DurableView.listIds(next.listVoters()));
      listedIds.addAll(DurableView.listIds(next.listArchiveMembers()));
      ids.subList(0, ids.size() - RECENT_ID_COUNT).retainAll(listedIds);
    }
    return new MemberRecord(group, hasState, List.copyOf(ids), promise, next);
  }
}
