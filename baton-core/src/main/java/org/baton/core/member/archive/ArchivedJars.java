package org.baton.core.member.archive;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.baton.api.Artifact;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRequest;
import org.baton.core.member.transfer.JarLibrary;
import org.baton.core.service.SwapPreparation;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Deployment;
import org.baton.core.state.GroupState;
import org.baton.core.state.Installation;
import org.baton.core.state.PendingSwap;
import org.baton.core.storage.record.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * Copies the group's jars into one archive. A completed swap must survive a restart, which replays
 * every slot that any archive holds. So the archive writes no slot before the jars of its modules.
 * Those of a module that {@linkplain Installation#awaitsStart awaits its start} stay in the earlier
 * archives' directories instead.
 */
final class ArchivedJars {
  private final JarLibrary library;
  private final ArchiveSession session;
  private final Map<String, JarWrite> writes = new HashMap<>();

  /**
   * Retained by any state since the archive's start. That is durable, so no restart needs others.
   * The disk thread reads it.
   */
  private final Set<String> usedHashes = ConcurrentHashMap.newKeySet();

  private Set<String> retainedHashes = Set.of();
  private Set<String> pendingHashes = Set.of();
  private Deployment deployment;
  private ArchivePosition lastPosition;

  /** The position before the first slot that needs a jar that is not synced, or null. */
  private @Nullable ArchivePosition maxPosition;

  private boolean hasInitialJars;

  /** {@code state} is the group's state at {@code start}. */
  ArchivedJars(
      JarLibrary library, ArchiveSession session, ArchivePosition start, GroupState state) {
    this.library = library;
    this.session = session;
    this.lastPosition = start;
    this.deployment = state.deployment();
    retainJars(deployment);
  }

  /** Called before the session gets {@code entry}. */
  void recordEntry(LogEntry entry) {
    if (entry.slot().archivesState()) {
      retainJars(entry.state().deployment());
    }
    lastPosition = entry.getPosition();
  }

  /** Passes the session the jars that have arrived, and the last entry that it may write. */
  void addArrivedJars() {
    boolean areAllSynced = true;
    for (String hash : retainedHashes) {
      JarWrite write = writes.get(hash);
      areAllSynced &= write != null && write.isSynced();
      if (write == null) {
        library.findJar(hash).ifPresent(source -> startWrite(hash, source));
      }
    }
    if (areAllSynced
        || listUnsyncedHashes(Deployment.collectJarHashes(listStartedModules())).isEmpty()) {
      maxPosition = null;
      hasInitialJars = true;
    } else if (maxPosition == null) {
      maxPosition = lastPosition;
    }
    session.setMaxPosition(maxPosition);
  }

  /** Tells whether a snapshot makes the archive sufficient for a restart. */
  boolean hasInitialJars() {
    return hasInitialJars;
  }

  /** Makes a member's approval of the pending swap depend on the writes of its jars. */
  SwapPreparation restrictPreparation(SwapPreparation preparation, Peer self) {
    List<String> hashes = listUnsyncedHashes(pendingHashes);
    if (preparation.result() != SwapPreparation.Result.PREPARED
        || hashes.stream()
            .map(writes::get)
            .allMatch(write -> write != null && write.isDeferred())) {
      return preparation;
    }
    for (String hash : hashes) {
      JarWrite write = writes.get(hash);
      if (write != null && write.getFailure() != null) {
        return new SwapPreparation(
            preparation.swapId(),
            SwapPreparation.Result.REFUSED,
            "cannot archive the jar on " + self + ": " + write.getFailure());
      }
    }
    return new SwapPreparation(preparation.swapId(), SwapPreparation.Result.ARCHIVING, "");
  }

  private List<ModuleSpec> listStartedModules() {
    return deployment.installations().stream()
        .filter(it -> !it.awaitsStart())
        .map(Installation::spec)
        .toList();
  }

  private List<String> listUnsyncedHashes(Set<String> hashes) {
    return hashes.stream()
        .filter(retainedHashes::contains)
        .filter(hash -> !writes.containsKey(hash) || !writes.get(hash).isSynced())
        .toList();
  }

  private void startWrite(String hash, Callable<Artifact> source) {
    var write =
        new JarWrite(
            source,
            deployment.getAcceptedJarHashes().contains(hash),
            session.getSpareBytes(),
            usedHashes);
    writes.put(hash, write);
    session.addJar(write);
  }

  /** A failed write is repeated when a swap starts or ends, and a deferred one at its commit. */
  private void retainJars(Deployment latest) {
    if (!latest.history().equals(deployment.history())) {
      writes.values().removeIf(write -> write.getFailure() != null);
    }
    for (String hash : latest.getAcceptedJarHashes()) {
      writes.computeIfPresent(
          hash, (_, write) -> write.isAccepted() || write.isSynced() ? write : null);
    }
    deployment = latest;
    pendingHashes =
        Deployment.collectJarHashes(
            latest.pendingSwap().map(PendingSwap::modules).orElse(List.of()));
    boolean isDryRun =
        latest
            .pendingSwap()
            .filter(swap -> swap.proposal().mode() == SwapRequest.Mode.DRY_RUN)
            .isPresent();
    retainedHashes = isDryRun ? latest.getAcceptedJarHashes() : latest.getRetainedJarHashes();
    usedHashes.addAll(retainedHashes);
    writes.keySet().retainAll(retainedHashes);
    Set<String> storedHashes = new HashSet<>(retainedHashes);
    storedHashes.addAll(latest.keptJarHashes());
    session.retainJars(storedHashes);
    addArrivedJars();
  }
}
