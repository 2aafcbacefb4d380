package org.baton.core.service;

import org.baton.api.ModuleSpec;
import org.baton.core.state.SwapProposal;
import org.baton.spi.Listener;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Service;

/**
 * Obtains the code of swappable modules, off the protocol thread. It fetches a jar by hash from
 * other members, and retains the jars of {@link Deployment#getRetainedModules}.
 */
public interface ModuleLibrary {
  Service<ModuleLibrary, Results, Service.None> SERVICE =
      Service.of(ModuleLibrary.class, Results.class, Service.None.class);

  /** Replies exactly once, unless the module stops being retained first. */
  void load(ModuleSpec spec, Listener<Results> listener);

  /** Like {@link #load}, but first verifies the signatures of the jars whose code is cached. */
  void reload(ModuleSpec spec, Listener<Results> listener);

  /** Verifies the operator's authorization of a swap. Replies exactly once. */
  void authorize(SwapProposal proposal, Listener<Results> listener);

  /** The replies. */
  interface Results {
    void onLoaded(ModuleSpec spec, ModuleFactory factory);

    void onLoadFailed(ModuleSpec spec, String reason);

    void onAuthorized(String swapId);

    /** {@code expired} tells that only this member's wall clock refuses the signature. */
    void onAuthorizationFailed(String swapId, String reason, boolean expired);
  }
}
