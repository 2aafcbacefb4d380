package org.baton.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.checker.Invariant.ACCEPTED_DELIVERED;
import static org.baton.checker.Invariant.MAJORITY_REQUIRED;
import static org.baton.checker.Invariant.REFUSED_NEVER_DELIVERED;
import static org.baton.checker.Invariant.SWAP_ATOMICITY;
import static org.baton.checker.Invariant.TOTAL_ORDER;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.baton.api.Member;
import org.baton.api.MessageId;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Refusal;
import org.baton.api.Resolution;
import org.baton.api.Restart;
import org.baton.api.SwapRecord.State;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.checker.fixture.ScriptedGroup.Sent;
import org.baton.checker.fixture.ScriptedMember;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the invariants across restarts from disk. */
class RestartCheckTest extends CheckerTestBase {
  private static final long FORCED_GENERATION = 1000;

  private final List<Sent> archive = new ArrayList<>();
  private byte[] snapshot;
  private long snapshotIndex;
  private Map<ModuleKind, ModuleSpec> archivedModules;
  private long generation = 1;

  /** Archives a snapshot and two accepted messages. */
  @BeforeEach
  void writeArchive() {
    group.runSwap("swap-" + generation, State.COMPLETED, 10, 1);
    archive.clear();
    snapshot = group.takeSnapshot();
    snapshotIndex = group.lastIndex;
    archivedModules = Map.copyOf(group.get(0).modules);
    archive.addAll(List.of(group.send(group.get(0), 0), group.send(group.get(1), 0)));
    group.deliverAndAccept(archive);
  }

  private Sent deliverUnaccepted() {
    Sent message = group.send(group.get(2), 0);
    group.deliver(message, group.active);
    return message;
  }

  /** Commits the next view on {@code members}, without a callback. */
  private void commitView(List<ScriptedMember> voters, List<ScriptedMember> members) {
    View view =
        new View(++group.viewId, group.lastIndex, voters.stream().map(Member::getSelf).toList());
    members.forEach(
        member -> finalViews.put(member.getSelf().id(), new FinalViews(view, Set.of())));
  }

  /** Records {@code voters} on the disks of {@code members}, which have not committed that view. */
  private void prepareView(List<ScriptedMember> voters, List<ScriptedMember> members) {
    View current = new View(group.viewId, group.lastIndex, List.of());
    Set<Long> voterIds = voters.stream().map(it -> it.getSelf().id()).collect(Collectors.toSet());
    members.forEach(
        member -> finalViews.put(member.getSelf().id(), new FinalViews(current, voterIds)));
  }

  private void losePower() {
    group.kill(0, 1, 2, 3, 4);
    group.advance(8000);
  }

  private ScriptedMember replayArchive() {
    return replayArchive(0);
  }

  private ScriptedMember replayArchive(int memberIndex) {
    group.advance(1);
    ScriptedMember founder = group.startMember(memberIndex);
    group.restore(founder, snapshotIndex, snapshot);
    founder.modules.putAll(archivedModules);
    group.lastIndex = snapshotIndex;

    archive.forEach(message -> group.deliver(message, List.of(founder)));
    return founder;
  }

  private void restartFromDisk(int memberCount, boolean forced) {
    List<ScriptedMember> joiners =
        IntStream.range(1, memberCount).mapToObj(group::startMember).toList();
    ScriptedMember founder = replayArchive();
    Restart restart = new Restart(++generation, group.lastIndex, forced, List.of());
    founder.callbacks.onRestart(restart);
    group.admit(founder);
    for (ScriptedMember joiner : joiners) {
      group.restore(joiner, group.lastIndex);

      group.admit(joiner);
    }
    group.runTraffic(30_000, 1);
  }

  @Test
  void undeliveredMessagesAndAnUnreportedSwapMayBeLostRepeatedly() {
    for (int round = 0; round < 2; round++) {
      Sent lost = group.send(group.get(2), 0);
      group.requestSwap("lost-" + round, group.get(0));
      losePower();
      replayArchive();
      group.kill(0);
      restartFromDisk(5, false);
      group.get(1).resolution = Resolution.NEVER_DELIVERED;
      group.get(1).recorder.resolve(new MessageId(lost.sender().id(), lost.sequence()));
      writeArchive();
    }
    assertNoViolation();
  }

  @Test
  void deliveredMessageMustSurvivePowerLoss() {
    deliverUnaccepted();
    losePower();
    restartFromDisk(5, false);
    assertOnlyViolation(TOTAL_ORDER, "but the unforced generation 2 starts after index");
  }

  @Test
  void reportedSwapMustSurvivePowerLoss() {
    group.reportSwap("lost", State.PREPARING, group.active);
    losePower();
    restartFromDisk(5, false);
    assertOnlyViolation(SWAP_ATOMICITY, "got generation 2");
  }

  @Test
  void joinerMustNotGetARestartThatItsSnapshotIncludes() {
    losePower();
    long recoveredIndex = group.lastIndex;
    restartFromDisk(4, false);
    ScriptedMember joiner = group.startMember(4);
    group.restore(joiner, group.lastIndex);
    joiner.callbacks.onRestart(new Restart(generation, recoveredIndex, false, List.of()));
    group.admit(joiner);
    assertViolation(Invariant.VIRTUAL_SYNCHRONY, "got generation 2 after index " + group.lastIndex);
  }

  @Test
  void survivorsOfALostMajorityAreNotEvicted() {
    group.kill(0, 1, 2);
    group.runStalled(3000, group.active, null);
    group.runStalled(5000, group.active, Refusal.NO_MAJORITY);
    group.active.forEach(member -> member.terminate(Termination.Cause.RESTARTED));
    group.active.clear();
    restartFromDisk(5, false);
    assertNoViolation();
  }

  @Test
  void acceptedMessageMustSurvivePowerLoss() {
    archive.removeLast();
    losePower();
    restartFromDisk(5, false);
    assertViolation(ACCEPTED_DELIVERED, "never delivered");
    assertThat(listViolatedInvariants()).containsOnly(ACCEPTED_DELIVERED, TOTAL_ORDER);
  }

  @Test
  void forcedRestartNeedsNoMajorityAndMayLoseAcceptedMessages() {
    archive.removeLast();
    losePower();
    restartFromDisk(1, true);
    assertNoViolation();
  }

  /** Member 4 forces a restart, runs {@code use} in its first view, and loses power. */
  private void forceGeneration(Runnable use) {
    losePower();
    long lastViewId = group.viewId;
    ScriptedMember founder = replayArchive(4);
    founder.callbacks.onRestart(new Restart(FORCED_GENERATION, group.lastIndex, true, List.of()));
    group.admit(founder);
    use.run();
    group.advance(10);
    group.kill(group.active.stream().map(it -> it.index).toArray(Integer[]::new));
    group.advance(8000);
    group.viewId = lastViewId;
  }

  /** A reverted directory keeps its promise, so the next generation can be the higher one. */
  @ParameterizedTest
  @ValueSource(longs = {1, FORCED_GENERATION})
  void unusedForcedGenerationMayBeReverted(long promisedGeneration) {
    forceGeneration(() -> {});
    generation = promisedGeneration;
    restartFromDisk(5, false);
    assertNoViolation();
  }

  @Test
  void forcedGenerationWithAMessageMustNotBeReverted() {
    assertRevertIsRejected(() -> group.deliver(group.send(group.get(4), 0), group.active));
  }

  @Test
  void forcedGenerationWithASwapMustNotBeReverted() {
    assertRevertIsRejected(() -> group.reportSwap("forced", State.PREPARING, group.active));
  }

  @Test
  void forcedGenerationWithASecondMemberMustNotBeReverted() {
    assertRevertIsRejected(
        () -> {
          ScriptedMember joiner = group.startMember(3);
          group.restore(joiner, group.lastIndex);
          group.admit(joiner);
        });
  }

  private void assertRevertIsRejected(Runnable use) {
    forceGeneration(use);
    generation = FORCED_GENERATION;
    restartFromDisk(5, false);
    assertViolation(TOTAL_ORDER, "got forced generation " + FORCED_GENERATION);
  }

  @Test
  void unforcedGenerationMustNotBeReverted() {
    losePower();
    ScriptedMember founder = replayArchive(4);
    founder.callbacks.onRestart(new Restart(++generation, group.lastIndex, false, List.of()));
    group.admit(founder);
    group.kill(4);
    restartFromDisk(5, false);
    assertViolation(TOTAL_ORDER, "got generation 2");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, FORCED_GENERATION})
  void revertedGenerationDoesNotExemptALoss(long promisedGeneration) {
    archive.removeLast();
    forceGeneration(() -> {});
    generation = promisedGeneration;
    restartFromDisk(5, false);
    assertViolation(ACCEPTED_DELIVERED, "restarted without accepted sequence");
    assertViolation(TOTAL_ORDER, "but the unforced generation " + generation);
  }

  @Test
  void memberOfARevertedGenerationIsNoMajority() {
    forceGeneration(() -> {});
    generation = FORCED_GENERATION;
    group.startMember(4);
    restartFromDisk(1, false);
    assertOnlyViolation(MAJORITY_REQUIRED, "with only 2 of the 5 members");
  }

  @Test
  void replayBeforeARevertedGenerationMustKeepItsOrder() {
    Collections.reverse(archive);
    forceGeneration(() -> {});
    Collections.reverse(archive);
    generation = FORCED_GENERATION;
    restartFromDisk(5, false);
    assertOnlyViolation(TOTAL_ORDER, "first differ at index " + (snapshotIndex + 1));
  }

  @Test
  void minorityMustNotRestartTheGroup() {
    losePower();
    restartFromDisk(2, false);
    assertOnlyViolation(MAJORITY_REQUIRED, "with only 2 of the 5 members");
  }

  @Test
  void majorityOfACommittedViewMayRestartTheGroupBeforeItsAnnouncement() {
    commitView(group.select(0, 1, 2), group.select(0, 1, 2));
    losePower();
    restartFromDisk(2, false);
    assertNoViolation();
  }

  @Test
  void minorityOfACommittedViewMustNotRestartTheGroup() {
    commitView(group.select(2, 3, 4), group.select(2, 3, 4));
    losePower();
    restartFromDisk(3, false);
    assertOnlyViolation(MAJORITY_REQUIRED, "with only 1 of the 3 members");
  }

  @Test
  void viewThatOnlyAMinorityCommittedDoesNotJustifyARestart() {
    commitView(group.select(0, 1), group.select(0, 1));
    losePower();
    restartFromDisk(2, false);
    assertOnlyViolation(MAJORITY_REQUIRED, "with only 2 of the 5 members");
  }

  @Test
  void committedViewOnTheDisksOfAMajorityJustifiesARestart() {
    prepareView(group.select(0, 1, 2), group.select(2));
    commitView(group.select(0, 1, 2), group.select(0, 1));
    losePower();
    restartFromDisk(2, false);
    assertNoViolation();
  }

  @Test
  void viewThatNobodyCommittedDoesNotJustifyARestart() {
    prepareView(group.select(0, 1, 2), group.select(0, 1, 2));
    losePower();
    restartFromDisk(2, false);
    assertOnlyViolation(MAJORITY_REQUIRED, "with only 2 of the 5 members");
  }

  @Test
  void diskWithOtherVotersDoesNotSupportACommittedView() {
    prepareView(group.select(0, 1, 2, 3), group.select(2, 3));
    commitView(group.select(0, 1, 2), group.select(0, 1));
    losePower();
    restartFromDisk(2, false);
    assertOnlyViolation(MAJORITY_REQUIRED, "with only 2 of the 5 members");
  }

  @Test
  void viewThatOnlyAnAbsentMemberCommittedDoesNotJustifyARestart() {
    prepareView(group.select(0, 1, 2), group.select(0, 1));
    commitView(group.select(0, 1, 2), group.select(2));
    losePower();
    restartFromDisk(2, false);
    assertOnlyViolation(MAJORITY_REQUIRED, "with only 2 of the 5 members");
  }

  @Test
  void viewThatAMinorityOfItsOwnVotersRecordedDoesNotJustifyARestart() {
    prepareView(group.select(0, 1, 2), group.select(3, 4));
    commitView(group.select(0, 1, 2), group.select(0));
    losePower();
    restartFromDisk(2, false);
    assertOnlyViolation(MAJORITY_REQUIRED, "with only 2 of the 5 members");
  }

  @Test
  void joinerThatWasNeverPromotedDoesNotCountTowardsTheRestartMajority() {
    for (int memberIndex = 5; memberIndex <= 6; memberIndex++) {
      group.restore(group.startMember(memberIndex), group.lastIndex);
    }
    group.advance(1);
    group.kill(5, 6);
    group.runTraffic(3000, 1);
    writeArchive();
    losePower();
    group.startMember(5);
    group.startMember(6);
    restartFromDisk(2, false);
    assertViolation(MAJORITY_REQUIRED, "with only 2 of the 5 members");
  }

  @Test
  void memberThatJoinedTwiceCountsOnceTowardsTheRestartMajority() {
    joinAndCrashTwice(5);
    losePower();
    group.startMember(5);
    restartFromDisk(2, false);
    assertViolation(MAJORITY_REQUIRED, "with only 2 of the 5 members");
  }

  @Test
  void voterThatJoinedAgainCountsOnceTowardsTheRestartMajority() {
    group.kill(1);
    joinAndCrashTwice(1);
    losePower();
    restartFromDisk(2, false);
    assertViolation(MAJORITY_REQUIRED, "with only 2 of the 5 members");
  }

  private void joinAndCrashTwice(int memberIndex) {
    for (int count = 0; count < 2; count++) {
      group.advance(1);
      group.restore(group.startMember(memberIndex), group.lastIndex);
      group.advance(1);
      group.kill(memberIndex);
    }
  }

  @Test
  void viewThatOnlyAbsentMembersCommittedConstrainsARestart() {
    prepareView(group.select(2, 3, 4), group.select(0, 1, 2, 3, 4));
    commitView(group.select(2, 3, 4), group.select(3, 4));
    losePower();
    restartFromDisk(3, false);
    assertOnlyViolation(MAJORITY_REQUIRED, "with only 1 of the 3 members");
  }

  @Test
  void forcedRestartDoesNotExemptAnEarlierLoss() {
    archive.removeLast();
    losePower();
    restartFromDisk(5, false);
    writeArchive();
    losePower();
    restartFromDisk(1, true);
    assertViolation(ACCEPTED_DELIVERED, "restarted without accepted sequence");
  }

  @Test
  void lossOfAnAcceptedMessageIsReportedWithoutSurvivors() {
    archive.removeLast();
    losePower();
    restartFromDisk(5, false);
    losePower();
    assertViolation(ACCEPTED_DELIVERED, "restarted without accepted sequence");
  }

  @Test
  void terminatedMembersDoNotCountTowardsTheRestartMajority() {
    group.kill(0, 1, 2);
    group.runStalled(3000, group.active, null);
    group.runStalled(5000, group.active, Refusal.NO_MAJORITY);
    group.active.forEach(member -> member.terminate(Termination.Cause.RESTARTED));
    group.active.clear();
    group.advance(60_000);
    restartFromDisk(1, false);
    assertOnlyViolation(MAJORITY_REQUIRED, "with only 1 of the 5 members");
  }

  @Test
  void membersThatWereKilledAgainDoNotCountTowardsTheRestartMajority() {
    losePower();
    group.startMember(2);
    group.startMember(3);
    group.advance(10);
    group.kill(2, 3);
    group.advance(60_000);
    restartFromDisk(1, false);
    assertOnlyViolation(MAJORITY_REQUIRED, "with only 1 of the 5 members");
  }

  @Test
  void swapWhoseFutureCompletedMustSurvivePowerLoss() {
    group.runSwap("lost", State.COMPLETED, 0, 1);
    losePower();
    restartFromDisk(5, false);
    assertOnlyViolation(SWAP_ATOMICITY, "but the group last ran");
  }

  @Test
  void forcedRestartMayLoseASwapWhoseFutureCompleted() {
    group.runSwap("lost", State.COMPLETED, 0, 1);
    losePower();
    restartFromDisk(1, true);
    assertNoViolation();
  }

  @Test
  void recoveredPrefixMustKeepItsOrder() {
    Collections.reverse(archive);
    losePower();
    restartFromDisk(5, false);
    assertOnlyViolation(TOTAL_ORDER, "first differ at index " + (snapshotIndex + 1));
  }

  @Test
  void recoveredIndexMustBeWhereTheReplayEnded() {
    losePower();
    replayArchive().callbacks.onRestart(new Restart(2, group.lastIndex + 1, true, List.of()));
    assertViolation(TOTAL_ORDER, "was told the recovered index");
  }

  @Test
  void restartMustUseTheModulesThatLastRan() {
    archivedModules = Map.of();
    losePower();
    restartFromDisk(5, false);
    assertOnlyViolation(SWAP_ATOMICITY, "but the group last ran");
  }

  @Test
  void messageThatWasResolvedAsDeliveredMustNotBeLost() {
    Sent lost = deliverUnaccepted();
    group.get(1).resolution = Resolution.DELIVERED;
    group.get(1).recorder.resolve(new MessageId(lost.sender().id(), lost.sequence()));
    losePower();
    restartFromDisk(5, false);
    assertViolation(REFUSED_NEVER_DELIVERED, "as DELIVERED");
    assertThat(listViolatedInvariants()).containsOnly(REFUSED_NEVER_DELIVERED, TOTAL_ORDER);
  }
}
