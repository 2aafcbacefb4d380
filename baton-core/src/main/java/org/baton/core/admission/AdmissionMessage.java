package org.baton.core.admission;

import java.util.List;
import org.baton.api.Peer;

/** A joiner's request, and the answers that do not admit it. */
sealed interface AdmissionMessage {
  record Apply(boolean hasState) implements AdmissionMessage {}

  /**
   * The sender founds a group unless a seed knows of one. {@code seed} is its name for this one.
   */
  record Probe(String seed) implements AdmissionMessage {}

  /** {@code voters} are further members to ask, in case the leader and the seeds depart. */
  record Redirect(Peer leader, List<Peer> voters) implements AdmissionMessage {}

  /** A group exists, running or on disk, but the sender is not a member of it yet. */
  record Defer() implements AdmissionMessage {}

  /** The sender is a joiner that knows of no group, and will not found one. */
  record NoGroup(String seed) implements AdmissionMessage {}

  record Refuse(boolean evicted, String reason) implements AdmissionMessage {}
}
