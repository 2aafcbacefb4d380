package org.baton.core.state;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.baton.api.ModuleComparison;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRequest;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.codec.Since;

/**
 * The one swap in progress.
 *
 * @param modules the modules to install; for a rollback, they are not in the proposal
 * @param approvals the ids of the voters that have passed the current phase
 * @param trialId 0 while members load the modules; then the first module id of the trial
 * @param comparisons the figures with which the leader has approved the trial
 */
public record PendingSwap(
    SwapProposal proposal,
    List<ModuleSpec> modules,
    List<Long> approvals,
    long trialId,
    @Since(2) List<ModuleComparison> comparisons) {
  /** From this feature level on, a trial compares its modules with the active ones. */
  public static final int COMPARISON_LEVEL = 2;

  public static final String LEVEL_REFUSAL =
      "a shadow or a declared latency needs feature level 2; run 'baton upgrade finalize'";

  /** From this feature level on, a rollback aborts a shadow even if it has no swap to undo. */
  public static final int UNCONDITIONAL_ABORT_LEVEL = 3;

  /** The first ids of a trial: for its main modules, and for the fixed modules that drive them. */
  public static final int TRIAL_MODULE_IDS = 8;

  /** Every member starts to load the modules within this time, which no waiver undercuts. */
  public static final long MAX_PREPARATION_DELAY_NANOS =
      TimingConfig.DEFAULT.getGracePeriodNanos() * 4 / 5;

  public PendingSwap(
      SwapProposal proposal, List<ModuleSpec> modules, List<Long> approvals, long trialId) {
    this(proposal, modules, approvals, trialId, List.of());
  }

  public PendingSwap withApprovals(Collection<Long> voterIds) {
    return new PendingSwap(proposal, modules, List.copyOf(voterIds), trialId, comparisons);
  }

  public String getId() {
    return proposal.id();
  }

  /** Returns how many ids a trial of {@code modules} reserves. The last are the components'. */
  public static int countTrialIds(Collection<ModuleSpec> modules) {
    return TRIAL_MODULE_IDS + modules.stream().mapToInt(it -> it.components().size()).sum();
  }

  /** Returns the abort of this swap, if it has a shadow and {@code request} is a rollback. */
  public Optional<Command.AbortSwap> findAbortBy(SwapProposal request) {
    return proposal.shadowNanos() > 0 && request.mode() == SwapRequest.Mode.ROLLBACK
        ? Optional.of(
            new Command.AbortSwap(
                getId(),
                "the rollback " + request.id() + " does not wait for the end of its shadow"))
        : Optional.empty();
  }

  public boolean isInTrial() {
    return trialId != 0;
  }

  /** Only the leader judges an order module, so its trial depends on the leader. */
  public boolean hasOrderModule() {
    return modules.stream().anyMatch(module -> module.kind() == ModuleKind.TOTAL_ORDER);
  }

  /** Returns those of {@code voters} that have yet to approve the current phase. */
  public List<Peer> listMissingVoters(List<Peer> voters) {
    Set<Long> approvedIds = new HashSet<>(approvals);
    return voters.stream().filter(voter -> !approvedIds.contains(voter.id())).toList();
  }
}
