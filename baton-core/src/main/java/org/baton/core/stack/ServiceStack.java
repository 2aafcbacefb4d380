package org.baton.core.stack;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ContractViolation;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Service;
import org.baton.spi.codec.MalformedMessageException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The modules of one member, their service bindings, and the FIFO queue of calls between them.
 *
 * <p>One thread drives the stack by calling {@link #runPending}. Each call runs to completion
 * before the next starts, so bindings change only between handlers.
 *
 * <p>A <b>fixed</b> module is trusted: its exception ends {@code runPending}. A <b>supervised</b>
 * module is contained: if it throws, floods the queue, breaks a contract or never returns, it is
 * removed, its handles are revoked, and its {@link Supervisor} is told. While the {@link
 * HandlerTimeBudget} suspends the supervised modules, their calls wait, in order.
 */
public final class ServiceStack {
  private static final Logger LOG = PlainTextLogger.getLogger(ServiceStack.class);

  private final ArrayDeque<Call> queue = new ArrayDeque<>();

  /** Continuations of a call that has already left the queue. They precede all queued calls. */
  private final ArrayDeque<Call> continuations = new ArrayDeque<>();

  /** Calls to supervised modules that left the queue during a suspension. */
  private final ArrayDeque<Call> deferredCalls = new ArrayDeque<>();

  private final Map<String, Route> routes = new LinkedHashMap<>();
  private final ListenerDirectory listeners = new ListenerDirectory();
  private final List<InstalledModule> unstartedModules = new ArrayList<>();
  private final HandlerGuard guard;
  private final HandlerTimeBudget handlerTimeBudget;
  private final LongSupplier clock;
  private BooleanSupplier isAbandoned = () -> false;
  private long malformedMessageCount;
  private long runIndex;

  /** {@code clock} returns nanoseconds, and measures what supervised modules consume. */
  public ServiceStack(LongSupplier clock) {
    this(clock, new HandlerGuard());
  }

  /** All stacks of one thread share a {@code guard}. */
  public ServiceStack(LongSupplier clock, HandlerGuard guard) {
    this.guard = guard;
    this.clock = clock;
    this.handlerTimeBudget = new HandlerTimeBudget(clock.getAsLong());
  }

  /** Constructs a fixed module. It starts at the next {@link #start}. */
  public <M extends ProtocolModule> M install(
      ModuleIdentity identity, Function<FixedModuleContext, M> constructor) {
    InstalledModule module =
        new InstalledModule(this, identity, null, new HandlerTimeBudget.Account());
    listeners.register(module);
    M instance = module.construct(constructor);
    unstartedModules.add(module);
    return instance;
  }

  /** Declares a service whose providers come and go. Modules may require it while it is unbound. */
  public void declareSwappable(Service<?, ?, ?> service) {
    getRoute(service).declareSwappable();
  }

  /**
   * Validates the fixed modules installed since the last start as a whole, and starts them.
   *
   * @throws ContractViolation if a service has two providers, or a required service has none
   */
  public void start() {
    List<InstalledModule> modules = List.copyOf(unstartedModules);
    unstartedModules.clear();
    modules.forEach(InstalledModule::bindProviders);
    modules.forEach(InstalledModule::validateRequirements);
    modules.reversed().forEach(InstalledModule::activate);
  }

  /**
   * Queues the construction of a supervised module that provides exactly {@code service}. The
   * service is unbound at once, so its requests wait for the new provider; the previous provider
   * keeps receiving replies and notifications until it is removed.
   */
  public void launch(
      ModuleIdentity identity,
      Service<?, ?, ?> service,
      Function<ModuleContext, ProtocolModule> constructor,
      Supervisor supervisor) {
    launch(identity, service, constructor, supervisor, new HandlerTimeBudget.Account());
  }

  /** Launches an instance whose handler time is charged to an existing {@code account}. */
  public void launch(
      ModuleIdentity identity,
      Service<?, ?, ?> service,
      Function<ModuleContext, ProtocolModule> constructor,
      Supervisor supervisor,
      HandlerTimeBudget.Account account) {
    Route route = getRoute(identity.scope().resolve(service));
    // More requests can arrive during a suspension than a route holds.
    launch(
        new InstalledModule(this, identity, supervisor, account),
        route,
        route::bindNullProvider,
        constructor);
  }

  /**
   * Launches an interceptor, or the provider of a {@code service} that only supervised modules
   * call. Their requests wait for it even during a suspension, in which they make no more.
   */
  public void launchComponent(
      ModuleIdentity identity,
      Optional<Service<?, ?, ?>> service,
      Function<ModuleContext, ProtocolModule> constructor,
      Supervisor supervisor,
      HandlerTimeBudget.Account account) {
    launch(
        new InstalledModule(this, identity, supervisor, account),
        service.map(this::getRoute).orElse(null),
        () -> {},
        constructor);
  }

  private void launch(
      InstalledModule module,
      @Nullable Route route,
      Runnable onDeferred,
      Function<ModuleContext, ProtocolModule> constructor) {
    listeners.register(module);
    if (route != null) {
      route.unbind();
    }
    // The constructor runs as a supervised handler. Both steps precede all queued calls, so that
    // the module misses no notification.
    continuations.add(Call.toTask(module, () -> module.construct(constructor)));
    continuations.add(Call.toStep(module, () -> bindLaunched(module, route, onDeferred)));
  }

  private void bindLaunched(InstalledModule module, @Nullable Route route, Runnable onDeferred) {
    if (!module.isConstructed()) {
      onDeferred.run();
      deferredCalls.add(Call.toStep(module, () -> bindLaunched(module, route, onDeferred)));
      return;
    }
    try {
      module.validateProvidesOnly(route);
      module.validateRequirements();
      if (route != null) {
        route.unbind();
      }
      module.bindProviders();
      module.activate();
    } catch (ContractViolation violation) {
      contain(module, violation);
    }
  }

  /** Makes the requests of {@code service} wait, in order, for its next provider. */
  public void unbind(Service<?, ?, ?> service) {
    getRoute(service).unbind();
  }

  /** Binds {@code service} to a provider that discards all requests. */
  public void bindNullProvider(Service<?, ?, ?> service) {
    getRoute(service).bindNullProvider();
  }

  /**
   * Makes a module neither a provider nor an interceptor. It still gets replies and notifications.
   */
  public void unbindModule(long moduleId) {
    InstalledModule module = listeners.findModule(moduleId);
    if (module != null && module.isActive()) {
      routes.values().forEach(route -> route.unbindModule(module));
    } else {
      remove(moduleId);
    }
  }

  /** Queues {@code task} as a handler of a module, unless that has been removed. */
  public void submitTask(long moduleId, Runnable task) {
    InstalledModule module = listeners.findModule(moduleId);
    if (module != null) {
      enqueue(Call.toTask(module, task));
    }
  }

  /** Forgets a service, after all modules that use it have been removed. */
  public void removeService(Service<?, ?, ?> service) {
    routes.remove(service.name());
  }

  /** Removes a module: it is unbound, and its calls and the calls to it are dropped. */
  public void remove(long moduleId) {
    InstalledModule module = listeners.unregister(moduleId);
    if (module != null) {
      module.revoke();
      routes.values().forEach(route -> route.detach(module));
    }
  }

  /** Once {@code condition} holds, it must hold for good, and no further call runs. */
  public void abandonWhen(BooleanSupplier condition) {
    isAbandoned = condition;
  }

  /** Runs queued calls, and the calls that they make, until the queue is empty. */
  public void runPending() {
    runIndex++;
    containAbandonedModule();
    if (handlerTimeBudget.isSuspended()) {
      handlerTimeBudget.recordOtherTime(getNanos());
    }
    for (Call call = pollCall(); call != null; call = pollCall()) {
      if (call.getCaller().isRevoked() || isAbandoned.getAsBoolean()) {
        call.discard();
        continue;
      }
      Handler handler = call.getEndpoint().route(call);
      if (handler != null) {
        dispatch(call, handler);
      }
    }
  }

  public boolean hasPendingCalls() {
    return !queue.isEmpty() || !continuations.isEmpty();
  }

  public boolean hasModule(long moduleId) {
    return listeners.contains(moduleId);
  }

  /** Returns the longest time until {@link #runPending} must run again. */
  public long getMaxSleepNanos() {
    return handlerTimeBudget.isSuspended() ? HandlerTimeBudget.POLL_INTERVAL_NANOS : Long.MAX_VALUE;
  }

  /** Returns the time in supervised handlers since the previous call. Called between handlers. */
  public long takeHandlerNanos() {
    containAbandonedModule();
    return handlerTimeBudget.takeHandlerNanos();
  }

  /** Returns the time in one supervised module's handlers since the previous call for it. */
  public long takeHandlerNanos(long moduleId) {
    InstalledModule module = listeners.findModule(moduleId);
    return module == null ? 0 : module.getBudget().takeHandlerNanos();
  }

  /** Tells whether a stall by another module has just delayed the modules of {@code account}. */
  public boolean isDelayedByOthers(HandlerTimeBudget.Account account) {
    return handlerTimeBudget.isDelayedByOthers(account);
  }

  /** The group has just decided a slot, and has no member to remove. */
  public void endExtendedSuspension() {
    handlerTimeBudget.endExtension();
  }

  /** Drops all queued and waiting calls, and releases their buffers. */
  public void close() {
    for (Call call = pollCall(); call != null; call = pollCall()) {
      call.discard();
    }
    deferredCalls.forEach(Call::discard);
    deferredCalls.clear();
    listeners.discardWaitingReplies();
  }

  public List<ModuleBindings> describeModules() {
    return listeners.getModules().stream()
        .map(module -> ModuleBindings.of(module, routes.values()))
        .sorted(Comparator.comparingLong(ModuleBindings::id))
        .toList();
  }

  public HandlerGuard getGuard() {
    return guard;
  }

  public long getMalformedMessageCount() {
    return malformedMessageCount;
  }

  private @Nullable Call pollCall() {
    if (!continuations.isEmpty()) {
      return continuations.poll();
    }
    return deferredCalls.isEmpty() || handlerTimeBudget.isSuspended()
        ? queue.poll()
        : deferredCalls.poll();
  }

  private void containAbandonedModule() {
    InstalledModule stuckModule = guard.takeAbandonedModule();
    if (stuckModule != null) {
      stuckModule.getBudget().endHandler(getNanos());
      contain(stuckModule, new ContractViolation("a handler did not return in time"));
    }
  }

  private void dispatch(Call call, Handler handler) {
    InstalledModule module = handler.module();
    if (module.isRevoked()) {
      call.discard();
      return;
    }
    if (module.isSupervised() && handlerTimeBudget.isSuspended()) {
      deferredCalls.add(call.redirect(handler));
      return;
    }
    Throwable failure = module.invoke(handler.target(), call);
    if (failure == null) {
      return;
    }
    if (failure instanceof MalformedMessageException && module.isActive()) {
      malformedMessageCount++;
      LOG.debug("{} dropped a malformed message", module, failure);
    } else if (module.isSupervised()) {
      contain(module, failure);
    } else if (failure instanceof ContractViolation violation) {
      reportViolation(call.getCaller(), violation);
    } else {
      throw new IllegalStateException("the fixed module " + module + " failed", failure);
    }
  }

  void reportViolation(InstalledModule caller, ContractViolation violation) {
    if (!caller.isSupervised()) {
      throw new IllegalStateException("the fixed module " + caller + " failed", violation);
    }
    contain(caller, violation);
  }

  private void contain(InstalledModule module, Throwable cause) {
    if (!module.isRevoked()) {
      remove(module.getId());
      module.reportFault(cause);
    }
  }

  void enqueue(Call call) {
    queue.add(call);
  }

  void enqueueContinuation(Call call) {
    continuations.add(call);
  }

  void enqueueFirst(Call call) {
    continuations.addFirst(call);
  }

  /** Puts calls that were waiting ahead of all queued calls, which they precede. */
  void resume(ArrayDeque<Call> waitingCalls) {
    while (!waitingCalls.isEmpty()) {
      enqueueFirst(waitingCalls.removeLast());
    }
  }

  Route getRoute(Service<?, ?, ?> service) {
    Route route = routes.computeIfAbsent(service.name(), _ -> new Route(this, service));
    if (!route.getService().equals(service)) {
      throw new IllegalStateException("two different services are named " + service);
    }
    return route;
  }

  Optional<Route> findRoute(Service<?, ?, ?> service) {
    return Optional.ofNullable(routes.get(service.name()))
        .filter(route -> route.getService().equals(service));
  }

  /** Returns a number that changes with each {@link #runPending}. */
  long getRunIndex() {
    return runIndex;
  }

  boolean hasDeferredCalls() {
    return !deferredCalls.isEmpty();
  }

  ListenerDirectory getListeners() {
    return listeners;
  }

  HandlerTimeBudget getHandlerTimeBudget() {
    return handlerTimeBudget;
  }

  long getNanos() {
    return clock.getAsLong();
  }
}
