package org.baton.core.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.baton.api.ModuleComparison;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.jspecify.annotations.Nullable;

/** How commands change the {@link Deployment}: a mutable copy, and the rules of a swap. */
final class DeploymentEditor {
  /**
   * After this many missed deadlines the leader is replaced, in case the cause is local to it.
   * After as many again, the order module is rolled back.
   */
  private static final int MAX_MISSES_PER_LEADER = 3;

  private static final int MISS_EXPIRY_CHECKPOINTS = 100;

  private static final int MAX_KEPT_JARS = 8;

  private final long orderedIndex;
  private final Consumer<SwapRecord> events;
  private final List<ModuleSpec> foundingModules;
  private final Map<ModuleKind, Installation> installations = new EnumMap<>(ModuleKind.class);
  private SwapHistory history;
  private List<ModuleSpec> rollbackModules;
  private List<SwapProposal> jarProposals;
  private @Nullable PendingSwap swap;
  private long lastModuleId;
  private int missCount;
  private int missExpiry;
  private List<String> keptJarHashes;

  DeploymentEditor(Deployment current, long orderedIndex, Consumer<SwapRecord> events) {
    this.orderedIndex = orderedIndex;
    this.events = events;
    foundingModules = current.foundingModules();
    current.installations().forEach(it -> installations.put(it.spec().kind(), it));
    history = current.history();
    rollbackModules = current.rollbackModules();
    jarProposals = current.jarProposals();
    swap = current.pendingSwap().orElse(null);
    lastModuleId = current.lastModuleId();
    missCount = current.missCount();
    missExpiry = current.missExpiry();
    keptJarHashes = current.keptJarHashes();
  }

  Deployment build() {
    return new Deployment(
        lastModuleId,
        List.copyOf(installations.values()),
        foundingModules,
        rollbackModules,
        jarProposals,
        Optional.ofNullable(swap),
        history,
        missCount,
        missExpiry,
        keptJarHashes);
  }

  /** Gives the modules of a kind new instances. */
  void restart(ModuleKind kind) {
    Installation current = getInstallation(kind);
    installations.put(
        kind, current.withInstances(++lastModuleId, reserveComponentIds(current.spec())));
  }

  void recordFailure(Command.RecordLocalFailure command) {
    installations.replaceAll(
        (_, it) ->
            it.installationId() == command.installationId()
                ? it.withFailure(command.failure())
                : it);
  }

  /** Prepares the modules for a new generation, which has loaded none of them. */
  void inheritModules(int level) {
    abortPendingSwap("the group restarted from disk");
    boolean marksFallbacks = level >= Installation.PENDING_FALLBACK_LEVEL;
    installations.replaceAll(
        (_, it) ->
            it.withPendingStart()
                .withPendingFallback(
                    marksFallbacks && !it.fallback().listArtifactHashes().isEmpty()));
  }

  void confirmStarts(List<Long> installationIds) {
    installations.replaceAll(
        (_, it) ->
            it.awaitsStart() && installationIds.contains(it.installationId())
                ? it.withConfirmedStart()
                : it);
  }

  void restartModule(Command.RestartModule request) {
    if (getInstallation(request.kind()).instanceId() == request.instanceId()) {
      restart(request.kind());
    }
  }

  /** Gives a running trial new instances. Its approvals stand. */
  void restartTrial() {
    if (swap != null && swap.isInTrial()) {
      swap =
          new PendingSwap(
              swap.proposal(),
              swap.modules(),
              swap.approvals(),
              reserveTrialIds(),
              swap.comparisons());
    }
  }

  /** The new leader has not judged an order module on trial, so that trial starts again. */
  void recordLeaderChange() {
    if (swap != null && swap.isInTrial() && swap.hasOrderModule()) {
      swap = new PendingSwap(swap.proposal(), swap.modules(), List.of(), reserveTrialIds());
    }
  }

  void startSwap(SwapProposal proposal, int level) {
    if (history.findRecord(proposal, orderedIndex).isPresent()) {
      return;
    }
    Optional<String> conflict = proposal.findConflict(build().getModules());
    Optional<Command.AbortSwap> abort =
        Optional.ofNullable(swap)
            .filter(_ -> conflict.isEmpty())
            .filter(
                _ -> level >= PendingSwap.UNCONDITIONAL_ABORT_LEVEL || !rollbackModules.isEmpty())
            .flatMap(pending -> pending.findAbortBy(proposal));
    abort.ifPresent(it -> abortPendingSwap(it.reason()));
    List<ModuleSpec> modules =
        proposal.mode() == SwapRequest.Mode.ROLLBACK ? rollbackModules : proposal.modules();
    PendingSwap requested = new PendingSwap(proposal, modules, List.of(), 0);
    if (conflict.isPresent()) {
      record(requested, SwapRecord.State.REJECTED, conflict.get());
    } else if (swap != null) {
      record(requested, SwapRecord.State.REJECTED, "swap " + swap.getId() + " is in progress");
    } else if (modules.isEmpty()) {
      String reason =
          abort
              .map(
                  it ->
                      "it has aborted the swap "
                          + it.swapId()
                          + "; no earlier swap is left to roll back")
              .orElse("there is no swap to roll back");
      record(requested, SwapRecord.State.REJECTED, reason);
    } else {
      swap = requested;
      record(requested, SwapRecord.State.PREPARING, "");
    }
  }

  void approveSwap(Command.ApproveSwap approval, Membership membership) {
    if (swap != null
        && isPending(approval.swapId())
        && swap.trialId() == approval.trialId()
        && approval.epoch() == membership.epoch()) {
      Set<Long> approvals = new LinkedHashSet<>(swap.approvals());
      approvals.addAll(approval.ranks().selectIds(membership.voters()));
      swap =
          new PendingSwap(
              swap.proposal(),
              swap.modules(),
              List.copyOf(approvals),
              swap.trialId(),
              approval.comparisons().isEmpty() ? swap.comparisons() : approval.comparisons());
    }
  }

  void abortSwap(Command.AbortSwap abort) {
    if (isPending(abort.swapId())) {
      PendingSwap aborted = requireNonNull(swap);
      swap =
          new PendingSwap(aborted.proposal(), aborted.modules(), List.of(), 0, abort.comparisons());
      abortPendingSwap(abort.reason());
    }
  }

  void abortPendingSwap(String reason) {
    if (swap != null) {
      record(swap, SwapRecord.State.ABORTED, reason);
      swap = null;
    }
  }

  /** Starts the trial, or commits the swap, once every voter has approved the current phase. */
  void advanceSwap(List<Peer> voters) {
    PendingSwap pending = swap;
    if (pending == null
        || pending.approvals().size() < voters.size()
        || !pending.listMissingVoters(voters).isEmpty()) {
      return;
    }
    if (!pending.isInTrial()) {
      swap = new PendingSwap(pending.proposal(), pending.modules(), List.of(), reserveTrialIds());
      // The voters have verified this signature, so it renews that of each accepted jar that it
      // names.
      updateJarProposals(pending.proposal());
      return;
    }
    swap = null;
    if (pending.proposal().mode() == SwapRequest.Mode.DRY_RUN) {
      record(pending, SwapRecord.State.VALIDATED, "");
      return;
    }
    if (pending.proposal().mode() == SwapRequest.Mode.ROLLBACK) {
      for (ModuleSpec module : pending.modules()) {
        Installation replaced = getInstallation(module.kind());
        reinstall(module);
        keepUnchangedInstances(replaced);
      }
    } else {
      replaceModules(pending.modules(), pending.comparisons());
    }
    updateJarProposals(pending.proposal());
    record(pending, SwapRecord.State.COMPLETED, "");
  }

  /** A module that replaces itself keeps its predecessor as the target of a rollback. */
  private void replaceModules(List<ModuleSpec> modules, List<ModuleComparison> comparisons) {
    List<ModuleSpec> replacedModules = new ArrayList<>();
    for (ModuleSpec module : modules) {
      Installation current = getInstallation(module.kind());
      Optional<ModuleComparison> trial = current.trial();
      boolean fallbackAwaitsStart = current.fallbackAwaitsStart();
      if (module.equals(current.spec())) {
        install(module, current.fallback());
      } else {
        trial = comparisons.stream().filter(it -> it.kind() == module.kind()).findAny();
        fallbackAwaitsStart =
            current.awaitsStart() && !current.spec().listArtifactHashes().isEmpty();
        install(module, current.spec());
        keepUnchangedInstances(current);
        replacedModules.add(current.spec());
      }
      installations.put(
          module.kind(),
          getInstallation(module.kind()).withTrial(trial).withPendingFallback(fallbackAwaitsStart));
    }
    if (!replacedModules.isEmpty()) {
      rollbackModules = List.copyOf(replacedModules);
    }
  }

  /**
   * After a swap that changed only components, the other modules keep their instances. The
   * interceptors are replaced together, because their order is that of their launches.
   */
  private void keepUnchangedInstances(Installation replaced) {
    ModuleSpec oldSpec = replaced.spec();
    Installation installed = getInstallation(oldSpec.kind());
    ModuleSpec spec = installed.spec();
    if (spec.equals(oldSpec)
        || !spec.listParts().getFirst().equals(oldSpec.listParts().getFirst())) {
      return;
    }
    boolean keepsInterceptors = listInterceptors(spec).equals(listInterceptors(oldSpec));
    List<Long> componentIds = new ArrayList<>(installed.componentIds());
    for (int index = 0; index < componentIds.size(); index++) {
      ModuleSpec.Component component = spec.components().get(index);
      int oldIndex = oldSpec.components().indexOf(component);
      if (oldIndex >= 0 && (keepsInterceptors || !component.isInterceptor())) {
        componentIds.set(index, replaced.componentIds().get(oldIndex));
      }
    }
    installations.put(spec.kind(), installed.withInstances(replaced.instanceId(), componentIds));
  }

  private static List<ModuleSpec.Component> listInterceptors(ModuleSpec spec) {
    return spec.components().stream().filter(ModuleSpec.Component::isInterceptor).toList();
  }

  /** Installs an earlier module, and forgets the current one, so that no rollback returns to it. */
  private void reinstall(ModuleSpec module) {
    install(
        module,
        foundingModules.stream().filter(m -> m.kind() == module.kind()).findAny().orElseThrow());
    rollbackModules = rollbackModules.stream().filter(m -> m.kind() != module.kind()).toList();
  }

  private void updateJarProposals(SwapProposal verified) {
    Set<String> remainingHashes = build().getAcceptedJarHashes();
    List<SwapProposal> candidates = new ArrayList<>(jarProposals);
    candidates.add(verified);
    List<SwapProposal> retained = new ArrayList<>();
    for (SwapProposal candidate : candidates.reversed()) {
      if (remainingHashes.removeAll(candidate.listJarHashes())) {
        retained.addFirst(candidate);
      }
    }
    jarProposals = List.copyOf(retained);
  }

  /** Installs the fallback of a failed module. Reports about an earlier module are ignored. */
  void rollBack(Command.ReportFault fault) {
    Installation failed = getInstallation(fault.kind());
    if (fault.installationId() < failed.installationId()) {
      return;
    }
    if (swap != null && swap.modules().contains(failed.spec())) {
      abortSwap(new Command.AbortSwap(swap.getId(), "the group has rolled back " + failed.spec()));
    }
    reinstall(failed.fallback());
    if (swap != null) {
      swap.proposal().findConflict(build().getModules()).ifPresent(this::abortPendingSwap);
    }
    if (failed.awaitsStart() || failed.fallbackAwaitsStart()) {
      installations.put(fault.kind(), getInstallation(fault.kind()).withPendingStart());
    }
    if (failed.awaitsStart()) {
      keptJarHashes =
          Stream.concat(failed.spec().listArtifactHashes().stream(), keptJarHashes.stream())
              .distinct()
              .limit(MAX_KEPT_JARS)
              .toList();
    }
    record(
        new SwapRecord(
            "automatic-" + lastModuleId,
            "group",
            List.of(failed.fallback()),
            SwapRecord.State.ROLLED_BACK,
            orderedIndex,
            failed.spec() + " failed: " + fault.reason(),
            fault.comparisons()),
        SwapRequest.Mode.ROLLBACK,
        SwapProposal.UNSIGNED);
  }

  /** Tells whether the leader must be replaced. */
  boolean recordMissedDeadline(Command.ReportMissedDeadline miss) {
    Installation order = getInstallation(ModuleKind.TOTAL_ORDER);
    if (miss.instanceId() < order.installationId()) {
      return false;
    }
    missExpiry = MISS_EXPIRY_CHECKPOINTS;
    if (++missCount >= 2 * MAX_MISSES_PER_LEADER && order.hasFallback()) {
      String reason =
          "it missed the ordering deadline "
              + missCount
              + " times although the members were responsive";
      rollBack(new Command.ReportFault(ModuleKind.TOTAL_ORDER, order.installationId(), reason));
    }
    return missCount == MAX_MISSES_PER_LEADER;
  }

  void recordCheckpoint() {
    if (missExpiry > 0 && --missExpiry == 0) {
      missCount = 0;
    }
  }

  private void install(ModuleSpec spec, ModuleSpec fallback) {
    long id = ++lastModuleId;
    installations.put(
        spec.kind(),
        new Installation(spec, fallback, id, id).withInstances(id, reserveComponentIds(spec)));
    if (spec.kind() == ModuleKind.TOTAL_ORDER) {
      missCount = 0;
    }
  }

  private long reserveTrialIds() {
    long firstId = lastModuleId + 1;
    lastModuleId += PendingSwap.countTrialIds(requireNonNull(swap).modules());
    return firstId;
  }

  private List<Long> reserveComponentIds(ModuleSpec spec) {
    long firstId = lastModuleId + 1;
    lastModuleId += spec.components().size();
    return LongStream.rangeClosed(firstId, lastModuleId).boxed().toList();
  }

  private boolean isPending(String swapId) {
    return swap != null && swap.getId().equals(swapId);
  }

  private Installation getInstallation(ModuleKind kind) {
    return requireNonNull(installations.get(kind));
  }

  private void record(PendingSwap subject, SwapRecord.State state, String reason) {
    SwapProposal proposal = subject.proposal();
    record(
        new SwapRecord(
            proposal.id(),
            proposal.requester(),
            subject.modules(),
            state,
            orderedIndex,
            reason,
            subject.comparisons()),
        proposal.mode(),
        proposal.expiryMillis());
  }

  private void record(SwapRecord record, SwapRequest.Mode mode, long expiryMillis) {
    history = history.addEntry(new SwapHistory.Entry(record, mode, expiryMillis));
    events.accept(record);
  }
}
