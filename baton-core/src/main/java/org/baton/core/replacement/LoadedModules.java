package org.baton.core.replacement;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.baton.api.ModuleSpec;
import org.baton.core.state.SwapProposal;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.jspecify.annotations.Nullable;

/** This member's results of loading the modules that the group retains. */
final class LoadedModules implements ModuleLibrary.Results {
  record AuthorizationFailure(String reason, boolean expired) {}

  private final ModuleLibrary library;
  private final Listener<ModuleLibrary.Results> listener;
  private final Runnable onResult;
  private final Set<ModuleSpec> requestedModules = new HashSet<>();
  private final Map<ModuleSpec, ModuleFactory> factories = new HashMap<>();
  private final Map<ModuleSpec, String> failures = new HashMap<>();
  private String requestedSwapId = "";
  private boolean authorized;
  private @Nullable AuthorizationFailure authorizationFailure;

  LoadedModules(ModuleContext context, Runnable onResult) {
    this.library = context.require(ModuleLibrary.SERVICE);
    this.listener = context.listen(ModuleLibrary.SERVICE, this);
    this.onResult = onResult;
  }

  /** Returns the factory, or null while it is loading or if loading failed. */
  @Nullable ModuleFactory findFactory(ModuleSpec spec) {
    if (requestedModules.add(spec)) {
      library.load(spec, listener);
    }
    return factories.get(spec);
  }

  /** Returns why loading failed, once. The next {@link #findFactory} tries again. */
  @Nullable String takeFailure(ModuleSpec spec) {
    String reason = failures.remove(spec);
    if (reason != null) {
      requestedModules.remove(spec);
    }
    return reason;
  }

  boolean isAuthorized(SwapProposal proposal) {
    if (!proposal.id().equals(requestedSwapId)) {
      requestedSwapId = proposal.id();
      authorized = false;
      authorizationFailure = null;
      library.authorize(proposal, listener);
    }
    return authorized;
  }

  /** Returns why the last proposal given to {@link #isAuthorized} was refused, or null. */
  @Nullable AuthorizationFailure getAuthorizationFailure() {
    return authorizationFailure;
  }

  /** Forgets all other modules, so that their class loaders can be collected. */
  void retainOnly(Set<ModuleSpec> retained) {
    requestedModules.retainAll(retained);
    factories.keySet().retainAll(retained);
    failures.keySet().retainAll(retained);
  }

  @Override
  public void onLoaded(ModuleSpec spec, ModuleFactory factory) {
    if (requestedModules.contains(spec)) {
      factories.put(spec, factory);
      onResult.run();
    }
  }

  @Override
  public void onLoadFailed(ModuleSpec spec, String reason) {
    if (requestedModules.contains(spec)) {
      failures.put(spec, reason);
      onResult.run();
    }
  }

  @Override
  public void onAuthorized(String swapId) {
    if (swapId.equals(requestedSwapId)) {
      authorized = true;
      onResult.run();
    }
  }

  @Override
  public void onAuthorizationFailed(String swapId, String reason, boolean expired) {
    if (swapId.equals(requestedSwapId)) {
      authorizationFailure = new AuthorizationFailure(reason, expired);
      onResult.run();
    }
  }
}
