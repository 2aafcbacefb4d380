package org.baton.protocols.multicast;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.protocols.BuiltInFactory;
import org.baton.protocols.Rosters;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;

/**
 * Relays over a square grid of ranks, with a different column for each block. A block goes from its
 * writer to the column's member in the writer's row, from there to the whole column, and from each
 * member of the column to its row. All members take turns. Those with other duties hand their turn
 * to the rest of the row, which adds a fourth hop.
 */
public final class GridRoutes implements Routes {
  /** The width changes in steps, because each change replaces most links. */
  private static final int WIDTH_STEP = 4;

  /** A route is a column and a turn. This many turns divide evenly among up to eight relays. */
  private static final int TURN_COUNT = 840;

  /**
   * @param entries the member at which each column enters: its own, or another one of the row
   * @param relays the members that fan blocks out
   * @param members those that the relays serve, starting with the row's own ranks
   */
  private record Row(List<Peer> entries, List<Peer> relays, List<Peer> members) {
    Peer getRelay(int column, int turn) {
      Peer entry = entries.get(column);
      boolean isOwnColumn = column < members.size() && members.get(column).equals(entry);
      return isOwnColumn && relays.contains(entry) ? entry : relays.get(turn % relays.size());
    }
  }

  private final Roster roster;
  private final int width;
  private final List<Row> rows = new ArrayList<>();

  /** The row that serves each range of {@code width} ranks. */
  private final List<Row> servingRows = new ArrayList<>();

  private final List<Peer> writers = new ArrayList<>();
  private final Row ownRow;

  GridRoutes(Roster roster, int maxLaneCount) {
    this.roster = roster;
    double side = Math.sqrt(roster.getVoters().size());
    this.width = WIDTH_STEP * (int) Math.max(1, Math.round(side / WIDTH_STEP));
    createRows(maxLaneCount);
    long selfId = roster.getSelf().id();
    this.ownRow = getRow(selfId);

    int ownLane = writers.indexOf(roster.getSelf());
    Collections.rotate(writers, -(ownLane >= 0 ? ownLane : roster.getRank(selfId)));
  }

  /** A range of ranks without an eligible member joins another row. */
  private void createRows(int maxLaneCount) {
    List<List<Peer>> ranges = Rosters.splitIntoRows(roster, width);
    chooseWriters(ranges, maxLaneCount);
    Map<Integer, Row> rowsByRange = new HashMap<>();
    for (int index = 0; index < ranges.size(); index++) {
      List<Peer> range = ranges.get(index);
      if (range.stream().anyMatch(roster::isEligible)) {
        rows.add(new Row(chooseEntries(range), chooseRelays(range), new ArrayList<>()));
        rowsByRange.put(index, rows.getLast());
      }
    }
    for (int index = 0; index < ranges.size(); index++) {
      Row row = rowsByRange.getOrDefault(index, rows.get(index % rows.size()));
      row.members().addAll(ranges.get(index));
      servingRows.add(row);
    }
  }

  /** Takes one writer from each row in turn. */
  private void chooseWriters(List<List<Peer>> ranges, int maxLaneCount) {
    int passCount = Rosters.canSpareRelays(roster) ? 2 : 1;
    for (int index = 0;
        index < passCount * ranges.size() && writers.size() < maxLaneCount;
        index++) {
      List<Peer> candidates =
          ranges.get(index % ranges.size()).stream()
              .filter(member -> roster.isEligible(member) && !writers.contains(member))
              .toList();
      if (!candidates.isEmpty()) {
        writers.add(Rosters.chooseWriter(roster, candidates));
      }
    }
  }

  private List<Peer> chooseEntries(List<Peer> range) {
    List<Peer> eligible = range.stream().filter(roster::isEligible).toList();
    List<Peer> entries = new ArrayList<>();
    for (int column = 0; column < width; column++) {
      boolean hasOwnEntry = column < range.size() && roster.isEligible(range.get(column));
      entries.add(hasOwnEntry ? range.get(column) : eligible.get(column % eligible.size()));
    }
    return entries;
  }

  /** Spares busy members and then writers, as long as three quarters of the row remain. */
  private List<Peer> chooseRelays(List<Peer> range) {
    List<Peer> relays = new ArrayList<>(range.stream().filter(roster::isEligible).toList());
    if (Rosters.canSpareRelays(roster)) {
      int spareCount = Math.max(relays.size() - Math.ceilDiv(3 * range.size(), 4), 0);
      relays.removeAll(
          Stream.of(roster.getCoordinators(), roster.getArchiveMembers(), writers)
              .flatMap(List::stream)
              .filter(relays::contains)
              .distinct()
              .limit(spareCount)
              .toList());
    }
    return relays;
  }

  private Row getRow(long memberId) {
    return servingRows.get(roster.getRank(memberId) / width);
  }

  @Override
  public List<Peer> getWriters() {
    return writers;
  }

  @Override
  public int chooseRoute(BlockId block) {
    // The offset keeps lanes that advance at equal rates out of each other's columns.
    return Math.floorMod(block.sequence() + block.writerId(), width * TURN_COUNT);
  }

  @Override
  public List<Peer> getDestinations(BlockId block, int route) {
    Peer self = roster.getSelf();
    int column = route % width;
    Peer entry = ownRow.entries().get(column);
    // The offsets spread the concurrent blocks of all lanes and columns over the relays.
    int turn = route / width + column * writers.size() + roster.getRank(block.writerId()) / width;
    Peer relay = ownRow.getRelay(column, turn);
    List<Peer> destinations = new ArrayList<>();
    if (self.equals(entry)) {
      if (getRow(block.writerId()).entries().get(column).equals(self)) {
        rows.forEach(row -> destinations.add(row.entries().get(column)));
      }
      destinations.add(relay);
    } else if (self.id() == block.writerId()) {
      destinations.add(entry);
    }
    if (self.equals(relay)) {
      destinations.addAll(Rosters.exclude(ownRow.members(), entry.id()));
    }
    destinations.removeIf(member -> member.equals(self) || member.id() == block.writerId());
    return destinations;
  }

  /** Creates the {@code grid} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.RELIABLE_MULTICAST, "grid", MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      int maxLaneCount = RoutedMulticast.getMaxLaneCount(parameters);
      return new RoutedMulticast(context, new GridRoutes(roster, maxLaneCount));
    }
  }
}
