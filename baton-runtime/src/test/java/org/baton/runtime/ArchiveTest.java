package org.baton.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.baton.runtime.LocalGroup.assertSameDeliveries;
import static org.baton.runtime.LocalGroup.sendMessages;
import static org.baton.runtime.LocalGroup.waitForView;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MessageId;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.api.Refusal;
import org.baton.api.Resolution;
import org.baton.api.Restart;
import org.baton.api.Termination;
import org.baton.core.storage.record.ArchivedMessages;
import org.baton.runtime.disk.FileDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups with data directories. Closing a member stands for a crash. */
class ArchiveTest extends GroupTestBase {
  @TempDir static Path temporaryDirectory;

  @BeforeEach
  void enableArchive() throws IOException {
    group.dataRoot = Files.createTempDirectory(temporaryDirectory, "group");
    group.settings = builder -> builder.disableSecurity().snapshotIntervalBytes(20_000);
  }

  @Test
  void wholeGroupRestartsWithEveryAcceptedMessageAndResolvesOldSends() throws Exception {
    List<RecordingApplication> members = startArchivingMembers(5);
    int messageCount = 0;
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      Member sender = members.getLast().getMember();
      long sequence = sendAndAwaitAcceptance(sender, 1000);
      messageCount += 1000;
      long lastViewId = members.getLast().view.id();
      crash(members);

      // A used directory must not found a second group.
      members = members.stream().map(member -> group.restartMember(member, Baton::found)).toList();

      waitForView(members);
      assertSameDeliveries(members, messageCount);
      Restart restart =
          members.getFirst().getMember().getStatus().archive().restart().orElseThrow();
      assertThat(restart.recoveredIndex()).isEqualTo(messageCount);
      assertThat(restart.forced()).isFalse();
      assertThat(members)
          .filteredOn(member -> restart.equals(member.restart))
          .hasSizeGreaterThan(members.size() / 2);
      for (RecordingApplication member : members) {
        assertThat(member.getMember().getStatus().archive().restart()).contains(restart);
        assertThat(member.view.id()).isGreaterThan(lastViewId);
      }
      Member resolver = members.getFirst().getMember();
      long senderId = sender.getSelf().id();
      assertThat(resolver.resolve(new MessageId(senderId, sequence)))
          .isEqualTo(Resolution.DELIVERED);
      assertThat(resolver.resolve(new MessageId(senderId, sequence + 1)))
          .isEqualTo(Resolution.NEVER_DELIVERED);
    }
  }

  @Test
  void survivorTerminatesAndTakesPartInTheRestart() throws Exception {
    List<RecordingApplication> members = startArchivingMembers(3);
    sendAndAwaitAcceptance(members.getFirst().getMember(), 100);
    crash(members.subList(1, 3));

    RecordingApplication returned = group.restartMember(members.get(1));
    RecordingApplication last = group.restartMember(members.get(2));

    assertThat(members.getFirst().termination.join().cause())
        .isEqualTo(Termination.Cause.RESTARTED);
    List<RecordingApplication> restarted =
        List.of(group.restartMember(members.getFirst()), returned, last);
    waitForView(restarted);
    sendAndAwaitAcceptance(returned.getMember(), 1);
    assertSameDeliveries(restarted, 101);
  }

  @Test
  void crashedArchiveMemberIsReplacedAndRejoinsWithoutSeeds() throws Exception {
    List<RecordingApplication> members = new ArrayList<>(startArchivingMembers(4));
    sendAndAwaitAcceptance(members.getFirst().getMember(), 500);
    RecordingApplication crashed = members.remove(1);
    crash(List.of(crashed));

    sendAndAwaitAcceptance(members.getFirst().getMember(), 500);
    waitForArchive(members);
    members.add(group.restartMember(crashed));

    waitForView(members);
    assertSameDeliveries(members, 1000);
    assertThat(members).allMatch(member -> member.restart == null);
  }

  @Test
  void minorityWaitsUntilAnOperatorForcesTheRestart() throws Exception {
    List<RecordingApplication> members = startArchivingMembers(3);
    assertThatThrownBy(() -> members.getFirst().getMember().forceRestart().join())
        .hasMessageContaining("is in a running group");
    sendAndAwaitAcceptance(members.getFirst().getMember(), 100);
    waitUntil(() -> readArchive(members.getFirst(), 100, 100).size() == 1);
    crash(members);
    RecordingApplication alone = group.restartMember(members.getFirst());
    Member member = alone.getMember();
    waitUntil(() -> member.getStatus().archive().pendingRestart().isPresent());
    PendingRestart pending = member.getStatus().archive().pendingRestart().orElseThrow();
    List<Peer> missing = listPeers(members.subList(1, 3));
    assertThat(pending.missingVoters()).containsExactlyInAnyOrderElementsOf(missing);

    Restart restart = member.forceRestart().join();

    assertThat(restart.forced()).isTrue();
    assertThat(restart.recoveredIndex()).isEqualTo(100);
    assertThat(restart.missingArchives()).containsExactlyInAnyOrderElementsOf(missing);
    assertThat(member.offer(ByteBuffer.allocate(8))).isEqualTo(Refusal.NO_MAJORITY.code());
    List<RecordingApplication> all =
        List.of(alone, group.restartMember(members.get(1)), group.restartMember(members.get(2)));
    waitForView(all);
    sendAndAwaitAcceptance(member, 1);
    assertSameDeliveries(all, 101);
  }

  @Test
  void waitForAForcedRestartInOnRestartThrowsAndTheRestartContinues() throws Exception {
    List<RecordingApplication> members = startArchivingMembers(3);
    sendAndAwaitAcceptance(members.getFirst().getMember(), 1);
    crash(members);
    var forced = new CompletableFuture<CompletableFuture<Restart>>();
    var failure = new CompletableFuture<Throwable>();
    RecordingApplication application =
        new RecordingApplication() {
          @Override
          public void onRestart(Restart newRestart) {
            failure.complete(catchThrowable(() -> forced.join().get(5, SECONDS)));
          }
        };
    Member member = group.restartMember(members.getFirst(), application, Baton::join).getMember();
    waitUntil(() -> member.getStatus().archive().pendingRestart().isPresent());

    forced.complete(member.forceRestart());

    assertThat(failure.join())
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("must not wait for the future of forceRestart");
    assertThat(forced.join().join().forced()).isTrue();
  }

  @Test
  void archiveWithoutHistoryRetainsOnlyTheRangeAfterItsOlderSnapshot() throws Exception {
    var defaults = group.settings;
    group.settings = builder -> defaults.apply(builder).historyBytes(0).archiveMembers(1);
    RecordingApplication member = group.addMember(new RecordingApplication());
    int messageCount = 0;
    while (member.getMember().getStatus().counters().getOrDefault("archive_snapshots", 0L) < 5) {
      sendAndAwaitAcceptance(member.getMember(), 100);
      messageCount += 100;
    }
    awaitDurableMark(member, messageCount);
    crash(List.of(member));

    assertThat(readArchive(member, messageCount - 9, messageCount - 7))
        .isEqualTo(member.getDeliveries().subList(messageCount - 10, messageCount - 7));
    assertThatThrownBy(() -> readArchive(member, 1, 2))
        .hasMessageContaining("does not contain index 1");
  }

  @Test
  void unsuitableDirectoryTerminatesTheMemberWithItsCause() throws Exception {
    RecordingApplication first = group.addMember(new RecordingApplication());
    assertThatThrownBy(() -> FileDisk.open(group.getDataDirectory(first)))
        .hasMessageContaining("in use");
    group.dataRoot = null;
    RecordingApplication memoryOnly = new RecordingApplication();
    group.startMember(memoryOnly, "127.0.0.1:0");
    assertFailure(memoryOnly, "this member needs a data directory");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void founderWithoutAnIntactViewRecordKeepsItsHistory(boolean deleted) throws Exception {
    var defaults = group.settings;
    group.settings = builder -> defaults.apply(builder).archiveMembers(1);
    RecordingApplication first = group.addMember(new RecordingApplication());
    sendAndAwaitAcceptance(first.getMember(), 1);
    crash(List.of(first));
    Path viewFile = group.getDataDirectory(first).resolve("view");
    if (deleted) {
      Files.delete(viewFile);
    } else {
      Files.write(viewFile, new byte[100]);
    }

    Member member = group.restartMember(first, Baton::found).getMember();
    waitUntil(() -> member.getStatus().archive().pendingRestart().isPresent());
    assertThat(member.getStatus().archive().pendingRestart().orElseThrow().unmetRequirement())
        .contains("intact view record");
    assertThat(member.forceRestart().join().recoveredIndex()).isEqualTo(1);
  }

  private List<RecordingApplication> startArchivingMembers(int count) {
    List<RecordingApplication> members = group.startMembers(count);
    waitForArchive(members);
    return members;
  }

  private static void waitForArchive(List<RecordingApplication> members) {
    waitUntil(
        () -> {
          List<Peer> archive = members.getFirst().getMember().getStatus().archive().members();
          return archive.size() == 3 && listPeers(members).containsAll(archive);
        });
  }

  private static List<Peer> listPeers(List<RecordingApplication> members) {
    return members.stream().map(member -> member.getMember().getSelf()).toList();
  }

  private static long sendAndAwaitAcceptance(Member sender, int count) throws InterruptedException {
    long sequence = sendMessages(sender, count, 100);
    waitUntil(() -> sender.getAcceptedSequence() == sequence);
    return sequence;
  }

  private static void crash(List<RecordingApplication> members) {
    members.parallelStream().forEach(member -> member.getMember().close());
  }

  private static void assertFailure(RecordingApplication member, String detail) {
    Termination termination = member.termination.join();
    assertThat(termination.cause()).isEqualTo(Termination.Cause.FAILED);
    assertThat(termination.detail()).contains(detail);
  }

  /** The mark follows the acceptance, and a crash before it leaves the message unconfirmed. */
  private void awaitDurableMark(RecordingApplication member, long index) throws Exception {
    waitUntil(
        () -> {
          try {
            return !readArchive(member, index, index).isEmpty();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private List<RecordingApplication.Delivery> readArchive(
      RecordingApplication member, long firstIndex, long lastIndex) throws IOException {
    RecordingApplication reader = new RecordingApplication();
    try (FileDisk disk = FileDisk.openReadOnly(group.getDataDirectory(member))) {
      ArchivedMessages.open(disk, Optional.empty()).read(firstIndex, lastIndex, reader::onMessage);
    }
    return reader.getDeliveries();
  }
}
