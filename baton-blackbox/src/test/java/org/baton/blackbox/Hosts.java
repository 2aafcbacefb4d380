package org.baton.blackbox;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Assigns clients to hosts, round robin. The clients of a host share memory and a network. */
record Hosts(int clientCount, int hostCount) {
  Hosts {
    if (clientCount < 5 || hostCount < 1 || hostCount > clientCount) {
      throw new IllegalArgumentException(
          "--clients %d must be at least 5, and --hosts %d from 1 to that number"
              .formatted(clientCount, hostCount));
    }
  }

  /**
   * Replaces each null count. An odd seed selects 5 to 9 clients on a host each, and an even one 8
   * to 12 clients on 3 to 5 hosts.
   */
  static Hosts selectHosts(long seed, Integer clientCount, Integer hostCount) {
    boolean shared = seed % 2 == 0;
    int clients = requireNonNullElse(clientCount, (shared ? 8 : 5) + Math.floorMod(seed, 5));
    return new Hosts(
        clients, requireNonNullElse(hostCount, shared ? 3 + Math.floorMod(seed, 3) : clients));
  }

  int getHost(int client) {
    return client % hostCount;
  }

  int getMaxClientsPerHost() {
    return Math.ceilDiv(clientCount, hostCount);
  }

  List<Integer> listHosts(Collection<Integer> clients) {
    return clients.stream().map(this::getHost).distinct().toList();
  }

  /** Returns all clients on the hosts of {@code clients}, grouped by host. */
  List<Integer> listColocated(Collection<Integer> clients) {
    return listHosts(clients).stream().flatMap(host -> listClients(host).stream()).toList();
  }

  /**
   * Splits the hosts of {@code clients} into sides, and returns each side's clients. A side has at
   * most {@code maxClientCount} of them, or one host.
   */
  List<List<Integer>> splitHosts(Collection<Integer> clients, int maxClientCount) {
    List<List<Integer>> sides = new ArrayList<>();
    for (int host : listHosts(clients)) {
      if (sides.isEmpty() || sides.getLast().size() + listClients(host).size() > maxClientCount) {
        sides.add(new ArrayList<>());
      }
      sides.getLast().addAll(listClients(host));
    }
    return sides;
  }

  private List<Integer> listClients(int host) {
    return Stream.iterate(host, client -> client < clientCount, client -> client + hostCount)
        .toList();
  }
}
