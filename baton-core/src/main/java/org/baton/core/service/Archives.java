package org.baton.core.service;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.baton.api.ArchiveMember;
import org.baton.core.state.ArchivePosition;
import org.baton.spi.Service;

/**
 * What this node knows about the group's archives. A slot is durable once a majority of the archive
 * members have synced it. In a memory-only group, every executed slot counts as durable.
 */
public interface Archives {
  Service<Archives, Service.None, Events> SERVICE =
      Service.of(Archives.class, Service.None.class, Events.class);

  /** The slots of {@code generation} up to {@code position} are durable. */
  record DurablePoint(long generation, ArchivePosition position) {}

  DurablePoint getDurablePoint();

  /** Takes another member's knowledge. A removed member executes no further report. */
  void learnDurablePoint(DurablePoint point);

  /**
   * Returns the end of the slots that any node may have found durable without the prepared view's
   * archives, or this node's durable point if that is later. See model/durable.pml.
   */
  ArchivePosition getHandoverPosition();

  /** Submits the reports that no slot has yet. Called on the leader. */
  void submitReports();

  /** Tells whether an archiving member has yet to write its first snapshot. */
  boolean isRebuilding();

  /** Returns the ids of the archiving members whose state meets {@code condition}. */
  Set<Long> listMemberIds(Predicate<ArchiveMember.State> condition);

  /** Returns the ids of the archiving members that have synced {@link #getHandoverPosition}. */
  Set<Long> listCaughtUpIds();

  List<ArchiveMember> describeMembers();

  /** The notifications. */
  interface Events {
    /** The first slot of {@code epoch} is durable, so the group needs no member that has left. */
    void onEpochDurable(long epoch);
  }
}
