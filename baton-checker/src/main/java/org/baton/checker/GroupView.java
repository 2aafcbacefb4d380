package org.baton.checker;

import java.util.Set;

/** A view, with the member that installed it first and the time at which it did. */
public record GroupView(long id, Set<Long> memberIds, long timeNanos, Incarnation installer) {
  long getGeneration() {
    return installer.getGeneration();
  }

  boolean isMajority(Set<Long> ids) {
    return 2 * ids.stream().filter(memberIds::contains).count() > memberIds.size();
  }

  public boolean contains(Incarnation member) {
    return memberIds.contains(member.getId());
  }
}
