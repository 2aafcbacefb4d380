package org.baton.runtime.loader;

import java.time.Duration;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.node.swap.SwappableServices;
import org.baton.core.stack.ModuleIdentity;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.GroupState;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Roster;
import org.slf4j.Logger;

/** Constructs a module for a group of one, in a stack that never starts. */
public final class DetachedInstance {
  private static final Logger LOGGER = PlainTextLogger.getLogger(DetachedInstance.class);
  private static final Duration LINK_TIMEOUT = Duration.ofSeconds(1);

  private DetachedInstance() {}

  /** Throws what the constructor throws, or {@link IllegalArgumentException} for a parameter. */
  public static void construct(MemberConfig config, ModuleSpec spec, ModuleFactory factory) {
    Peer founder = new Peer(1, config.name(), config.host(), config.advertisedAddress());
    Roster roster = GroupState.found(founder, config.modules()).createRoster(founder);

    new ServiceStack(() -> 0)
        .install(
            new ModuleIdentity(1, spec.name()),
            SwappableServices.bindConstructor(factory, spec, roster)::apply);
  }

  /**
   * Links the constructor's lambdas and generates its codecs, which would otherwise stall the
   * protocol thread (journal/decisions/swap-cost.md). A failure is left for the trial to report.
   */
  static void linkConstructor(MemberConfig config, ModuleSpec spec, ModuleFactory factory) {
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .name("baton-module-linker")
            .uncaughtExceptionHandler((_, e) -> LOGGER.debug("A module's constructor failed", e))
            .unstarted(() -> construct(config, spec, factory));
    thread.setContextClassLoader(factory.getClass().getClassLoader());
    thread.start();
    try {
      thread.join(LINK_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      if (thread.isAlive()) {
        AbandonedThreads.abandonThread(thread);
      }
    }
  }
}
