package org.baton.core.node.view;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.core.state.Membership;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;

final class EvictedMembersTest {
  private static final int MAX_COUNT = 4;
  private static final Peer LEADER = createPeer(1);
  private static final Peer SILENT = createPeer(2);

  private final EvictedMembers evictedMembers = new EvictedMembers();
  private long nowNanos;

  @Test
  void refusingAddressesTakeTurnsAndDelayNoOtherPoll() {
    List<Peer> evicted = evictAndPoll(400);

    List<Peer> polls = collectPolls(evicted, 100);

    assertThat(Collections.frequency(polls, SILENT)).isEqualTo(20);
    assertThat(polls).containsAll(evicted).hasSize(20 + 100 * MAX_COUNT);
  }

  @Test
  void refusedHandshakeEndsThePollsOnlyAfterARefusedConnection() {
    List<Peer> evicted = List.of(SILENT, createPeer(3));
    collectPolls(evicted, 1);

    evicted.forEach(evictedMembers::recordRefusedHandshake);
    evictedMembers.recordRefusedConnection(evicted.getLast(), nowNanos);

    assertThat(collectPolls(evicted, 20)).containsOnly(SILENT);
  }

  @Test
  @KnownIssue(
      value = "H74: more than 40 refusing addresses take turns for over 10 s",
      failure = "Expecting ArrayList: \\[m.*\\] to contain: .* could not find .*")
  void everyRefusingAddressIsPolledWithinTenSeconds() {
    List<Peer> evicted = evictAndPoll(41);

    assertThat(collectPolls(evicted, 10)).containsAll(evicted);
  }

  /** Returns {@link #SILENT} and {@code refusingCount} others, each polled at least once. */
  private List<Peer> evictAndPoll(int refusingCount) {
    List<Peer> evicted =
        LongStream.rangeClosed(SILENT.id(), SILENT.id() + refusingCount)
            .mapToObj(EvictedMembersTest::createPeer)
            .toList();
    collectPolls(evicted, 200);
    return evicted;
  }

  /** Searches once a second. Every polled member except {@link #SILENT} refuses the connection. */
  private List<Peer> collectPolls(List<Peer> evicted, int searchCount) {
    List<Departure> departures =
        evicted.stream().map(it -> new Departure(it, false, "silent", 0)).toList();
    var roles = new Roles(List.of(LEADER), List.of());
    var membership = new Membership(1, List.of(LEADER), List.of(), roles, departures, List.of());
    List<Peer> polls = new ArrayList<>();
    for (int count = 0; count < searchCount; count++) {
      nowNanos += SECONDS.toNanos(1);
      for (Peer member : evictedMembers.takeDueMembers(membership, MAX_COUNT, nowNanos)) {
        polls.add(member);
        if (!member.equals(SILENT)) {
          evictedMembers.recordRefusedConnection(member, nowNanos);
        }
      }
    }
    return polls;
  }

  private static Peer createPeer(long id) {
    return new Peer(id, "m" + id, "host" + id, "host" + id + ":7800", 0);
  }
}
