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
 * member of the column to its row. That is three hops at any size, and all members take turns.
 */
public final class GridRoutes implements Routes {
  /** The width changes in steps, because each change replaces most links. */
  private static final int WIDTH_STEP = 4;

  /**
   * @param relays the member that serves each column: its own, or another one of the row
   * @param members those that the row's relays serve
   */
  private record Row(List<Peer> relays, List<Peer> members) {}

  private final Roster roster;
  private final int width;
  private final List<Row> rows = new ArrayList<>();

  /** The row that serves each range of {@code width} ranks. */
  private final List<Row> servingRows = new ArrayList<>();

  private final List<Peer> writers = new ArrayList<>();
  private final Row ownRow;
  private final List<Peer> rowNeighbors;

  GridRoutes(Roster roster, int maxLaneCount) {
    this.roster = roster;
    double side = Math.sqrt(roster.getVoters().size());
    this.width = WIDTH_STEP * (int) Math.max(1, Math.round(side / WIDTH_STEP));
    createRows();
    long selfId = roster.getSelf().id();
    this.ownRow = getRow(selfId);
    this.rowNeighbors = Rosters.exclude(ownRow.members(), selfId);

    rows.stream()
        .limit(maxLaneCount)
        .forEach(row -> writers.add(Rosters.chooseWriter(roster, row.relays())));
    int ownLane = writers.indexOf(roster.getSelf());
    Collections.rotate(writers, -(ownLane >= 0 ? ownLane : roster.getRank(selfId)));
  }

  /** A range of ranks without an eligible member joins another row. */
  private void createRows() {
    List<List<Peer>> ranges = Rosters.splitIntoRows(roster, width);
    Map<Integer, Row> rowsByRange = new HashMap<>();
    for (int index = 0; index < ranges.size(); index++) {
      List<Peer> range = ranges.get(index);
      if (range.stream().anyMatch(roster::isEligible)) {
        rows.add(new Row(chooseRelays(range), new ArrayList<>()));
        rowsByRange.put(index, rows.getLast());
      }
    }
    for (int index = 0; index < ranges.size(); index++) {
      Row row = rowsByRange.getOrDefault(index, rows.get(index % rows.size()));
      row.members().addAll(ranges.get(index));
      servingRows.add(row);
    }
  }

  private List<Peer> chooseRelays(List<Peer> range) {
    List<Peer> eligible = range.stream().filter(roster::isEligible).toList();
    List<Peer> relays = new ArrayList<>();
    for (int column = 0; column < width; column++) {
      boolean hasOwnRelay = column < range.size() && roster.isEligible(range.get(column));
      relays.add(hasOwnRelay ? range.get(column) : eligible.get(column % eligible.size()));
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
    return Math.floorMod(block.sequence() + block.writerId(), width);
  }

  @Override
  public List<Peer> getDestinations(BlockId block, int column) {
    Peer self = roster.getSelf();
    Peer ownRelay = ownRow.relays().get(column);
    if (!ownRelay.equals(self)) {
      return block.writerId() == self.id() ? List.of(ownRelay) : List.of();
    }
    if (!getRow(block.writerId()).relays().get(column).equals(self)) {
      return rowNeighbors;
    }
    return Stream.concat(rows.stream().map(row -> row.relays().get(column)), rowNeighbors.stream())
        .filter(member -> !member.equals(self) && member.id() != block.writerId())
        .toList();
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
