package org.baton.core.service;

import java.util.Map;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.spi.Service;

/** What the nodes have reported in answer to this one's probes. */
public interface Statuses {
  Service<Statuses, Service.None, Service.None> SERVICE =
      Service.of(Statuses.class, Service.None.class, Service.None.class);

  /** Returns the last status of {@code node}, however old it is. */
  Optional<Status> findLastStatus(Peer node);

  /** Returns the recent statuses of the responsive nodes, in the order of the roster. */
  Map<Peer, Status> getFreshStatuses();

  /** Returns the last report of a member, however old it is. */
  Optional<ObservedMember> findLastReport(long memberId);

  /** Returns a member's report if it is part of a fresh status. */
  Optional<ObservedMember> findFreshReport(long memberId);
}
