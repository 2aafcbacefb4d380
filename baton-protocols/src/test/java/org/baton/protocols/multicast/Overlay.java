package org.baton.protocols.multicast;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.protocols.TestGroup;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;

/** The {@link Routes} of all members of a group, along which a test traces blocks. */
final class Overlay {
  /** One transmission, which is {@code depth} hops from the writer. */
  record Hop(Peer source, Peer destination, int depth) {}

  /** A multiple of the tested grid widths, so that every column is used equally often. */
  private static final int BLOCKS_PER_WRITER = 160;

  private final Map<Peer, Routes> routes = new LinkedHashMap<>();

  Overlay(TestGroup group, Function<Roster, Routes> factory) {
    group
        .getMembers()
        .forEach(member -> routes.put(member, factory.apply(group.createRoster(member))));
  }

  Routes getRoutes(Peer member) {
    return routes.get(member);
  }

  List<Peer> getWriters() {
    return routes.values().iterator().next().getWriters();
  }

  List<Hop> traceBlock(Peer writer, long sequence) {
    BlockId block = new BlockId(writer.id(), sequence);
    int route = getRoutes(writer).chooseRoute(block);
    List<Hop> hops = new ArrayList<>(List.of(new Hop(writer, writer, 0)));
    Set<Peer> reached = new HashSet<>();
    for (int index = 0; index < hops.size(); index++) {
      Hop hop = hops.get(index);
      if (reached.add(hop.destination())) {
        for (Peer next : getRoutes(hop.destination()).getDestinations(writer, route)) {
          hops.add(new Hop(hop.destination(), next, hop.depth() + 1));
        }
      }
    }
    return hops.subList(1, hops.size());
  }

  /** Traces an equal number of blocks from each writer. */
  List<Hop> traceAllLanes() {
    List<Hop> hops = new ArrayList<>();
    for (Peer writer : getWriters()) {
      for (int sequence = 1; sequence <= BLOCKS_PER_WRITER; sequence++) {
        hops.addAll(traceBlock(writer, sequence));
      }
    }
    return hops;
  }

  Set<Set<Peer>> getLinks() {
    return traceAllLanes().stream()
        .map(hop -> Set.of(hop.source(), hop.destination()))
        .collect(Collectors.toSet());
  }

  long getMaxLinkCount() {
    return getMaxCount(getLinks().stream().flatMap(Set::stream));
  }

  /** Returns the most bytes that a member sends for each byte that it receives. */
  double getMaxUploadRatio() {
    return (double) getMaxCount(traceAllLanes().stream().map(Hop::source))
        / (BLOCKS_PER_WRITER * getWriters().size());
  }

  /** Returns the most links that any member has here but not in {@code previous}. */
  long getMaxNewLinkCount(Overlay previous) {
    return routes.keySet().stream()
        .mapToLong(
            member -> {
              Set<Peer> neighbors = new HashSet<>(getRoutes(member).streamNeighbors().toList());
              previous.getRoutes(member).streamNeighbors().forEach(neighbors::remove);
              return neighbors.size();
            })
        .max()
        .orElseThrow();
  }

  private static long getMaxCount(Stream<Peer> members) {
    return Collections.max(
        members.collect(Collectors.groupingBy(member -> member, Collectors.counting())).values());
  }
}
