package org.baton.core.archive;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.baton.api.Artifact;
import org.baton.api.ModuleSpec;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.state.Deployment;
import org.baton.core.state.GroupState;
import org.baton.core.transfer.JarLibrary;
import org.jspecify.annotations.Nullable;

/**
 * Copies the group's jars into one archive. A restart needs the jars of the active modules, so the
 * archive vouches for no slot whose state has such a jar before that jar is on its disk.
 */
final class ArchivedJars {
  private final JarLibrary library;
  private final ArchiveSession session;
  private final Set<String> missingHashes = new LinkedHashSet<>();
  private Set<String> retainedHashes = Set.of();
  private List<ModuleSpec> activeModules = List.of();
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
    retainJars(state.deployment());
    hasInitialJars = maxPosition == null;
  }

  /** Called before the session gets {@code entry}. */
  void recordEntry(LogEntry entry) {
    if (entry.slot().archivesState()) {
      retainJars(entry.state().deployment());
    }
    lastPosition = entry.getPosition();
  }

  /** Passes the session the jars that have arrived. It writes them before any later entry. */
  void addArrivedJars() {
    for (String hash : List.copyOf(missingHashes)) {
      Optional<Callable<Artifact>> source = library.findJar(hash);
      if (source.isPresent()) {
        missingHashes.remove(hash);
        session.addJar(source.get());
      }
    }
    if (activeModules.stream().map(ModuleSpec::artifactHash).anyMatch(missingHashes::contains)) {
      maxPosition = Objects.requireNonNullElse(maxPosition, lastPosition);
    } else if (!session.hasUnsyncedJars()) {
      maxPosition = null;
      hasInitialJars = true;
    }
  }

  /** Returns the part of {@code synced} that has its jars. */
  ArchivePosition limitPosition(ArchivePosition synced) {
    return maxPosition != null && synced.isAfter(maxPosition) ? maxPosition : synced;
  }

  /** Tells whether a snapshot makes the archive sufficient for a restart. */
  boolean hasInitialJars() {
    return hasInitialJars;
  }

  private void retainJars(Deployment deployment) {
    Set<String> hashes = deployment.getRetainedJarHashes();
    hashes.stream().filter(hash -> !retainedHashes.contains(hash)).forEach(missingHashes::add);
    missingHashes.retainAll(hashes);
    retainedHashes = hashes;
    activeModules = deployment.getModules();
    session.retainJars(hashes);
    addArrivedJars();
  }
}
