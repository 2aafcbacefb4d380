package org.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRecord.State;
import org.baton.api.SwapRequest;
import org.baton.core.platform.Release;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransitionTest {
  private static final ModuleSpec OLD_ORDER = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "old");
  private static final ModuleSpec NEW_ORDER = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "new");
  private static final List<Peer> PEERS =
      IntStream.rangeClosed(1, 5)
          .mapToObj(i -> new Peer(i, "m" + i, "host" + i / 3, "a:" + i))
          .toList();

  private GroupState state =
      GroupState.found(
          PEERS.getFirst(),
          List.of(
              ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "detector"),
              ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "multicast"),
              OLD_ORDER));

  @BeforeEach
  void formGroup() {
    apply(new Command.ChangeView(1, toJoiners(PEERS.subList(1, 5)), List.of(), List.of()));
    apply(new Command.ChangeView(2, List.of(), List.of(2L, 3L, 4L, 5L), List.of()));
  }

  @Test
  void coordinatorsPreferDistinctHosts() {
    assertThat(state.membership().roles().coordinators())
        .extracting(Peer::id)
        .containsExactly(1L, 3L, 2L);
  }

  @Test
  void lastVoterTakesTheRankOfARemovedOneWhoseIdentityIsNeverAdmittedAgain() {
    evict(2);
    apply(
        new Command.ChangeView(
            state.getEpoch(), toJoiners(List.of(PEERS.get(1))), List.of(), List.of()));

    assertThat(state.membership().voters()).extracting(Peer::id).containsExactly(1L, 5L, 3L, 4L);
    assertThat(state.membership().learners()).isEmpty();
    assertThat(state.membership().findDeparture(2).orElseThrow().lastSequence()).isEqualTo(20);
  }

  @Test
  void commandsOfAnEarlierEpochChangeNothing() {
    GroupState before = state;

    apply(new Command.ChangeView(2, List.of(), List.of(), List.of(new Removal(2, false, ""))));
    apply(new Command.ChangeRoles(2, 1, List.of(3L), List.of()));

    assertThat(state).isSameAs(before);
  }

  @Test
  void swapCommitsWithTheLastApprovalOrTheEvictionOfTheLastMissingVoter() {
    start("a", SwapRequest.Mode.SWAP, NEW_ORDER);
    approve("a", false, 1, 2, 3, 4, 5);
    approve("a", true, 1, 2, 3, 4, 4);
    assertThat(getOrder()).isEqualTo(OLD_ORDER);

    evict(5);
    apply(new Command.AbortSwap("a", "too late"));

    assertThat(getOrder()).isEqualTo(NEW_ORDER);
    assertThat(getStates()).containsExactly(State.COMPLETED);
  }

  @Test
  void lateApprovalDoesNotCountForTheVoterThatTookItsRank() {
    start("a", SwapRequest.Mode.SWAP, NEW_ORDER);
    Command lateApproval = createApproval("a", false, 2);
    evict(2);

    apply(lateApproval);

    assertThat(state.deployment().pendingSwap().orElseThrow().approvals()).isEmpty();
  }

  @Test
  void approvalsAfterAnAbortChangeNothing() {
    start("a", SwapRequest.Mode.SWAP, NEW_ORDER);
    approve("a", false, 1, 2, 3, 4, 5);
    apply(new Command.AbortSwap("a", "refused"));

    approve("a", true, 1, 2, 3, 4, 5);
    start("a", SwapRequest.Mode.SWAP, NEW_ORDER);

    assertThat(getOrder()).isEqualTo(OLD_ORDER);
    assertThat(getStates()).containsExactly(State.ABORTED);
  }

  @Test
  void concurrentSwapIsRejected() {
    start("a", SwapRequest.Mode.SWAP, NEW_ORDER);
    start("b", SwapRequest.Mode.SWAP, NEW_ORDER);

    assertThat(getStates()).containsExactly(State.PREPARING, State.REJECTED);
  }

  @Test
  void dryRunInstallsNothingAndRollbackRestoresThePredecessor() {
    run("dry", SwapRequest.Mode.DRY_RUN, NEW_ORDER);
    assertThat(getOrder()).isEqualTo(OLD_ORDER);

    run("real", SwapRequest.Mode.SWAP, NEW_ORDER);
    run("back", SwapRequest.Mode.ROLLBACK);

    assertThat(getOrder()).isEqualTo(OLD_ORDER);
    assertThat(getStates()).containsExactly(State.VALIDATED, State.COMPLETED, State.COMPLETED);
  }

  @Test
  void manyReportsOfOneFaultRollBackOnce() {
    run("a", SwapRequest.Mode.SWAP, NEW_ORDER);
    long installationId =
        state.deployment().getInstallation(ModuleKind.TOTAL_ORDER).installationId();

    apply(new Command.ReportFault(ModuleKind.TOTAL_ORDER, installationId, "first"));
    apply(new Command.ReportFault(ModuleKind.TOTAL_ORDER, installationId, "second"));

    assertThat(getOrder()).isEqualTo(OLD_ORDER);
    assertThat(getStates()).containsExactly(State.COMPLETED, State.ROLLED_BACK);
  }

  @Test
  void faultAfterARollbackDoesNotReinstallTheRolledBackModule() {
    run("a", SwapRequest.Mode.SWAP, NEW_ORDER);
    run("b", SwapRequest.Mode.SWAP, ModuleSpec.of(ModuleKind.TOTAL_ORDER, "newest"));
    run("back", SwapRequest.Mode.ROLLBACK);

    reportOrderFault();

    assertThat(getOrder()).isEqualTo(OLD_ORDER);
  }

  @Test
  void automaticRollbackAbortsASwapToTheFailedModule() {
    run("a", SwapRequest.Mode.SWAP, NEW_ORDER);
    start("b", SwapRequest.Mode.SWAP, NEW_ORDER);

    reportOrderFault();

    assertThat(getStates()).containsExactly(State.COMPLETED, State.ABORTED, State.ROLLED_BACK);
  }

  @Test
  void roleChangeDoesNotRestartATrial() {
    start("a", SwapRequest.Mode.SWAP, NEW_ORDER);
    approve("a", false, 1, 2, 3, 4, 5);
    PendingSwap before = state.deployment().pendingSwap().orElseThrow();

    apply(new Command.ChangeRoles(state.getEpoch(), 1, List.of(3L), List.of()));

    assertThat(state.membership().roles().demoted()).hasSize(1);
    assertThat(state.deployment().pendingSwap()).contains(before);
  }

  private void reportOrderFault() {
    Installation order = state.deployment().getInstallation(ModuleKind.TOTAL_ORDER);
    apply(new Command.ReportFault(ModuleKind.TOTAL_ORDER, order.installationId(), "it threw"));
  }

  private void run(String id, SwapRequest.Mode mode, ModuleSpec... modules) {
    start(id, mode, modules);
    approve(id, false, 1, 2, 3, 4, 5);
    approve(id, true, 1, 2, 3, 4, 5);
  }

  private void start(String id, SwapRequest.Mode mode, ModuleSpec... modules) {
    apply(
        new Command.StartSwap(
            new SwapProposal(
                id, mode, List.of(modules), "", "operator", 1, SwapProposal.UNSIGNED)));
  }

  private void approve(String id, boolean trial, long... voterIds) {
    LongStream.of(voterIds).forEach(voterId -> apply(createApproval(id, trial, voterId)));
  }

  private Command createApproval(String id, boolean trial, long voterId) {

    int rank = DurableView.listIds(state.membership().voters()).indexOf(voterId);
    long trialId =
        Math.max(state.deployment().pendingSwap().map(PendingSwap::trialId).orElse(0L), 1);
    return new Command.ApproveSwap(id, trial ? trialId : 0, state.getEpoch(), RankSet.of(rank));
  }

  private static List<Joiner> toJoiners(List<Peer> members) {
    return members.stream()
        .map(member -> new Joiner(member, member.id(), Release.CURRENT))
        .toList();
  }

  private void evict(long memberId) {
    List<Removal> removals = List.of(new Removal(memberId, false, "silent"));
    apply(new Command.ChangeView(state.getEpoch(), List.of(), List.of(), removals));
  }

  private void apply(Command command) {
    state = Transition.apply(state, List.of(command), 0, memberId -> 10 * memberId).state();
  }

  private ModuleSpec getOrder() {
    return state.deployment().getInstallation(ModuleKind.TOTAL_ORDER).spec();
  }

  private List<State> getStates() {
    return state.deployment().history().listRecords().stream().map(SwapRecord::state).toList();
  }
}
