package org.baton.core.member.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.Snapshot;
import org.baton.core.slot.EpochStart;
import org.baton.core.state.GroupState;
import org.baton.spi.service.Round;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StateTransferTest {
  private static final int HEADER_BYTES = 20;
  private static final long ENTRY_SLOT = 5;

  private FakeNetwork network = new FakeNetwork(1);

  /** A member whose state differs from every other's, so that mixed chunks would be detected. */
  private final class TestMember implements SnapshotPort, Application {
    final FakeMember member;
    final List<String> failures = new ArrayList<>();
    final StateTransfer transfer;
    byte[] state;
    long slotIndex = ENTRY_SLOT;
    Snapshot snapshot = output -> output.write(state);
    boolean deliveryBlocked;
    boolean outOfMemory;
    boolean restoreHangs;

    TestMember() {
      this("host");
    }

    TestMember(String host) {
      member = new FakeMember(network, host);
      transfer =
          member.install(
              context ->
                  new StateTransfer(
                      context, member.local, member.getProtocolExecutor(), this, failures::add));
    }

    void enterEpoch(long boundarySlot, GroupState group) {
      EpochStart start =
          new EpochStart(boundarySlot, Round.firstOf(0), 0, group, Map.of(), Map.of(), 0, 0);
      member.notifyGroup(events -> events.onEpoch(start));
      member.notifyState(group);
    }

    @Override
    public boolean isFarBehind() {
      return false;
    }

    @Override
    public boolean isRestored() {
      return state != null;
    }

    @Override
    public void runBetweenSlots(long minSlot, BiConsumer<Application, SnapshotPosition> task) {
      if (!deliveryBlocked) {
        slotIndex = Math.max(slotIndex, minSlot);
        member.schedule(0, () -> task.accept(this, new SnapshotPosition(slotIndex, 99)));
      }
    }

    @Override
    public boolean isSnapshotOverdue() {
      return false;
    }

    @Override
    public long getSnapshotDelayNanos() {
      return 0;
    }

    @Override
    public void restore(SnapshotPosition position, InputStream input) {
      if (restoreHangs) {
        return;
      }
      assertThat(state).isNull();
      assertThat(position.lastIndex()).isEqualTo(99);
      slotIndex = position.slotIndex();
      try (input) {
        state = input.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void onMessage(Message message) {}

    @Override
    public Snapshot takeSnapshot() {
      if (outOfMemory) {
        throw new OutOfMemoryError("Required array length is too large");
      }
      return snapshot;
    }
  }

  private TestMember createDonor(int stateBytes) {
    TestMember donor = new TestMember();
    donor.state = new byte[stateBytes];
    network.random.nextBytes(donor.state);
    return donor;
  }

  private static GroupState createState(TestMember joiner, TestMember... donors) {
    return FakeNetwork.createState(
        Stream.of(donors).map(donor -> donor.member.self).toList(),
        List.of(joiner.member.self),
        GroupState.found(joiner.member.self, FakeMember.CONFIG.modules()).deployment());
  }

  /** The first donor is the coordinator, and so the joiner's last choice. */
  private TestMember startJoiner(long entrySlot, TestMember... donors) {
    TestMember joiner = new TestMember();
    joiner.enterEpoch(entrySlot, createState(joiner, donors));
    return joiner;
  }

  private void assertRestoresFrom(TestMember joiner, TestMember donor) {
    network.runUntil(() -> joiner.isRestored() || !joiner.failures.isEmpty());
    assertThat(joiner.failures).isEmpty();
    assertThat(Arrays.mismatch(joiner.state, donor.state)).as("first wrong byte").isEqualTo(-1);
  }

  /** Admits one learner on each of {@code hosts} in one epoch. None of them is ever promoted. */
  private List<TestMember> startJoiners(TestMember donor, String... hosts) {
    List<TestMember> joiners = Stream.of(hosts).map(TestMember::new).toList();
    GroupState state =
        FakeNetwork.createState(
            List.of(donor.member.self),
            joiners.stream().map(it -> it.member.self).toList(),
            GroupState.found(donor.member.self, FakeMember.CONFIG.modules()).deployment());
    joiners.forEach(it -> it.enterEpoch(ENTRY_SLOT, state));
    return joiners;
  }

  private static long countSentSnapshots(TestMember donor) {
    return donor.member.getCounter("transfer_bytes_sent") / donor.state.length;
  }

  @Test
  void donorServesFewReceiversAndRestoredLearnersServeTheOthers() {
    network.bulkBytesPerSecond = 1 << 20;
    TestMember donor = createDonor(3 * Spool.CHUNK_BYTES);
    List<TestMember> joiners =
        startJoiners(donor, IntStream.range(0, 40).mapToObj(it -> "h" + it).toArray(String[]::new));

    network.runUntil(() -> joiners.stream().anyMatch(TestMember::isRestored));
    assertThat(countSentSnapshots(donor)).isEqualTo(StateTransfer.MAX_REMOTE_RECEIVER_COUNT);
    joiners.forEach(it -> assertRestoresFrom(it, donor));

    assertThat(countSentSnapshots(donor)).isLessThan(joiners.size() / 2);
    assertThat(joiners).allMatch(it -> it.member.getCounter("snapshot_donors_replaced") == 0);
  }

  @Test
  void membersOfAHostWaitForItsFirstLearnerLongerThanAnyTimeout() {
    network.bulkBytesPerSecond = 200_000;
    TestMember donor = createDonor(30 * Spool.CHUNK_BYTES);
    List<TestMember> joiners = startJoiners(donor, "a", "a", "a");

    joiners.forEach(it -> assertRestoresFrom(it, donor));

    assertThat(countSentSnapshots(donor)).isEqualTo(1);
    assertThat(joiners).allMatch(it -> it.member.getCounter("snapshot_donors_replaced") == 0);
    network.runFor(Duration.ofNanos(2 * SnapshotDonor.IDLE_TIMEOUT_NANOS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "hung restore", "checkpoint"})
  void secondLearnerOfAHostReplacesTheFirst(String fault) {
    TestMember donor = createDonor(100);
    List<TestMember> joiners = startJoiners(donor, "a", "a", "a");
    switch (fault) {
      case "crash" -> joiners.getFirst().member.crashed = true;
      case "hung restore" -> joiners.getFirst().restoreHangs = true;
      default -> {
        var _ = joiners.getFirst().transfer.deferDownload();
      }
    }

    assertRestoresFrom(joiners.get(1), donor);
    assertRestoresFrom(joiners.get(2), donor);

    assertThat(countSentSnapshots(joiners.get(1))).isEqualTo(1);
  }

  @Test
  void secondLearnerOfAHostReplacesOneWhoseDiskHangs() {
    TestMember donor = createDonor(30 * Spool.CHUNK_BYTES);
    List<TestMember> joiners = startJoiners(donor, "a", "a", "a");
    joiners.getFirst().member.backgroundDelayNanos = Duration.ofDays(1).toNanos();

    assertRestoresFrom(joiners.get(1), donor);
    assertRestoresFrom(joiners.get(2), donor);

    assertThat(joiners.getFirst().isRestored()).isFalse();
    assertThat(countSentSnapshots(joiners.get(1))).isEqualTo(1);
    joiners.forEach(it -> it.transfer.close());
    donor.transfer.close();
  }

  @Test
  void learnerWhoseRestoreWasSlowIsADonorOnceItVotes() {
    TestMember donor = createDonor(100);
    List<TestMember> joiners = startJoiners(donor, "a", "a", "a");
    TestMember first = joiners.getFirst();
    first.restoreHangs = true;
    joiners.get(1).restoreHangs = true;
    network.runFor(Duration.ofSeconds(12));

    first.state = donor.state;
    TestMember last = joiners.getLast();
    last.member.notifyState(
        FakeNetwork.createState(
            List.of(donor.member.self, first.member.self),
            List.of(joiners.get(1).member.self, last.member.self),
            GroupState.found(donor.member.self, FakeMember.CONFIG.modules()).deployment()));

    assertRestoresFrom(last, first);
    assertThat(countSentSnapshots(first)).isEqualTo(1);
  }

  @Test
  void slowReceiversDoNotOccupyADonor() {
    network.bulkBytesPerSecond = 200_000;
    TestMember donor = createDonor(30 * Spool.CHUNK_BYTES);
    List<TestMember> joiners = startJoiners(donor, "a", "b", "c");

    network.runUntil(() -> !joiners.getLast().member.spoolFiles.isEmpty());

    assertThat(joiners).noneMatch(TestMember::isRestored);
    joiners.forEach(it -> it.transfer.close());
    donor.transfer.close();
  }

  @Test
  void emptySnapshotTakesOneRoundTripAndNoFile() {
    TestMember donor = createDonor(0);
    TestMember joiner = startJoiner(ENTRY_SLOT, donor);

    assertRestoresFrom(joiner, donor);
    assertThat(network.getNanos()).isLessThan(3 * FakeNetwork.DELAY_NANOS);
    assertThat(donor.member.spoolFiles).isEmpty();
    assertThat(joiner.member.spoolFiles).isEmpty();
  }

  static IntStream listSizesAroundChunkBoundaries() {
    return IntStream.of(1, Spool.MEMORY_CHUNK_COUNT, Spool.MEMORY_CHUNK_COUNT + 1, 30)
        .map(chunkCount -> chunkCount * Spool.CHUNK_BYTES - HEADER_BYTES)
        .flatMap(size -> IntStream.of(size - 1, size, size + 1));
  }

  @ParameterizedTest
  @MethodSource("listSizesAroundChunkBoundaries")
  void survivesLossDuplicationReorderingAndCorruption(int stateBytes) {
    network = new FakeNetwork(stateBytes);
    network.faultProbability = 0.1;
    TestMember donor = createDonor(stateBytes);
    TestMember joiner = startJoiner(ENTRY_SLOT, donor);

    assertRestoresFrom(joiner, donor);
    network.runFor(Duration.ofNanos(2 * SnapshotDonor.IDLE_TIMEOUT_NANOS));
    assertThat(donor.member.spoolFiles).noneMatch(SeekableByteChannel::isOpen);
    assertThat(joiner.member.spoolFiles).noneMatch(SeekableByteChannel::isOpen);
  }

  @ParameterizedTest(name = "{0} Mbit/s")
  @ValueSource(ints = {2, 8, 10})
  void slowLinkCarriesEachChunkOnce(int megabitsPerSecond) {
    network.bulkBytesPerSecond = megabitsPerSecond * 125_000L;
    TestMember donor = createDonor(17 << 20);

    assertRestoresFrom(startJoiner(ENTRY_SLOT, donor), donor);

    assertThat(donor.member.getCounter("transfer_bytes_sent"))
        .isEqualTo(HEADER_BYTES + donor.state.length);
    donor.transfer.close();
  }

  @Test
  void crashLoopingJoinerOccupiesOneSnapshot() {
    TestMember donor = createDonor(20 * Spool.CHUNK_BYTES);
    for (int attemptIndex = 0; attemptIndex < 7; attemptIndex++) {
      TestMember joiner = startJoiner(ENTRY_SLOT + attemptIndex, donor);
      donor.enterEpoch(ENTRY_SLOT + attemptIndex, createState(joiner, donor));
      network.runUntil(() -> !joiner.member.spoolFiles.isEmpty());
      joiner.member.crashed = true;
      joiner.transfer.close();

      assertThat(donor.member.spoolFiles).filteredOn(SeekableByteChannel::isOpen).hasSize(1);
    }
    donor.transfer.close();
  }

  @Test
  void snapshotIsSharedOnlyIfItIncludesTheEntrySlot() {
    TestMember donor = createDonor(100);
    assertRestoresFrom(startJoiner(ENTRY_SLOT, donor), donor);
    assertRestoresFrom(startJoiner(ENTRY_SLOT - 1, donor), donor);
    assertThat(donor.member.getCounter("snapshots_taken")).isEqualTo(1);

    TestMember lateJoiner = startJoiner(ENTRY_SLOT + 1, donor);
    assertRestoresFrom(lateJoiner, donor);
    assertThat(lateJoiner.slotIndex).isEqualTo(ENTRY_SLOT + 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"crash", "removal", "blocked delivery", "exception", "error", "disk full"})
  void failedDonorIsReplaced(String fault) {
    TestMember coordinator = createDonor(20 * Spool.CHUNK_BYTES);
    TestMember donor = createDonor(20 * Spool.CHUNK_BYTES);
    TestMember joiner = startJoiner(ENTRY_SLOT, coordinator, donor);
    switch (fault) {
      case "blocked delivery" -> donor.deliveryBlocked = true;
      case "error" -> donor.outOfMemory = true;
      case "disk full" -> donor.member.diskFull = true;
      case "exception" ->
          donor.snapshot =
              output -> {
                try (output) {
                  output.write(donor.state, 0, 3 * Spool.CHUNK_BYTES);
                  throw new IOException("defect");
                }
              };
      default -> {
        network.runUntil(() -> !joiner.member.spoolFiles.isEmpty());
        donor.member.crashed = true;
        if (fault.equals("removal")) {
          joiner.member.notifyState(createState(joiner, coordinator));
        }
      }
    }

    assertRestoresFrom(joiner, coordinator);
    assertThat(joiner.member.getCounter("snapshot_donors_replaced")).isEqualTo(1);
    coordinator.transfer.close();
    donor.transfer.close();
  }

  @Test
  void joinFailsWithTheCauseIfEveryDonorFails() {
    TestMember donor = createDonor(0);
    donor.snapshot =
        _ -> {
          throw new IOException("the order book is locked");
        };
    TestMember joiner = startJoiner(ENTRY_SLOT, donor);
    network.runUntil(() -> !joiner.failures.isEmpty());

    assertThat(joiner.failures).singleElement().asString().contains("the order book is locked");
    assertThat(joiner.isRestored()).isFalse();
  }

  @Test
  void joinFailsWithTheCauseIfItsDiskIsFull() {
    TestMember donor = createDonor(6 * Spool.CHUNK_BYTES);
    TestMember joiner = startJoiner(ENTRY_SLOT, donor);
    joiner.member.diskFull = true;
    network.runUntil(() -> !joiner.failures.isEmpty());

    assertThat(joiner.failures).singleElement().asString().contains("No space left");
    donor.transfer.close();
    assertThat(donor.member.spoolFiles).singleElement().matches(file -> !file.isOpen());
  }
}
