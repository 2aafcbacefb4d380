package org.baton.core.node.swap;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.core.node.block.BlockStoreModule;
import org.baton.core.node.compare.ModuleComparer;
import org.baton.core.service.Lanes;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.stack.HandlerTimeBudget;
import org.baton.core.stack.ModuleIdentity;
import org.baton.core.stack.Scope;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.PendingSwap;
import org.baton.core.system.LocalMember;
import org.baton.core.system.ModuleFrames;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.ReliableMulticast;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Runs throwaway instances of a swap's modules beside the live ones. Each gets private copies of
 * the services that it drives, so its output is observed, compared with that of the live module,
 * and never used. The trial also warms the new code and its links.
 */
final class Trial {
  private static final Logger LOG = PlainTextLogger.getLogger(Trial.class);

  private static final Scope ORDER_SCOPE = new Scope("trial", Set.of(Agreement.SERVICE));
  private static final Scope MULTICAST_SCOPE =
      new Scope("trial", Set.of(ReliableMulticast.SERVICE, BlockStore.SERVICE, Lanes.SERVICE));
  private static final Scope DETECTOR_SCOPE = new Scope("trial", Set.of(FailureDetector.SERVICE));

  private static final String BACKLOG_SHORTFALL =
      "sends messages faster than its peers receive them";

  // Offsets from the trial's first module id. They are on the wire, so never change one.
  private static final int DETECTOR_DRIVER_OFFSET = 0;
  private static final int DETECTOR_OFFSET = 1;
  private static final int BLOCK_STORE_OFFSET = 2;
  private static final int MULTICAST_DRIVER_OFFSET = 3;
  private static final int MULTICAST_OFFSET = 4;
  private static final int ORDER_DRIVER_OFFSET = 5;
  private static final int ORDER_OFFSET = 6;

  private final ServiceStack stack;
  private final ModuleFrames frames;
  private final LocalMember local;
  private final Roster roster;
  private final long firstModuleId;
  private final Consumer<String> failureHandler;
  private final ModuleComparer comparer;
  private final boolean hasShadow;
  private final Map<ModuleSpec, TrialDriver> drivers = new LinkedHashMap<>();
  private final Map<ModuleSpec, RunningComposition> compositions = new LinkedHashMap<>();
  private final HandlerTimeBudget.Account timeAccount = new HandlerTimeBudget.Account();
  private @Nullable BlockStoreModule store;

  Trial(
      ServiceStack stack,
      ModuleFrames frames,
      LocalMember local,
      Roster roster,
      PendingSwap swap,
      ModuleComparer comparer,
      Consumer<String> failureHandler) {
    this.stack = stack;
    this.frames = frames;
    this.local = local;
    this.roster = roster;
    this.firstModuleId = swap.trialId();
    this.hasShadow = swap.proposal().shadowNanos() > 0;
    this.comparer = comparer;
    comparer.getTrialMeter().setModuleIds(this::listModuleIds);
    comparer.startTrial(swap);
    this.failureHandler = failureHandler;
  }

  /** See {@link TrialDriver#getProvenNanos}. */
  void start(ModuleSpec spec, ModuleFactory factory, long provenNanos) {
    Scope scope =
        switch (spec.kind()) {
          case TOTAL_ORDER -> ORDER_SCOPE;
          case RELIABLE_MULTICAST -> MULTICAST_SCOPE;
          case FAILURE_DETECTOR -> DETECTOR_SCOPE;
        };

    Service<?, ?, ?> service = SwappableServices.getService(spec.kind());
    stack.declareSwappable(scope.resolve(service));
    drivers.put(spec, installDriver(spec.kind(), scope, provenNanos));
    stack.start();
    long firstComponentId = firstModuleId + PendingSwap.countTrialIds(compositions.keySet());
    RunningComposition modules =
        new RunningComposition(
            stack,
            getModuleId(spec.kind()),
            scope,
            timeAccount,
            (prefix, cause) -> onModuleFault(spec, scope.resolve(service), prefix, cause));
    compositions.put(spec, modules);
    List<Long> componentIds =
        LongStream.range(firstComponentId, firstComponentId + spec.components().size())
            .boxed()
            .toList();
    modules.launchMissingModules(spec, factory, componentIds, roster, () -> {});
  }

  private void onModuleFault(
      ModuleSpec spec, Service<?, ?, ?> service, String prefix, Throwable cause) {
    LOG.warn("{}: the trial of {} failed", local.member(), spec, cause);
    requireNonNull(compositions.get(spec)).removeAll();
    stack.bindNullProvider(service);
    failureHandler.accept(
        spec + " failed " + SwappableServices.describeFault(local.member(), prefix, cause));
  }

  private List<Long> listModuleIds(ModuleKind kind) {
    return compositions.entrySet().stream()
        .filter(it -> it.getKey().kind() == kind)
        .flatMap(it -> it.getValue().listModuleIds().stream())
        .toList();
  }

  private boolean matchesAnyModule(ModuleSpec spec, Predicate<Long> idCondition) {
    return requireNonNull(compositions.get(spec)).listModuleIds().stream().anyMatch(idCondition);
  }

  private long getModuleId(ModuleKind kind) {
    return firstModuleId
        + switch (kind) {
          case TOTAL_ORDER -> ORDER_OFFSET;
          case RELIABLE_MULTICAST -> MULTICAST_OFFSET;
          case FAILURE_DETECTOR -> DETECTOR_OFFSET;
        };
  }

  boolean isDelayedByLiveModule() {
    return stack.isDelayedByOthers(timeAccount);
  }

  /** A flood competes with the live traffic, so it must not last until the trial's timeout. */
  void failFloodingModules(Roster routingRoster) {
    for (ModuleSpec spec : drivers.keySet()) {
      if (matchesAnyModule(spec, id -> frames.hasGrowingBacklog(id, routingRoster))) {
        failureHandler.accept(
            spec
                + " failed "
                + SwappableServices.describeFault(local.member(), "it " + BACKLOG_SHORTFALL));
      }
    }
  }

  /** Returns what a module has yet to show, or null if all have passed. */
  @Nullable String findShortfall(Roster routingRoster) {
    for (Map.Entry<ModuleSpec, TrialDriver> entry : drivers.entrySet()) {
      String shortfall =
          matchesAnyModule(entry.getKey(), id -> frames.hasLastingBacklog(id, routingRoster))
              ? BACKLOG_SHORTFALL
              : entry.getValue().findShortfall();
      if (shortfall != null) {
        return entry.getKey() + " " + shortfall;
      }
    }
    return null;
  }

  /** Returns the {@linkplain TrialDriver#getProvenNanos proven time} of each module. */
  Map<ModuleSpec, Long> collectProvenNanos() {
    Map<ModuleSpec, Long> provenNanos = new HashMap<>();
    drivers.forEach((spec, driver) -> provenNanos.put(spec, driver.getProvenNanos()));
    return provenNanos;
  }

  void close() {
    comparer.getLiveMeter().setMirror(null);
    comparer.getTrialMeter().setModuleIds(_ -> List.of());
    compositions.values().forEach(RunningComposition::removeAll);
    for (int idOffset = 0; idOffset < PendingSwap.TRIAL_MODULE_IDS; idOffset++) {
      stack.remove(firstModuleId + idOffset);
    }
    if (store != null) {
      store.close();
    }
  }

  private TrialDriver installDriver(ModuleKind kind, Scope scope, long provenNanos) {
    return switch (kind) {
      case TOTAL_ORDER ->
          install(
              ORDER_DRIVER_OFFSET,
              scope,
              context ->
                  new OrderTrialDriver(
                      context, roster, local, comparer.createOrderObserver(true), provenNanos));
      case RELIABLE_MULTICAST -> {
        store =
            install(
                BLOCK_STORE_OFFSET, scope, context -> new BlockStoreModule(context, local, false));
        // Not a queued request, because probes that have already arrived would precede it.
        store.enterEpoch(roster, Map.of());

        MulticastTrialDriver driver =
            install(
                MULTICAST_DRIVER_OFFSET,
                scope,
                context -> new MulticastTrialDriver(context, roster, comparer.getTrialMeter()));
        store.setObserver(driver);
        comparer.getLiveMeter().setMirror(hasShadow ? driver::sendSample : null);
        yield driver;
      }
      case FAILURE_DETECTOR ->
          install(
              DETECTOR_DRIVER_OFFSET,
              scope,
              context ->
                  new TrialDriver.Detector(context, roster, comparer.getTrialMeter(), provenNanos));
    };
  }

  private <M extends ProtocolModule> M install(
      int idOffset, Scope scope, Function<FixedModuleContext, M> constructor) {
    return stack.install(new ModuleIdentity(firstModuleId + idOffset, "trial", scope), constructor);
  }
}
