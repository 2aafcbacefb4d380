package org.baton.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.checker.Invariant.CRASH_REMOVAL_WITHIN_5_S;
import static org.baton.checker.Invariant.MAJORITY_REQUIRED;
import static org.baton.checker.Invariant.REJOIN_AS_NEW_MEMBER;
import static org.baton.checker.Invariant.SWAP_ATOMICITY;
import static org.baton.checker.Invariant.VIRTUAL_SYNCHRONY;

import java.util.List;
import org.baton.api.Member;
import org.baton.api.Refusal;
import org.baton.api.SwapRecord.State;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.checker.fixture.ScriptedGroup.Sent;
import org.baton.checker.fixture.ScriptedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the invariants about views, swaps, majorities, removals and joins. */
class MembershipCheckTest extends CheckerTestBase {
  private View createNextView() {
    return new View(
        ++group.viewId, group.lastIndex, group.active.stream().map(Member::getSelf).toList());
  }

  @Test
  void viewAfterDifferentMessagesViolatesVirtualSynchrony() {
    View view = createNextView();
    group.select(0, 1, 2, 3).forEach(member -> member.callbacks.onView(view));
    group.runTraffic(5, 1);
    group.get(4).callbacks.onView(view);
    assertOnlyViolation(VIRTUAL_SYNCHRONY, "after delivering index " + group.lastIndex);
  }

  @Test
  void skippedViewViolatesVirtualSynchrony() {
    View view = createNextView();
    group.select(0, 1, 2, 3).forEach(member -> member.callbacks.onView(view));
    group.runTraffic(5, 1);
    assertOnlyViolation(VIRTUAL_SYNCHRONY, "without view " + view.id());
  }

  @Test
  void viewWithDifferentMembersViolatesVirtualSynchrony() {
    View view = createNextView();
    group.select(0, 1, 2, 3).forEach(member -> member.callbacks.onView(view));
    group.get(4).callbacks.onView(new View(view.id(), view.index(), view.members().subList(1, 5)));
    assertOnlyViolation(VIRTUAL_SYNCHRONY, "view " + view.id() + " is [");
  }

  @Test
  void swapThatACrashedMemberCompletedCannotAbort() {
    group.reportSwap("split", State.PREPARING, group.active);
    group.reportSwap("split", State.COMPLETED, group.select(4));
    group.kill(4);
    group.reportSwap("split", State.ABORTED, group.active);
    assertOnlyViolation(SWAP_ATOMICITY, "the outcome of swap split is");
  }

  @Test
  void swapMustCompleteOnEverySurvivor() {
    group.reportSwap("partial", State.PREPARING, group.active);
    group.reportSwap("partial", State.COMPLETED, group.select(0, 1, 2, 3));
    group.runTraffic(5, 1);
    assertOnlyViolation(SWAP_ATOMICITY, "without the outcome of swap partial");
  }

  @Test
  void swapsMustNotOverlap() {
    group.reportSwap("outer", State.PREPARING, group.active);
    group.runSwap("inner", State.COMPLETED, 10, 1);
    group.reportSwap("outer", State.COMPLETED, group.active);
    assertOnlyViolation(SWAP_ATOMICITY, "while swap outer had no outcome");
  }

  @Test
  void rejectionDuringAnotherSwapIsAllowed() {
    group.reportSwap("outer", State.PREPARING, group.active);
    group.requestSwap("inner", group.get(1));
    group.get(1).swapResult.complete(group.reportSwap("inner", State.REJECTED, group.active));
    group.reportSwap("outer", State.COMPLETED, group.active);
    assertNoViolation();
  }

  @Test
  void completedSwapMustBindItsModules() {
    group.runSwap("ignored", State.COMPLETED, 10, 1);
    group.active.forEach(member -> member.modules.clear());
    assertOnlyViolation(SWAP_ATOMICITY, "but its swaps installed");
  }

  @Test
  void resultOfRequestMustMatchTheOutcome() {
    group.requestSwap("swap", group.get(0));
    group.reportSwap("swap", State.ABORTED, group.active);
    group.get(0).swapResult.complete(group.reportSwap("swap", State.COMPLETED, List.of()));
    assertOnlyViolation(SWAP_ATOMICITY, "but the group's outcome is");
  }

  @Test
  void minorityMustNotAccept() {
    group.partition(4);
    List<Sent> pending = group.runStalled(100, group.select(4), null);
    group.get(4).acceptAll();
    group.advance(100);
    heal(4);
    group.deliverAndAccept(pending);
    assertOnlyViolation(MAJORITY_REQUIRED, "had it accepted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void minorityMayLearnDecisionsOnlyFromARunningLearnerOnNoSide(boolean isLearnerRunning) {
    group.partition(4);
    group.logFault(Fault.Kind.JOIN, 5);
    group.startMember(5);
    if (!isLearnerRunning) {
      group.kill(5);
    }
    List<Sent> pending = group.runStalled(100, group.select(4), null);
    group.get(4).acceptAll();
    group.advance(100);
    heal(4);
    group.deliverAndAccept(pending);
    assertThat(check().get(MAJORITY_REQUIRED).passed()).isEqualTo(isLearnerRunning);
  }

  @Test
  void minorityMayLearnThatAnEarlierSendWasAccepted() {
    group.deliver(group.send(group.get(4), 0), group.active);
    group.partition(4);
    group.advance(100);
    group.get(4).acceptAll();
    group.advance(100);
    heal(4);
    assertNoViolation();
  }

  @Test
  void votesMayAccumulateAcrossSuccessivePauses() {
    group.logFault(Fault.Kind.PAUSE, 2, 3, 4);
    List<Sent> pending = group.runStalled(100, group.select(0), null);
    group.advance(400);
    group.logFault(Fault.Kind.PAUSE, 1);
    group.logFault(Fault.Kind.RESUME, 2);
    group.advance(100);
    group.deliverAndAccept(pending);
    group.advance(100);
    group.logFault(Fault.Kind.RESUME, 1, 3, 4);
    assertNoViolation();
  }

  @Test
  void removalMayWaitForAPausedMemberThatTheMajorityNeeds() {
    startGroup(3);
    group.kill(2);
    group.logFault(Fault.Kind.PAUSE, 1);
    group.advance(6000);
    group.logFault(Fault.Kind.RESUME, 1);
    group.advance(2500);
    group.installView(group.active);
    assertNoViolation();
  }

  private void startPairWithBlockedMember() {
    startGroup(2);
    group.logFault(Fault.Kind.SLOW_CONSUMER, 0);
    group.advance(100);
  }

  private void leaveAndStopPeer() {
    var _ = group.get(1).recorder.leave();
    group.advance(100);
    group.kill(1);
  }

  private List<Sent> acceptSendsOfBlockedMember() {
    List<Sent> pending = group.runStalled(100, group.select(0), null);
    group.get(0).acceptAll();
    group.advance(2000);
    return pending;
  }

  private void unblockAndInstallView(List<Sent> pending) {
    group.logFault(Fault.Kind.SLOW_CONSUMER_END, 0);
    group.installView(group.active);
    group.deliverAndAccept(pending);
  }

  @Test
  void blockedMemberMayAcceptInAQueuedView() {
    startPairWithBlockedMember();
    leaveAndStopPeer();
    unblockAndInstallView(acceptSendsOfBlockedMember());
    assertNoViolation();
  }

  @Test
  void pauseAfterABlockedCallbackKeepsTheViewQueued() {
    startPairWithBlockedMember();
    leaveAndStopPeer();
    List<Sent> pending = acceptSendsOfBlockedMember();
    group.logFault(Fault.Kind.PAUSE, 0);
    group.advance(100);
    group.logFault(Fault.Kind.SLOW_CONSUMER_END, 0);
    group.advance(2000);
    group.logFault(Fault.Kind.RESUME, 0);
    group.installView(group.active);
    group.deliverAndAccept(pending);
    assertNoViolation();
  }

  @Test
  void blockedMinorityMustNotCommitAView() {
    startPairWithBlockedMember();
    group.kill(1);
    unblockAndInstallView(acceptSendsOfBlockedMember());
    assertViolation(MAJORITY_REQUIRED, "committed view");
  }

  @Test
  void queuedEvictionDoesNotExcuseAnAcceptanceWithoutAMajority() {
    startPairWithBlockedMember();
    group.partition(1);
    group.advance(1500);
    List<Sent> pending = acceptSendsOfBlockedMember();
    heal(1);
    group.advance(100);
    group.active.remove(group.get(1));
    unblockAndInstallView(pending);
    group.get(1).terminate(Termination.Cause.EVICTED);
    assertViolation(MAJORITY_REQUIRED, "had it accepted");
  }

  @Test
  void queuedViewDoesNotExcuseAnEarlierAcceptance() {
    startPairWithBlockedMember();
    group.partition(1);
    List<Sent> pending = acceptSendsOfBlockedMember();
    heal(1);
    group.advance(100);
    leaveAndStopPeer();
    unblockAndInstallView(pending);
    assertViolation(MAJORITY_REQUIRED, "had it accepted");
  }

  private void heal(Integer... isolated) {
    group.logFault(Fault.Kind.HEAL);
    group.active.addAll(group.select(isolated));
  }

  private void runEvenSplit(long numberingMilliseconds, long refusalMillisecondsAfterHeal) {
    startGroup(4);
    List<ScriptedMember> all = group.select(0, 1, 2, 3);
    group.partition(0, 1);
    List<Sent> pending = group.runStalled(numberingMilliseconds, all, null);
    group.runStalled(2000, all, Refusal.NO_MAJORITY);
    heal(0, 1);
    group.runStalled(refusalMillisecondsAfterHeal, all, Refusal.NO_MAJORITY);
    group.deliverAndAccept(pending);
  }

  @Test
  void evenSplitThatStopsAndResumesPasses() {
    runEvenSplit(4900, 1000);
    assertNoViolation();
  }

  @Test
  void sendsMustBeRefusedWithinFiveSeconds() {
    runEvenSplit(5200, 1000);
    assertOnlyViolation(MAJORITY_REQUIRED, "did not refuse a send");
  }

  @Test
  void groupMustResumeAfterHealing() {
    runEvenSplit(3000, 6000);
    assertOnlyViolation(MAJORITY_REQUIRED, "although it had had a majority");
  }

  @Test
  void viewOfOneMayRefuseSendsAfterAnOutage() {
    allowsSeveralArchives = true;
    refuseSendsInAViewOfOne();
    assertNoViolation();
  }

  @Test
  void viewOfOneMustResumeWithoutARedundantArchive() {
    refuseSendsInAViewOfOne();
    assertOnlyViolation(MAJORITY_REQUIRED, "although it had had a majority");
  }

  @Test
  void founderWithOneArchiveMustResume() {
    startGroup(1);
    // A joiner may be an unannounced voter, so its partition counts as an outage.
    group.restore(group.startMember(1), group.lastIndex);
    group.partition(1);
    group.advance(1000);
    group.logFault(Fault.Kind.HEAL);
    group.runStalled(6000, group.select(0), Refusal.NO_MAJORITY);
    assertOnlyViolation(MAJORITY_REQUIRED, "although it had had a majority");
  }

  private void refuseSendsInAViewOfOne() {
    runEvenSplit(3000, 1000);
    for (int index = 3; index > 0; index--) {
      var _ = group.get(index).recorder.leave();
      group.advance(100);
      group.installView(group.select(0, 1, 2).subList(0, index));
      group.kill(index);
    }
    group.runStalled(6000, group.select(0), Refusal.NO_MAJORITY);
  }

  @Test
  void minorityMustNotRemoveACrashedMajority() {
    group.kill(2, 3, 4);
    group.advance(10);
    group.installView(group.active);
    assertOnlyViolation(MAJORITY_REQUIRED, "committed view");
  }

  /** Two of five members crash, and a third one before the view without the two is announced. */
  private void announceRemovalAfterThirdCrash(int crashIntervalMillis) {
    group.kill(3, 4);
    group.advance(crashIntervalMillis);
    var members = List.copyOf(group.active);
    group.kill(2);
    group.advance(2000);
    group.installView(members);
  }

  @Test
  void viewThatWasCommittedBeforeAnOutageMayBeAnnouncedLate() {
    recordRemovalsAfter(2000);
    announceRemovalAfterThirdCrash(2500);
    group.installView(group.active);
    assertNoViolation();
  }

  private void recordRemovalsAfter(int delayMillis) {
    long commitNanos = group.nowNanos + delayMillis * TimeSpan.MILLISECOND;
    group.select(3, 4).forEach(member -> removalNanos.put(member.getSelf().id(), commitNanos));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void minorityMustNotRemoveMembersThatCrashedBeforeItsOutage(boolean isCommitTimeKnown) {
    if (isCommitTimeKnown) {
      recordRemovalsAfter(4400);
    }
    announceRemovalAfterThirdCrash(2500);
    group.installView(group.active);
    assertOnlyViolation(MAJORITY_REQUIRED, "committed view");
  }

  @Test
  void minorityMustNotRemoveACrashedMajorityInTwoSteps() {
    announceRemovalAfterThirdCrash(10);
    group.installView(group.active);
    assertOnlyViolation(MAJORITY_REQUIRED, "committed view");
  }

  @Test
  void groupMayShrinkOneMajorityAtATime() {
    for (Integer[] crashed : List.of(new Integer[] {3, 4}, new Integer[] {2})) {
      group.kill(crashed);
      group.runTraffic(3000, 1);
      group.installView(group.active);
      group.runTraffic(10, 1);
    }
    assertNoViolation();
  }

  @Test
  void minorityMustNotCommitASwap() {
    group.kill(2, 3, 4);
    group.advance(10);
    group.runSwap("alone", State.COMPLETED, 0, 1);
    assertOnlyViolation(MAJORITY_REQUIRED, "committed swap alone");
  }

  @Test
  void removalAfterFiveSecondsIsLate() {
    group.kill(4);
    group.runTraffic(5100, 1);
    group.installView(group.active);
    assertOnlyViolation(CRASH_REMOVAL_WITHIN_5_S, "installed a view without it: 6.101 s");
  }

  @Test
  void crashedMemberMustBeRemoved() {
    group.kill(4);
    group.runTraffic(6000, 1);
    assertOnlyViolation(CRASH_REMOVAL_WITHIN_5_S, "installed a view without it: never");
  }

  @Test
  void removalWaitsForAMajority() {
    group.kill(4);
    group.partition(0, 1);
    group.advance(8000);
    heal(0, 1);
    group.runTraffic(4000, 1);
    group.installView(group.active);
    assertNoViolation();
  }

  /** Crashes a restored joiner and, after {@code trafficMilliseconds}, one of three voters. */
  private void stallAfterCrashOfJoinerAndVoter(long trafficMilliseconds) {
    startGroup(3);
    group.restore(group.startMember(3), group.lastIndex);
    group.kill(3);
    group.runTraffic(trafficMilliseconds, 1);
    group.kill(2);
    group.runStalled(3000, group.active, null);
    group.runStalled(7000, group.active, Refusal.NO_MAJORITY);
  }

  @Test
  void joinerThatCrashesAroundItsPromotionMayCostTheMajority() {
    stallAfterCrashOfJoinerAndVoter(0);
    assertNoViolation();
  }

  @Test
  void joinerThatWasNeverPromotedDoesNotExcuseALaterStall() {
    stallAfterCrashOfJoinerAndVoter(1500);
    assertViolation(CRASH_REMOVAL_WITHIN_5_S, "never");
  }

  @Test
  void crashDuringALeaveMayCostTheMajority() {
    startGroup(3);
    var _ = group.get(1).recorder.leave();
    group.kill(2);
    group.runStalled(3000, group.select(0), null);
    group.runStalled(9000, group.select(0), Refusal.NO_MAJORITY);
    assertNoViolation();
  }

  private ScriptedMember evictAfterPause(long milliseconds) {
    ScriptedMember paused = group.active.removeLast();
    group.logFault(Fault.Kind.PAUSE, paused.index);
    group.runTraffic(milliseconds, 1);
    group.installView(group.active);
    group.logFault(Fault.Kind.RESUME, paused.index);
    return paused;
  }

  @Test
  void pauseOfOneSecondMustNotEvict() {
    evictAfterPause(1000).terminate(Termination.Cause.EVICTED);
    assertOnlyViolation(CRASH_REMOVAL_WITHIN_5_S, "after a pause of at most 1 s");
  }

  @Test
  void longPauseMayEvict() {
    evictAfterPause(3000).terminate(Termination.Cause.EVICTED);
    assertNoViolation();
  }

  @Test
  void evictedMemberMustBeTold() {
    ScriptedMember evicted = evictAfterPause(3000);
    group.runTraffic(11_000, 1);
    evicted.recorder.finish();
    assertOnlyViolation(REJOIN_AS_NEW_MEMBER, "did not terminate with EVICTED");
  }

  @Test
  void identityMustNotReturn() {
    long id = group.get(4).getSelf().id();
    group.kill(4);
    group.installView(group.active);
    group.runTraffic(100, 1);
    ScriptedMember joiner = group.startMember(4, id);
    group.restore(joiner, group.lastIndex);
    group.admit(joiner);
    assertViolation(REJOIN_AS_NEW_MEMBER, "with the id of the earlier");
    assertViolation(REJOIN_AS_NEW_MEMBER, "but is in view " + group.viewId);
  }

  @Test
  void snapshotMustHaveItsExactIndex() {
    ScriptedMember joiner = group.startMember(5);
    group.restore(joiner, group.lastIndex - 1);
    assertViolation(REJOIN_AS_NEW_MEMBER, "restored a snapshot of index " + group.lastIndex);
  }

  @Test
  void joinerMustRestoreASnapshot() {
    group.admit(group.startMember(5));
    assertViolation(REJOIN_AS_NEW_MEMBER, "before it restored a snapshot");
  }

  @Test
  void joinerMustAdoptTheCurrentModules() {
    group.runSwap("current", State.COMPLETED, 10, 1);
    group.restart(5, 10).modules.clear();
    assertViolation(REJOIN_AS_NEW_MEMBER, "joined and ended with modules []");
  }
}
