package org.baton.protocols.multicast;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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
 * Relays over a square grid of positions, with a different column for each block. A block goes from
 * its origin to the column's member in the origin's row, from there to the whole column, and from
 * each member of the column to its row. All members take turns. Those with other duties hand their
 * turn to the rest of the row, which adds a fourth hop.
 */
public final class GridRoutes implements Routes {
  /** The width changes in steps, because each change replaces most links. */
  private static final int WIDTH_STEP = 4;

  /** A route is a column and a turn. This many turns divide evenly among up to eight relays. */
  private static final int TURN_COUNT = 840;

  private static final int COLUMNS_PER_SKIPPED_COLUMN = 8;

  /**
   * @param eligible the members at which blocks enter
   * @param relays those of them that fan blocks out
   * @param members all that the relays serve
   */
  private record Row(int index, List<Peer> eligible, List<Peer> relays, List<Peer> members) {}

  private final Roster roster;
  private final Peer self;
  private final int width;
  private final List<Row> rows = new ArrayList<>();

  /** The row that serves each range of {@code width} positions. */
  private final List<Row> servingRows = new ArrayList<>();

  private final List<Peer> writers = new ArrayList<>();
  private final Row ownRow;
  private final List<Integer> ownColumns;

  GridRoutes(Roster roster, int maxLaneCount) {
    this.self = roster.getSelf();
    double side = Math.sqrt(roster.getPositionCount());
    this.width = WIDTH_STEP * (int) Math.max(1, Math.round(side / WIDTH_STEP));
    this.roster = roster.isFullyConnected() ? dealToRows(roster, width) : roster;
    createRows();
    chooseWriters(maxLaneCount);
    this.ownRow = getRow(self);
    this.ownColumns = listColumns(ownRow);
  }

  /**
   * Where all links are open, the members can move so that each row has as many eligible ones.
   * Otherwise two leaves in one short row would overload its last relays, which become leaves too.
   */
  private static Roster dealToRows(Roster roster, int width) {
    List<Peer> members =
        Stream.concat(Rosters.listEligible(roster).stream(), roster.getMembers().stream())
            .distinct()
            .toList();
    int rowCount = Math.ceilDiv(members.size(), width);
    List<Long> ids = new ArrayList<>(Collections.nCopies(rowCount * width, 0L));
    for (int index = 0; index < members.size(); index++) {
      ids.set(index % rowCount * width + index / rowCount, members.get(index).id());
    }
    return roster.withPositions(ids);
  }

  /** A range of positions without an eligible member joins another row. */
  private void createRows() {
    List<List<Peer>> ranges = roster.splitIntoRows(width);
    Map<Integer, Row> rowsByRange = new HashMap<>();
    for (int index = 0; index < ranges.size(); index++) {
      List<Peer> eligible = ranges.get(index).stream().filter(roster::isEligible).toList();
      if (!eligible.isEmpty()) {
        rows.add(new Row(index, eligible, new ArrayList<>(eligible), new ArrayList<>()));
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
  private void chooseWriters(int maxLaneCount) {
    int passCount = Rosters.canSpareRelays(roster) ? 2 : 1;
    for (int index = 0; index < passCount * rows.size() && writers.size() < maxLaneCount; index++) {
      List<Peer> candidates = new ArrayList<>(rows.get(index % rows.size()).eligible());
      candidates.removeAll(writers);
      if (!candidates.isEmpty()) {
        writers.add(Rosters.chooseWriter(roster, candidates));
      }
    }
    if (Rosters.canSpareRelays(roster)) {
      rows.forEach(this::spareBusyRelays);
    }
  }

  /** Spares busy members and then writers, as long as three quarters of the row remain. */
  private void spareBusyRelays(Row row) {
    int minRelayCount = Math.ceilDiv(3 * Math.min(row.members().size(), width), 4);
    row.relays()
        .removeAll(
            Stream.concat(
                    row.eligible().stream().filter(it -> Rosters.isBusy(roster, it)),
                    writers.stream())
                .filter(row.relays()::contains)
                .distinct()
                .limit(Math.max(row.relays().size() - minRelayCount, 0))
                .toList());
  }

  @Override
  public List<Peer> getWriters() {
    return writers;
  }

  @Override
  public int chooseRoute(BlockId block) {
    int columnCount = ownColumns.size();
    // The offset keeps lanes that advance at equal rates out of each other's columns.
    int step = Math.floorMod(block.sequence() + block.writerId(), columnCount * TURN_COUNT);
    int column = ownColumns.get(step % columnCount);
    return step / columnCount * width + column;
  }

  @Override
  public List<Peer> getDestinations(Peer origin, int route) {
    Row originRow = getRow(origin);
    Peer entry = getEntry(ownRow, originRow, route);
    Peer relay = getRelay(ownRow, originRow, route);
    List<Peer> destinations = new ArrayList<>();
    if (self.equals(entry)) {
      if (ownRow.index() == originRow.index()) {
        rows.forEach(row -> destinations.add(getEntry(row, originRow, route)));
      }
      destinations.add(relay);
    } else if (self.equals(origin)) {
      destinations.add(entry);
    }
    if (self.equals(relay)) {
      destinations.addAll(Rosters.exclude(ownRow.members(), entry.id()));
    }
    destinations.removeIf(member -> member.equals(self) || member.equals(origin));
    return destinations;
  }

  @Override
  public boolean isRelay(Peer member, Peer origin, int route) {
    return member.equals(getEntry(getRow(member), getRow(origin), route))
        || member.equals(getRelay(getRow(member), getRow(origin), route));
  }

  @Override
  public Stream<Peer> streamNeighbors() {
    List<Peer> neighbors = new ArrayList<>(ownRow.members());
    for (Peer writer : writers) {
      Row originRow = getRow(writer);
      for (int column : listColumns(originRow)) {
        Peer source = getEntry(originRow, originRow, column);
        if (source.equals(self)) {
          rows.forEach(row -> neighbors.add(getEntry(row, originRow, column)));
        } else if (getEntry(ownRow, originRow, column).equals(self)) {
          neighbors.add(source);
        }
      }
    }
    return neighbors.stream();
  }

  /**
   * Returns the columns that the origins in {@code row} use. A substitute there needs a link to a
   * whole column, so a few columns without an eligible member are skipped instead.
   */
  private List<Integer> listColumns(Row row) {
    return width - row.eligible().size() <= width / COLUMNS_PER_SKIPPED_COLUMN
        ? row.eligible().stream().map(member -> roster.getPosition(member) % width).toList()
        : IntStream.range(0, width).boxed().toList();
  }

  private Row getRow(Peer member) {
    return servingRows.get(roster.getPosition(member) / width);
  }

  /** Returns the column's member of {@code row}, or a substitute that differs for each origin. */
  private Peer getEntry(Row row, Row originRow, int route) {
    int column = route % width;
    Peer member = roster.findMemberAt(row.index() * width + column);
    return member != null && roster.isEligible(member)
        ? member
        : row.eligible().get((column + originRow.index()) % row.eligible().size());
  }

  private Peer getRelay(Row row, Row originRow, int route) {
    int column = route % width;
    Peer member = roster.findMemberAt(row.index() * width + column);
    if (member != null && row.relays().contains(member)) {
      return member;
    }
    // The offsets spread the concurrent blocks of all lanes and columns over the relays.
    int turn = route / width + column * writers.size() + originRow.index();
    return row.relays().get(turn % row.relays().size());
  }

  /** Creates the {@code grid} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.RELIABLE_MULTICAST, "grid", MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      int maxLaneCount = Routes.readMaxLaneCount(parameters);
      return new RoutedMulticast(
          context, roster, it -> new GridRoutes(it, maxLaneCount), WriterSelector::new);
    }
  }
}
