package org.baton.core.node.swap;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.baton.api.ModuleSpec;
import org.baton.core.service.ModuleLibrary;
import org.baton.core.state.SwapProposal;
import org.baton.core.timing.Backoff;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * This member's results of loading the modules that the group retains. A failure's reason is known
 * only during the {@code onResult} that reports it, because its cause may pass.
 */
public final class LoadedModules implements ModuleLibrary.Results {
  private static final long FIRST_RETRY_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long MAX_RETRY_DELAY_NANOS = SECONDS.toNanos(300);

  public record AuthorizationFailure(String reason, boolean expired) {}

  private final ModuleLibrary library;
  private final Listener<ModuleLibrary.Results> listener;
  private final Runnable onResult;
  private final Timer retryTimer;
  private final Backoff retryBackoff = new Backoff(MAX_RETRY_DELAY_NANOS);
  private final Set<ModuleSpec> recentlyFailedModules = new HashSet<>();

  private final Set<ModuleSpec> requestedModules = new HashSet<>();
  private final Map<ModuleSpec, ModuleFactory> factories = new HashMap<>();
  private final Map<ModuleSpec, String> failures = new HashMap<>();
  private String requestedSwapId = "";
  private boolean authorized;
  private @Nullable AuthorizationFailure authorizationFailure;

  public LoadedModules(ModuleContext context, Runnable onResult) {
    this.library = context.require(ModuleLibrary.SERVICE);
    this.listener = context.listen(ModuleLibrary.SERVICE, this);
    this.onResult = onResult;
    this.retryTimer = new Timer(context, this::retryPreloads);
  }

  /** Loads a module that may be needed later, with a backoff, and tells whether it is loaded. */
  public boolean preload(ModuleSpec spec) {
    return recentlyFailedModules.contains(spec)
        ? factories.containsKey(spec)
        : findFactory(spec) != null;
  }

  /** Returns the factory, or null while it is loading or if loading failed. */
  public @Nullable ModuleFactory findFactory(ModuleSpec spec) {
    if (requestedModules.add(spec)) {
      library.load(spec, listener);
    }
    return factories.get(spec);
  }

  /** Withholds the cached factory of {@code spec} until its jars are verified again. */
  void reloadModule(ModuleSpec spec) {
    if (!spec.listArtifactHashes().isEmpty() && factories.remove(spec) != null) {
      library.reload(spec, listener);
    }
  }

  /** Returns why loading has just failed, once. A later {@link #findFactory} tries again. */
  public @Nullable String takeFailure(ModuleSpec spec) {
    return failures.remove(spec);
  }

  public boolean isAuthorized(SwapProposal proposal) {
    if (!proposal.id().equals(requestedSwapId)) {
      requestedSwapId = proposal.id();
      authorized = false;
      authorizationFailure = null;
      library.authorize(proposal, listener);
    }
    return authorized;
  }

  /** Returns why the last proposal given to {@link #isAuthorized} was refused, or null. */
  public @Nullable AuthorizationFailure getAuthorizationFailure() {
    return authorizationFailure;
  }

  /** Forgets all other modules, so that their class loaders can be collected. */
  public void retainOnly(Set<ModuleSpec> retained) {
    requestedModules.retainAll(retained);

    factories.keySet().retainAll(retained);
  }

  private void retryPreloads() {
    recentlyFailedModules.clear();
    onResult.run();
  }

  @Override
  public void onLoaded(ModuleSpec spec, ModuleFactory factory) {
    if (requestedModules.contains(spec)) {
      factories.put(spec, factory);

      retryBackoff.reset();
      onResult.run();
    }
  }

  @Override
  public void onLoadFailed(ModuleSpec spec, String reason) {
    if (requestedModules.contains(spec)) {
      failures.put(spec, reason);
      onResult.run();
      failures.remove(spec);
      requestedModules.remove(spec);
      recentlyFailedModules.add(spec);
      retryTimer.scheduleIfIdle(retryBackoff.recordAttempt(FIRST_RETRY_DELAY_NANOS));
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
