package org.baton.core.member.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.baton.api.Peer;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.DurableView;
import org.baton.core.state.Generation;
import org.baton.core.state.Lineage;
import org.baton.core.state.MemberSample;
import org.baton.core.state.SoleVoters;
import org.baton.core.state.ViewRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestartStatusTableTest {
  private static final Generation FIRST = new Generation(1, 11);
  private static final Generation SECOND = new Generation(2, 22);
  private static final Generation INTERRUPTED = new Generation(3, 33);

  @ParameterizedTest
  @CsvSource({"900, 3", "40, 1"})
  void withoutTheRecordedGenerationTheNewerSnapshotIsPooled(
      long interruptedIndex, long expectedGeneration) {
    ViewRecord record =
        createRecord(
            2, 1, List.of(), Lineage.createFirst(11).addGeneration(FIRST, SECOND, false, 2));
    RestartStatusTable table = new RestartStatusTable(record);
    addDirectory(table, 1, record, createExtent(FIRST, 50));
    addDirectory(table, 2, record, createExtent(INTERRUPTED, interruptedIndex));
    assertThat(table.findHistory().orElseThrow().generation().number())
        .isEqualTo(expectedGeneration);

    addDirectory(table, 3, record, createExtent(SECOND, 60));
    assertThat(table.findHistory().orElseThrow().generation()).isEqualTo(SECOND);
  }

  @Test
  void recordThatIsTooOldToCompareCountsAsAnOldCopyOnlyInAMinority() {
    List<Peer> departed =
        LongStream.range(1000, 1256).mapToObj(RestartStatusTableTest::createPeer).toList();
    ViewRecord highest = createRecord(3, 1, departed, Lineage.UNRECORDED);
    RestartStatusTable table = new RestartStatusTable(highest);
    addDirectory(table, 1, highest);
    addDirectory(table, 2, createRecord(2, 2, List.of(), Lineage.UNRECORDED));
    assertThat(table.listDivergedMembers()).containsExactly(createPeer(2));

    addDirectory(table, 3, createRecord(2, 1000, List.of(), Lineage.UNRECORDED));
    assertThat(table.listDivergedMembers()).isEmpty();
  }

  @Test
  void sharedNameAnswersForTheWitnessOnlyAtItsAddress() {
    Peer witness = new Peer(9, "m2", "host9", "host9:7800");
    for (boolean isShared : List.of(false, true)) {
      List<Peer> departed = isShared ? List.of(createPeer(2), witness) : List.of(witness);
      ViewRecord record = createRecord(1, 1, departed, Lineage.UNRECORDED).withSecondCopy(true);
      RestartStatusTable table = new RestartStatusTable(record);
      addDirectory(table, 2, record);

      assertThat(table.getRecord().findWitness()).contains(witness);
      assertThat(new DirectoryMatching(table).matchMembers(table.getRecord().listVoters()))
          .hasSize(isShared ? 0 : 1);
    }
  }

  private static void addDirectory(
      RestartStatusTable table, long memberId, ViewRecord record, Inventory.Extent... extents) {
    var known =
        new RestartStatus.Known(
            record.groupId(),
            record.version(),
            Optional.empty(),
            Optional.empty(),
            record.findCommittedHead(),
            1);
    table.addStatus(
        createPeer(memberId),
        new RestartStatus(
            RestartStatus.Phase.WAITING,
            Optional.of(known),
            Optional.empty(),
            new Inventory(List.of(extents), List.of()),
            false,
            Optional.empty(),
            Optional.empty(),
            false,
            0,
            false),
        0);
  }

  private static ViewRecord createRecord(
      long generation, long voterId, List<Peer> departed, Lineage lineage) {
    List<Peer> voters = List.of(createPeer(voterId));
    return new ViewRecord(
        11,
        new ViewRecord.Version(generation, 5),
        9,
        List.of(new DurableView(voters, voters, generation, 0, 0, Map.of())),
        departed,
        List.of(),
        lineage,
        SoleVoters.NONE);
  }

  private static Inventory.Extent createExtent(Generation generation, long lastIndex) {
    ArchivePosition position = new ArchivePosition(7, lastIndex);
    return new Inventory.Extent(
        "archive", generation, true, position, position, false, position, MemberSample.EMPTY);
  }

  private static Peer createPeer(long id) {
    return new Peer(id, "m" + id, "host" + id, "host" + id + ":7800");
  }
}
