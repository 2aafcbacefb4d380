package org.baton.core.storage.legacy;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/**
 * In version 2, a rollback was recorded as a swap, and made the module that it removed the target
 * of the next rollback. This class finds such records by replaying the history.
 */
public final class V2Rollbacks {
  /** A history of this length may have lost its oldest records. */
  private static final int MAX_HISTORY_LENGTH = 128;

  private V2Rollbacks() {}

  /** Returns the kinds whose last change may have been an operator's rollback. */
  public static Set<V2.ModuleKind> findRolledBackKinds(V2.Deployment deployment) {
    Set<V2.ModuleKind> rolledBackKinds = EnumSet.noneOf(V2.ModuleKind.class);
    // Both lack the modules that only lost records name.
    Map<V2.ModuleKind, V2.ModuleSpec> activeModules = new EnumMap<>(V2.ModuleKind.class);
    Map<V2.ModuleKind, V2.ModuleSpec> replacedModules = new EnumMap<>(V2.ModuleKind.class);
    if (deployment.history().size() < MAX_HISTORY_LENGTH) {
      deployment.foundingModules().forEach(module -> activeModules.put(module.kind(), module));
      replacedModules.putAll(activeModules);
    }
    for (V2.SwapRecord swap : deployment.history()) {
      boolean isCompleted = swap.state() == V2.SwapState.COMPLETED;
      if (!isCompleted && swap.state() != V2.SwapState.ROLLED_BACK) {
        continue;
      }
      boolean mayBeRollback =
          isCompleted
              && !isKnownSwap(swap, deployment)
              && swap.modules().stream()
                  .allMatch(
                      module -> module.equals(replacedModules.getOrDefault(module.kind(), module)));
      for (V2.ModuleSpec module : swap.modules()) {
        V2.ModuleSpec replaced = activeModules.put(module.kind(), module);
        if (replaced != null) {
          replacedModules.put(module.kind(), replaced);
        }
        if (mayBeRollback) {
          rolledBackKinds.add(module.kind());
        } else {
          rolledBackKinds.remove(module.kind());
        }
      }
    }
    return rolledBackKinds;
  }

  /** Only the requests of retained jars were stored with their mode. */
  private static boolean isKnownSwap(V2.SwapRecord swap, V2.Deployment deployment) {
    return deployment.jarProposals().stream()
        .anyMatch(it -> it.id().equals(swap.id()) && it.mode() == V2.SwapMode.SWAP);
  }
}
