package org.baton.core.member.join;

import java.util.Optional;
import org.baton.api.Peer;

/**
 * What a member without a history has told founders.
 *
 * @param founder the incarnation that began to found the group. It is never replaced, because that
 *     group may have accepted messages
 * @param isOwn {@code founder} used this data directory, so a later incarnation may continue
 */
record FoundingRecord(Ballot promise, Optional<Peer> founder, boolean isOwn) {
  static final FoundingRecord EMPTY = new FoundingRecord(new Ballot(0, 0), Optional.empty(), false);

  /** One attempt to found a group. */
  record Ballot(long number, long memberId) {
    boolean isAfter(Ballot other) {
      return number != other.number ? number > other.number : memberId > other.memberId;
    }
  }

  /** Returns the record that follows from {@code request}. */
  FoundingRecord applyRequest(AdmissionMessage.FoundingRequest request, boolean isOwnRequest) {
    if (promise.isAfter(request.ballot())) {
      return this;
    }
    return founder.isPresent() || request.founder().isEmpty()
        ? new FoundingRecord(request.ballot(), founder, isOwn)
        : new FoundingRecord(request.ballot(), request.founder(), isOwnRequest);
  }
}
