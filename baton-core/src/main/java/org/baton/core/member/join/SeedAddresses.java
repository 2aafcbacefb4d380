package org.baton.core.member.join;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.system.LocalMember;

/** The addresses behind a member's seeds, other than its own. One name can have many. */
public final class SeedAddresses {
  private final Network network;
  private final String ownAddress;
  private final List<String> seeds;
  private final Map<String, List<String>> resolvedAddresses = new HashMap<>();
  private final Set<String> pendingLookups = new HashSet<>();

  public SeedAddresses(LocalMember local, List<String> seeds) {
    this.network = local.platform().getNetwork();
    this.ownAddress = local.self().address();
    this.seeds = seeds.stream().distinct().filter(it -> !it.equals(ownAddress)).toList();
  }

  /** Returns the destination that stands for whichever member listens at {@code address}. */
  public static Peer createDestination(String address) {
    return new Peer(Network.ANY_ID, address, address, address);
  }

  /** Starts a lookup of every seed. */
  public void resolveAll() {
    seeds.forEach(seed -> resolveSeed(seed, () -> {}));
  }

  /** Returns the addresses of all seeds, as of their latest lookups. */
  public List<String> listAddresses() {
    return seeds.stream().flatMap(seed -> listAddresses(seed).stream()).distinct().toList();
  }

  List<String> listAddresses(String seed) {
    List<String> ownAddresses = getResolved(ownAddress);
    return getResolved(seed).stream().filter(it -> !ownAddresses.contains(it)).toList();
  }

  /**
   * Returns the addresses that are {@code isSilent}, except those of a seed whose larger address
   * family has answered. A machine with an IPv4 and an IPv6 address may listen on only one.
   */
  public List<String> listAwaitedAddresses(Predicate<String> isSilent) {
    Set<String> awaited = new LinkedHashSet<>();
    for (String seed : seeds) {
      List<String> silent = listAddresses(seed).stream().filter(isSilent).toList();
      List<String> resolved = getResolved(seed);
      if (resolved.stream()
          .collect(Collectors.groupingBy(address -> address.startsWith("[")))
          .values()
          .stream()
          .noneMatch(
              family ->
                  2 * family.size() >= resolved.size() && Collections.disjoint(family, silent))) {
        awaited.addAll(silent);
      }
    }
    return List.copyOf(awaited);
  }

  /** Returns the seeds that have had no lookup yet, or whose latest lookup failed. */
  public List<String> listUnresolved() {
    return seeds.stream().filter(seed -> getResolved(seed).isEmpty()).toList();
  }

  List<String> getSeeds() {
    return seeds;
  }

  /** Does nothing while an earlier lookup of {@code seed} is pending. */
  void resolveSeed(String seed, Runnable onResolved) {
    if (getResolved(ownAddress).isEmpty()) {
      startLookup(ownAddress, () -> {});
    }
    startLookup(seed, onResolved);
  }

  /** Names {@code address} along with the seed that it belongs to. */
  String describeAddress(String address) {
    return seeds.stream()
        .filter(seed -> !seed.equals(address) && getResolved(seed).contains(address))
        .findFirst()
        .map(seed -> seed + " at " + address)
        .orElse(address);
  }

  private void startLookup(String name, Runnable onResolved) {
    if (pendingLookups.add(name)) {
      network.resolveAddress(
          name,
          addresses -> {
            pendingLookups.remove(name);
            resolvedAddresses.put(name, addresses);
            onResolved.run();
          });
    }
  }

  private List<String> getResolved(String name) {
    return resolvedAddresses.getOrDefault(name, List.of());
  }
}
