package org.baton.core.node.swap;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.baton.api.ModuleSpec;
import org.baton.core.node.compose.Composition;
import org.baton.core.node.compose.LoadedPart;
import org.baton.core.stack.HandlerTimeBudget;
import org.baton.core.stack.ModuleIdentity;
import org.baton.core.stack.Scope;
import org.baton.core.stack.ServiceStack;
import org.baton.core.stack.Supervisor;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ModuleServices;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * One instance of a main module on this node, with the instances of its components. They have
 * private copies of the services that their jars define, and share one account of handler time.
 */
final class RunningComposition {
  private static final Logger LOG = PlainTextLogger.getLogger(RunningComposition.class);

  private static final class Instance {
    final LoadedPart part;
    @Nullable ProtocolModule module;

    Instance(LoadedPart part) {
      this.part = part;
    }
  }

  private record ReplacedComponent(long id, long sinceNanos) {}

  private final ServiceStack stack;
  private final long mainId;
  private final Scope scope;
  private final HandlerTimeBudget.Account timeAccount;
  private final BiConsumer<String, Throwable> faultHandler;
  private final Map<Long, Instance> instances = new LinkedHashMap<>();
  private final ArrayDeque<ReplacedComponent> replacedComponents = new ArrayDeque<>();
  private final Set<Service<?, ?, ?>> bridgedServices = new LinkedHashSet<>();

  /** {@code faultHandler} gets a prefix that names the failed component, or an empty one. */
  RunningComposition(
      ServiceStack stack,
      long mainId,
      Scope scope,
      HandlerTimeBudget.Account timeAccount,
      BiConsumer<String, Throwable> faultHandler) {
    this.stack = stack;
    this.mainId = mainId;
    this.scope = scope;
    this.timeAccount = timeAccount;
    this.faultHandler = faultHandler;
  }

  long getMainId() {
    return mainId;
  }

  List<Long> listModuleIds() {
    return List.copyOf(instances.keySet());
  }

  /** Tells whether the main module and exactly these components have been launched. */
  boolean hasLaunched(List<Long> componentIds) {
    return instances.size() == componentIds.size() + 1
        && instances.keySet().containsAll(componentIds);
  }

  /**
   * Launches the modules of {@code spec} that do not run yet. The main module is last, so that the
   * requests which wait for it pass the interceptors.
   *
   * @param onFixedRoles runs for a multicast module that does not accept new roles
   */
  void launchMissingModules(
      ModuleSpec spec,
      ModuleFactory factory,
      List<Long> componentIds,
      Roster roster,
      Runnable onFixedRoles) {
    List<LoadedPart> parts = Composition.of(factory).parts();
    List<ModuleSpec> partSpecs = spec.listParts();
    for (int index = 1; index < parts.size(); index++) {
      long id = componentIds.get(index - 1);
      if (!instances.containsKey(id)) {
        LoadedPart part = parts.get(index);
        ModuleSpec partSpec = partSpecs.get(index);
        stack.launchComponent(
            new ModuleIdentity(id, partSpec.name(), scope),
            part.findProvidedBridge(mainId),
            addInstance(id, part, partSpec, roster, onFixedRoles),
            createSupervisor(id, part, partSpec),
            timeAccount);
      }
    }
    if (!instances.containsKey(mainId)) {
      stack.launch(
          new ModuleIdentity(mainId, spec.name(), scope),
          SwappableServices.getService(spec.kind()),
          addInstance(mainId, parts.getFirst(), spec, roster, onFixedRoles),
          createSupervisor(mainId, parts.getFirst(), spec),
          timeAccount);
    }
  }

  /**
   * Unbinds the components that are not in {@code componentIds}, and tells their callers. Requests
   * then wait for the successor. A replaced component can still reply, and pass on what it holds.
   */
  void unbindOtherComponents(List<Long> componentIds, long nowNanos) {
    List<Service<?, ?, ?>> unboundServices = new ArrayList<>();
    for (long id : listModuleIds()) {
      if (id != mainId && !componentIds.contains(id)) {
        stack.unbindModule(id);
        replacedComponents.add(new ReplacedComponent(id, nowNanos));
        requireNonNull(instances.remove(id))
            .part
            .services()
            .provided()
            .ifPresent(unboundServices::add);
      }
    }
    unboundServices.forEach(service -> reportReplacement(service.name()));
  }

  /** Removes the components that were unbound before {@code timeNanos}. */
  void removeComponentsReplacedBefore(long timeNanos) {
    while (!replacedComponents.isEmpty() && replacedComponents.element().sinceNanos() < timeNanos) {
      stack.remove(replacedComponents.remove().id());
    }
  }

  /** The service of the kind outlives this instance, so its interceptors end before it retires. */
  void removeInterceptors() {
    removeComponentsReplacedBefore(Long.MAX_VALUE);
    instances.forEach(
        (id, instance) -> {
          if (instance.part.services().role() == ModuleServices.Role.INTERCEPTOR) {
            stack.remove(id);
          }
        });
  }

  void removeAll() {
    removeComponentsReplacedBefore(Long.MAX_VALUE);
    instances.keySet().forEach(stack::remove);
    bridgedServices.forEach(stack::removeService);
  }

  private void reportReplacement(String serviceName) {
    instances.forEach(
        (id, caller) -> {
          ProtocolModule module = caller.module;
          for (Service<?, ?, ?> service : caller.part.services().required()) {
            if (module != null && service.name().equals(serviceName)) {
              stack.submitTask(id, () -> module.onProviderReplaced(service));
            }
          }
        });
  }

  /** Returns the constructor of the new instance. */
  private Function<ModuleContext, ProtocolModule> addInstance(
      long id, LoadedPart part, ModuleSpec spec, Roster roster, Runnable onFixedRoles) {
    Instance instance = new Instance(part);
    instances.put(id, instance);
    for (Service<?, ?, ?> service : part.listBridgedServices(mainId)) {
      bridgedServices.add(service);
      stack.declareSwappable(service);
    }
    Function<ModuleContext, ProtocolModule> constructor =
        SwappableServices.bindConstructor(part, spec, roster, mainId, onFixedRoles);
    return context -> instance.module = constructor.apply(context);
  }

  private Supervisor createSupervisor(long id, LoadedPart part, ModuleSpec spec) {
    return SwappableServices.createSupervisor(
        spec.kind(),
        part.services().role(),
        part.listBridgedServices(mainId),
        cause -> {
          if (instances.containsKey(id)) {
            faultHandler.accept(id == mainId ? "" : "in " + spec.name() + ": ", cause);
          } else {
            LOG.warn("the replaced component {} failed", spec, cause);
          }
        });
  }
}
