package org.baton.protocols.multicast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.baton.api.Peer;
import org.baton.protocols.Rosters;
import org.baton.protocols.TestGroup;
import org.baton.protocols.multicast.Overlay.Hop;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoutesTest {
  private static Overlay createOverlay(String name, TestGroup group) {
    return new Overlay(
        group,
        roster ->
            switch (name) {
              case "striped-tree" -> new StripedTreeRoutes(roster, 8);

              case "grid" -> new GridRoutes(roster, 8);
              default -> new MeshRoutes(roster);
            });
  }

  @Provide
  Arbitrary<TestGroup> groups() {
    return TestGroup.generateGroups(160);
  }

  @Provide
  Arbitrary<String> names() {
    return Arbitraries.of("striped-tree", "grid", "mesh");
  }

  @Property(tries = 150)
  void blockOfAnyVoterReachesEachMemberOnceThroughEligibleRelays(
      @ForAll("names") String name,
      @ForAll("groups") TestGroup group,
      @ForAll @IntRange(min = 1, max = 64) int sequence) {
    Overlay overlay = createOverlay(name, group);
    Roster roster = group.createRoster(group.roles().leader());

    for (Peer writer : group.voters()) {
      List<Hop> hops = overlay.traceBlock(writer, sequence);
      assertThat(hops.stream().map(hop -> roster.getRank(hop.destination().id())).sorted())
          .isEqualTo(
              Rosters.exclude(group.getMembers(), writer.id()).stream()
                  .map(member -> roster.getRank(member.id()))
                  .toList());
      assertThat(hops)
          .allMatch(hop -> hop.source().equals(writer) || roster.isEligible(hop.source()));
      Routes routes = overlay.getRoutes(writer);
      int route = routes.chooseRoute(new BlockId(writer.id(), sequence));
      assertThat(hops)
          .allMatch(
              hop -> hop.source().equals(writer) || routes.isRelay(hop.source(), writer, route));
    }
  }

  @Property(tries = 100)
  void stripesAreDisjointInALargeGroupAndEvenInASmallOne(@ForAll("groups") TestGroup group) {
    Overlay overlay = createOverlay("striped-tree", group);
    List<List<Peer>> sourcesByStripe =
        overlay.getWriters().stream()
            .map(writer -> overlay.traceBlock(writer, 1).stream().map(Hop::source).toList())
            .toList();
    List<Peer> sources = sourcesByStripe.stream().flatMap(List::stream).toList();

    if (!Roster.isFullyConnected(group.getMembers().size())) {
      assertThat(sourcesByStripe.stream().flatMap(it -> it.stream().distinct()))
          .doesNotHaveDuplicates();
    } else if (group.voters().size() < 36) {
      int eligibleCount = group.voters().size() - group.roles().demoted().size();
      assertThat(sources)
          .allMatch(
              it ->
                  Collections.frequency(sources, it)
                      <= Math.ceilDiv(sources.size(), eligibleCount));
    }
  }

  @Property(tries = 50)
  void writersAreEligible(@ForAll("groups") TestGroup group) {
    Roster roster = group.createRoster(group.roles().leader());
    for (String name : List.of("striped-tree", "grid", "mesh")) {
      Overlay overlay = createOverlay(name, group);

      assertThat(overlay.getWriters())
          .isNotEmpty()
          .doesNotHaveDuplicates()
          .allMatch(roster::isEligible);
    }
  }

  @Property(tries = 30)
  void bothEndsOfEachLinkDeclareIt(
      @ForAll("names") String name, @ForAll("groups") TestGroup group) {
    Overlay overlay = createOverlay(name, group);
    Set<List<Peer>> declared = new HashSet<>();
    for (Peer member : group.getMembers()) {
      overlay.getRoutes(member).streamNeighbors().forEach(it -> declared.add(List.of(member, it)));
    }

    assertThat(declared).allMatch(link -> declared.contains(link.reversed()));
    assertThat(overlay.getWriters().stream().flatMap(it -> overlay.traceBlock(it, 1).stream()))
        .allMatch(hop -> declared.contains(List.of(hop.source(), hop.destination())));
  }

  @ParameterizedTest
  @CsvSource({
    "striped-tree, 20, 10, 19, 2, 1.0",
    "striped-tree, 32, 0, 18, 2, 1.2",
    "striped-tree, 400, 0, 18, 4, 1.3",
    "striped-tree, 400, 30, 24, 5, 2.0",
    "striped-tree, 1000, 0, 18, 5, 1.3",
    "grid, 400, 0, 38, 4, 1.5",
    "grid, 1000, 0, 62, 4, 1.3",
  })
  void boundsLinksDepthAndUpload(
      String name,
      int voterCount,
      int demotedPercent,
      int maxLinkCount,
      int maxDepth,
      double maxUploadRatio) {
    TestGroup group = TestGroup.create(voterCount, 0, demotedPercent, 1);
    Overlay overlay = createOverlay(name, group);

    assertThat(overlay.getWriters())
        .hasSize(8)
        .doesNotContainAnyElementsOf(group.roles().coordinators());
    assertThat(overlay.getMaxLinkCount()).isLessThanOrEqualTo(maxLinkCount);
    assertThat(overlay.traceAllLanes()).allMatch(hop -> hop.depth() <= maxDepth);
    assertThat(overlay.getMaxUploadRatio()).isLessThanOrEqualTo(maxUploadRatio);
  }

  /** The eligible members of a row share its upload, so the most demoted row sets the ratio. */
  @ParameterizedTest
  @CsvSource({"20, 30, 1.6", "40, 20, 1.5", "400, 12, 1.7", "400, 30, 2.0", "1000, 12, 1.9"})
  void gridSpreadsTheUploadOfDemotedMembers(
      int voterCount, int demotedPercent, double maxUploadRatio) {
    Overlay overlay = createOverlay("grid", TestGroup.create(voterCount, 0, demotedPercent, 1));

    assertThat(overlay.getMaxUploadRatio()).isLessThanOrEqualTo(maxUploadRatio);
  }

  /** The successor of a tree's top relay gets all its children, and connects to them in advance. */
  @ParameterizedTest
  @CsvSource({
    "striped-tree, 12, 12",
    "striped-tree, 16, 11",
    "striped-tree, 24, 8",
    "striped-tree, 201, 4",
    "grid, 20, 4",
    "grid, 301, 4"
  })
  void demotionOrDepartureReplacesFewLinks(String name, int rank, int maxNewLinkCount) {
    TestGroup group = TestGroup.create(400);
    Overlay overlay = createOverlay(name, group);

    for (TestGroup changed :
        List.of(group.demote(group.voters().get(rank)), group.removeVoter(rank))) {
      assertThat(createOverlay(name, changed).getMaxNewLinkCount(overlay))
          .isLessThanOrEqualTo(maxNewLinkCount);
    }
  }

  /** Ranks up to 18 are the top relays of the trees. */
  @Property(tries = 12)
  void anyOtherDemotionOrDepartureReplacesFewLinks(
      @ForAll boolean isGrid, @ForAll @IntRange(min = 19, max = 399) int rank) {
    demotionOrDepartureReplacesFewLinks(
        isGrid ? "grid" : "striped-tree", rank, !isGrid && rank < 100 ? 8 : 4);
  }
}
