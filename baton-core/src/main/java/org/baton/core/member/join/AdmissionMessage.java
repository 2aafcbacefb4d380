package org.baton.core.member.join;

import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.member.service.OwnNode;
import org.baton.core.platform.Release;
import org.baton.core.service.NodeChoice;
import org.baton.spi.codec.Since;

/**
 * The requests of joiners and founders, and the answers that do not admit them. An {@code address}
 * is the one to which the request was sent.
 */
sealed interface AdmissionMessage {
  /**
   * Asks for admission.
   *
   * @param groupId see {@link GroupSelection}
   * @param previousMemberId the sender's last incarnation in its group, or 0
   */
  record Apply(
      String address,
      boolean hasState,
      Optional<Long> groupId,
      NodeChoice choice,
      FoundingSettings settings,
      Release release,
      @Since(3) long previousMemberId)
      implements AdmissionMessage {}

  /**
   * {@code voters} are further members to ask, in case the leader and the seeds depart.
   *
   * @param isFounding the group has no view yet, so a crash may undo it
   */
  record Redirect(Peer leader, List<Peer> voters, boolean isFounding) implements AdmissionMessage {}

  /** A group exists, running or on disk, but the sender is not a member of it yet. */
  record Defer() implements AdmissionMessage {}

  /** The sender's group has the joiner's group name, but not its {@code groupId}. */
  record OtherGroup(String address) implements AdmissionMessage {}

  record Refuse(boolean evicted, String reason) implements AdmissionMessage {}

  /** Sent to the sender's own advertised address. */
  record CheckAddress() implements AdmissionMessage {}

  /** The sender has received another member's {@link CheckAddress}. */
  record AddressInUse() implements AdmissionMessage {}

  /** Asks for a promise of {@code ballot}, and to record {@code founder} if that is present. */
  record FoundingRequest(String address, FoundingRecord.Ballot ballot, Optional<Peer> founder)
      implements AdmissionMessage {}

  /** The sender knows of no history, and has synced {@code record}. */
  record FoundingReply(String address, FoundingRecord record) implements AdmissionMessage {}

  /**
   * The leader's answer to a joiner without a suitable node. See {@link OwnNode#selectNode}.
   *
   * @param rejectedNodeId the node that the application has named, or 0
   */
  record SelectNode(long epoch, long nodeId, @Since(3) long rejectedNodeId)
      implements AdmissionMessage {}
}
