package org.baton.core.member.restart;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.state.Quorums;

/**
 * How the data directories of a view's voters, or of its archive members, have answered.
 *
 * @param intact their directories show no fault, but one may be truncated or an old copy
 * @param faulty their directories are empty, damaged, unwritable or older than the member
 */
record Tally(List<Peer> intact, List<Peer> faulty, List<Peer> silent) {
  /** {@code matches} is a result of {@link DirectoryMatching}. A match by name is faulty. */
  static Tally countAnswers(
      List<Peer> members,
      Map<Peer, RestartStatusTable.Entry> matches,
      Predicate<RestartStatus> hasAnswered,
      Predicate<RestartStatus> isIntact) {
    Tally tally = new Tally(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Peer member : members) {
      RestartStatusTable.Entry match = matches.get(member);
      if (match == null || !hasAnswered.test(match.status())) {
        tally.silent.add(member);
      } else if (match.status().getMemberIds().contains(member.id())
          && isIntact.test(match.status())) {
        tally.intact.add(member);
      } else {
        tally.faulty.add(member);
      }
    }
    return tally;
  }

  boolean hasHostMargin() {
    List<Peer> tolerated = Quorums.listLargestHost(faulty);
    int absentCount = silent.size() + faulty.size() - tolerated.size();
    List<Peer> answering = Stream.concat(intact.stream(), tolerated.stream()).toList();
    return Quorums.hasHostMargin(absentCount, answering);
  }

  /** Tells whether all have answered, and the faulty ones are on one host and no majority. */
  boolean isComplete() {
    return silent.isEmpty()
        && Quorums.listLargestHost(faulty).size() == faulty.size()
        && faulty.size() < getMajority();
  }

  boolean hasArchiveMargin() {
    return Quorums.hasArchiveMargin(silent.size(), faulty.size(), countMembers());
  }

  /** Tells whether the intact directories would be no majority even with all silent ones. */
  boolean hasLostMajority() {
    return intact.size() + silent.size() < getMajority();
  }

  List<Peer> listMissing() {
    return Stream.concat(silent.stream(), faulty.stream()).toList();
  }

  private int getMajority() {
    return Quorums.getMajoritySize(countMembers());
  }

  private int countMembers() {
    return intact.size() + faulty.size() + silent.size();
  }
}
