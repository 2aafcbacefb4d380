package org.baton.core.service;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.baton.core.block.SealedRun;
import org.baton.core.slot.Position;
import org.baton.core.state.Membership;
import org.baton.spi.Service;

/** What the node side observes of this node's own members. */
public interface NodeMembers {
  Service<NodeMembers, Service.None, Events> SERVICE =
      Service.of(NodeMembers.class, Service.None.class, Events.class);

  /** Returns the id of the member in this process, which the group may have removed. */
  long getDelegateId();

  /** Tells whether the group knows of this term. Until then, the node runs no swappable module. */
  boolean isTermRecorded(Membership membership);

  MemberReport getDelegateReport();

  /** Returns the ids of the voters and then the learners, as of the last state with this node. */
  List<Long> listMemberIds();

  /** Returns the last report of a member, however old it is. */
  Optional<MemberReport> findReport(long memberId);

  /** Returns the existing reports of {@link #listMemberIds}. */
  List<MemberReport> listReports();

  /**
   * Returns the time since a member's last heartbeat, which is 0 for the delegate and {@link
   * Long#MAX_VALUE} after an exit.
   */
  long getSilenceNanos(long memberId);

  /** Tells whether a member is known to have terminated or crashed. */
  boolean hasExited(long memberId);

  /**
   * Returns how long a learner has been in this node without having been found attached to it. It
   * counts as exited here, but may be applying for another node.
   */
  OptionalLong findDetachedNanos(long memberId);

  /**
   * Returns the last slot that the delegate has consumed. Followers pin their blocks in the log.
   */
  long getReleasedSlot();

  /** Returns the size of the undurable blocks that the node's log can hold, or Long.MAX_VALUE. */
  long getMaxUndurableBytes();

  /**
   * Returns how many of this node's voters acknowledge a slot that it holds, by being seen running.
   * Until the slot is decided, {@link Events#onAcknowledged} reports any higher count.
   */
  int countAcknowledgements(Position slot);

  /**
   * Takes what the followers have sent, within the turn's budget. The caller releases the runs.
   * Unless there are none, the caller must ask again, because the followers do not signal
   * meanwhile.
   */
  List<SealedRun> takeFollowerRuns();

  /**
   * Returns the median time that the followers take to read the log after a wake-up, or 0 if there
   * are none. It grows when they wait for CPUs.
   */
  long getWakeUpNanos();

  /** The notifications. */
  interface Events {
    void onRequest(long memberId, NodeRequest request);

    default void onAcknowledged(Position slot, int voterCount) {}
  }
}
