package org.baton.core.member.restart;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.state.DurableView;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.MemberRecord;

/** The messages with which members find a running group, or agree to restart it. */
sealed interface RestartMessage {
  /** Returns the group that this message names, or 0. */
  default long getGroupId() {
    return switch (this) {
      case Inquiry inquiry -> inquiry.status().getGroupId();
      case Answer answer -> answer.status().getGroupId();
      case Proposal proposal -> proposal.record().groupId();
      default -> 0;
    };
  }

  /**
   * Asks for an answer. A waiting receiver promises {@code ballot} if it can.
   *
   * @param highestVersion the highest record that the inquirer has heard of
   * @param seedAddress the destination, if that is a seed whose member is still unknown
   */
  record Inquiry(
      RestartStatus status,
      Optional<ViewRecord.Version> highestVersion,
      Optional<MemberRecord.Ballot> ballot,
      Optional<String> seedAddress)
      implements RestartMessage {}

  /** {@code record} is the one on disk, if the inquirer knew only an earlier one. */
  record Answer(RestartStatus status, Optional<ViewRecord> record, Optional<String> seedAddress)
      implements RestartMessage {}

  /**
   * A waiting receiver syncs {@code record}. An archive member first copies {@code history}.
   *
   * @param assignedIds the identities that a directory has answered for by name, by the id of its
   *     running member
   * @param substituteIds the running members that copy {@code history} although they have no
   *     archive
   */
  record Proposal(
      ViewRecord record,
      PooledHistory history,
      Map<Long, List<Long>> assignedIds,
      List<Long> substituteIds)
      implements RestartMessage {
    boolean hasArchiveMember(Collection<Long> memberIds) {
      return listArchiveSets().stream()
          .flatMap(List::stream)
          .anyMatch(it -> memberIds.contains(it.id()));
    }

    private List<List<Peer>> listArchiveSets() {
      return record.views().stream()
          .filter(view -> view.generation() == history.generation().number())
          .map(DurableView::archiveMembers)
          .toList();
    }

    /** Tells whether every later restart finds this proposal in one of {@code directories}. */
    boolean isCommittedBy(List<List<Long>> directories) {
      return record.hasVoterMajorities(directories) && hasArchiveMajorities(directories);
    }

    /**
     * Tells whether {@code holders}, which have the record and the history, replace the archive
     * majorities. Every later restart hears two directories of a majority of the voters.
     */
    boolean isCommittedByHolders(List<List<Long>> holders) {
      return record.views().stream().anyMatch(view -> view.voters().size() > 1)
          && record.hasVoterMajorities(holders);
    }

    boolean hasArchiveMajorities(List<List<Long>> directories) {
      return listArchiveSets().stream()
          .allMatch(it -> DurableView.hasDirectoryMajority(it, directories));
    }
  }

  /** A stalled receiver should terminate, so that its data directory can take part in a restart. */
  record Stop() implements RestartMessage {}
}
