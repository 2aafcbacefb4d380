package org.baton.core.member.restart;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.member.join.SeedAddresses;
import org.baton.core.state.ViewRecord;
import org.baton.core.system.LocalMember;

/**
 * Chooses whom to ask. In a large group only the candidate or founder asks everyone, and the others
 * ask the archive members, which keeps the number of connections linear.
 */
final class Contacts {
  private static final int MAX_FULL_MESH_SIZE = 16;
  private static final int ROUNDS_PER_LOOKUP = 10;

  private final Peer self;
  private final SeedAddresses seeds;
  private final List<String> learnedAddresses;

  /** The advertised address of the member that has answered at each address of a seed. */
  private final Map<String, String> seedMembers = new HashMap<>();

  private Optional<Peer> pollSource = Optional.empty();
  private int roundCount;
  private int searchCount;
  private long nextSearchNanos = Long.MIN_VALUE;
  private boolean asksEveryone = true;

  Contacts(LocalMember local) {
    this.self = local.self();
    this.learnedAddresses = local.config().learnedSeeds();
    this.seeds =
        new SeedAddresses(
            local,
            local.config().seeds().stream().filter(it -> !learnedAddresses.contains(it)).toList());
  }

  /** Tells whether the last selection had every known address. */
  boolean asksEveryone() {
    return asksEveryone;
  }

  /** Returns the addresses that may be asked in this round. */
  Set<String> selectNext(RestartStatusTable table, boolean everyone, long nowNanos) {
    startRound();
    ViewRecord record = table.getRecord();
    Set<String> known = new LinkedHashSet<>(listSilentAddresses(table));
    known.addAll(learnedAddresses);
    Stream.of(record.listVoters(), record.formerArchiveMembers(), table.listMembers(_ -> true))
        .flatMap(List::stream)
        .forEach(member -> known.add(member.address()));

    // Connections open in this order, and a restart needs the archive members most.
    Set<String> selected = new LinkedHashSet<>();
    record.listArchiveMembers().forEach(member -> selected.add(member.address()));
    asksEveryone = everyone || known.size() <= MAX_FULL_MESH_SIZE;
    if (asksEveryone) {
      selected.addAll(known);
    } else if (nowNanos >= nextSearchNanos && !table.hasCoordinator()) {
      // The record may be outdated. Each member starts at another address.
      nextSearchNanos = nowNanos + table.computeTiming().intervalNanos();
      selected.add(List.copyOf(known).get(Math.floorMod(self.id() + searchCount++, known.size())));
    }
    table.listReferrals().forEach(member -> selected.add(member.address()));
    pollSource.ifPresent(member -> selected.add(member.address()));
    selected.remove(self.address());
    return selected;
  }

  /** Returns the addresses that a member without a record reports to in this round. */
  List<String> selectSeeds(Optional<Peer> candidate) {
    startRound();
    return roundCount % ROUNDS_PER_LOOKUP == 0
        ? Stream.of(
                seeds.listAddresses(),
                learnedAddresses,
                candidate.map(Peer::address).stream().toList())
            .flatMap(List::stream)
            .distinct()
            .toList()
        : List.of();
  }

  private void startRound() {
    if (roundCount++ % ROUNDS_PER_LOOKUP == 0) {
      seeds.resolveAll();
    }
  }

  /** The last member that has polled this one may be the only one at a known address. */
  void setPollSource(Peer member) {
    pollSource = Optional.of(member);
  }

  void recordSeedAnswer(String seedAddress, Peer member) {
    seedMembers.put(seedAddress, member.address());
  }

  /** Includes the seeds whose names do not resolve. */
  List<String> listSilentSeeds(RestartStatusTable table) {
    return Stream.concat(
            seeds.listUnresolved().stream(),
            seeds.listAwaitedAddresses(listSilentAddresses(table)::contains).stream())
        .toList();
  }

  /** Returns the addresses of seeds at which no member has answered lately. */
  List<String> listSilentAddresses(RestartStatusTable table) {
    return seeds.listAddresses().stream()
        .filter(address -> table.findMember(seedMembers.getOrDefault(address, address)).isEmpty())
        .toList();
  }
}
