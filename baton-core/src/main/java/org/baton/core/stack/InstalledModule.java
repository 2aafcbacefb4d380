package org.baton.core.stack;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.baton.core.text.ThrowableCopy;
import org.baton.spi.ContractViolation;
import org.baton.spi.Listener;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Service;
import org.baton.spi.codec.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** One module instance: its declarations, its life cycle, and the execution of its handlers. */
final class InstalledModule implements FixedModuleContext {
  private enum Phase {
    DECLARING,
    DECLARED,
    ACTIVE,
    REVOKED
  }

  private record Declaration(Route route, Handler handler) {}

  private final ServiceStack stack;
  private final ModuleIdentity identity;
  private final @Nullable Supervisor supervisor;
  private final ModuleBudget budget;
  private final ServiceHandles handles;
  private final Set<Route> requiredRoutes = new LinkedHashSet<>();
  private final Set<Route> publishedRoutes = new LinkedHashSet<>();
  private final List<Declaration> providers = new ArrayList<>();
  private final List<Declaration> subscriptions = new ArrayList<>();
  private final List<Declaration> requestInterceptions = new ArrayList<>();
  private final List<Declaration> notificationInterceptions = new ArrayList<>();
  private final Map<Class<?>, List<Handler>> listenersByReplyType = new HashMap<>();
  private final IntObjectHashMap<Declaration> listenersById = new IntObjectHashMap<>();

  /**
   * A supervised handler's calls. Its stack may overflow anywhere, so it never changes the queue.
   */
  private final List<Call> pendingCalls = new ArrayList<>();

  private final List<Call> pendingContinuations = new ArrayList<>();

  private @Nullable ProtocolModule instance;
  private volatile HandlerGuard.@Nullable Execution execution;
  private volatile @Nullable ContractViolation threadViolation;

  /** A supervised module's handlers keep the one that its constructor has set. */
  private @Nullable ClassLoader contextClassLoader = Thread.currentThread().getContextClassLoader();

  private int maxListenerIndex = -1;
  private Phase phase = Phase.DECLARING;

  InstalledModule(
      ServiceStack stack,
      ModuleIdentity identity,
      @Nullable Supervisor supervisor,
      HandlerTimeBudget.Account account) {
    this.stack = stack;
    this.identity = identity;
    this.supervisor = supervisor;
    this.budget = new ModuleBudget(stack.getHandlerTimeBudget(), account);
    this.handles = new ServiceHandles(stack, this);
  }

  @Override
  public <Q> Q require(Service<Q, ?, ?> service) {
    Route route = declare(service);
    requiredRoutes.add(route);
    return handles.createRequester(service.requests(), route);
  }

  @Override
  public <Q> void provide(Service<Q, ?, ?> service, Q provider) {
    providers.add(new Declaration(declare(service), createHandler(service.requests(), provider)));
  }

  @Override
  public <R> Listener<R> listen(Service<?, R, ?> service, R handler) {
    declare(service);
    List<Handler> listeners =
        listenersByReplyType.computeIfAbsent(service.replies(), _ -> new ArrayList<>());
    listeners.add(createHandler(service.replies(), handler));
    maxListenerIndex = Math.max(maxListenerIndex, listeners.size() - 1);
    return new Listener<>(identity.id(), listeners.size() - 1);
  }

  @Override
  public <R> Listener<R> listen(Service<?, R, ?> service, int id, R handler) {
    if (id < 1 || id > Short.MAX_VALUE || listenersById.containsKey(id)) {
      throw new ContractViolation(
          "%s uses the listener id %d, which must be unique and from 1 to %d"
              .formatted(this, id, Short.MAX_VALUE));
    }
    listenersById.put(
        id, new Declaration(declare(service), createHandler(service.replies(), handler)));
    return new Listener<>(identity.id(), -id);
  }

  @Override
  public <N> void subscribe(Service<?, ?, N> service, N handler) {
    Route route = declare(service);
    requiredRoutes.add(route);
    subscriptions.add(new Declaration(route, createHandler(service.notifications(), handler)));
  }

  @Override
  public <N> N getNotifier(Service<?, ?, N> service) {
    Route route = declare(service);
    publishedRoutes.add(route);
    return handles.createNotifier(service.notifications(), route);
  }

  @Override
  public <R> R getReplier(Service<?, R, ?> service, Listener<R> listener) {
    for (Declaration provider : providers) {
      if (provider.route().getService().replies() == service.replies()) {
        return handles.getReplier(service.replies(), provider.route(), listener);
      }
    }
    throw new ContractViolation(this + " replies for " + service + ", which it does not provide");
  }

  @Override
  public <Q> void interceptRequests(Service<Q, ?, ?> service, UnaryOperator<Q> interceptor) {
    Route route = declareInterception(service, requestInterceptions);
    Endpoint next = isSupervised() ? route.getRequestEndpointAfter(this) : route.getRequestEntry();
    Q handler = interceptor.apply(handles.createContinuation(service.requests(), route, next));
    if (isSupervised()) {
      requestInterceptions.add(new Declaration(route, createHandler(service.requests(), handler)));
    } else {
      route.setRequestEntry(new Handler(this, handler));
    }
  }

  @Override
  public <N> void interceptNotifications(Service<?, ?, N> service, UnaryOperator<N> interceptor) {
    Route route = declareInterception(service, notificationInterceptions);
    Endpoint next =
        isSupervised() ? route.getNotificationEndpointAfter(this) : route.getNotificationEntry();
    N handler = interceptor.apply(handles.createContinuation(service.notifications(), route, next));
    if (isSupervised()) {
      notificationInterceptions.add(
          new Declaration(route, createHandler(service.notifications(), handler)));
    } else {
      route.setNotificationEntry(new Handler(this, handler));
    }
  }

  <M extends ProtocolModule> M construct(Function<? super InstalledModule, M> constructor) {
    M constructed = requireNonNull(constructor.apply(this), "the factory returned null");
    instance = constructed;
    return constructed;
  }

  void validateProvidesOnly(@Nullable Route expected) {
    List<Service<?, ?, ?>> provided = new ArrayList<>();
    providers.forEach(provider -> provided.add(provider.route().getService()));
    if (expected == null) {
      if (!provided.isEmpty()) {
        throw new ContractViolation(this + " is an interceptor, but provides " + provided);
      }
    } else if (!provided.equals(List.of(expected.getService()))) {
      throw new ContractViolation(
          "%s must provide %s alone, but provides %s"
              .formatted(
                  this, ModuleBindings.formatName(expected).replaceFirst(".*/", ""), provided));
    }
  }

  void validateRequirements() {
    for (Route route : requiredRoutes) {
      if (!route.isSatisfiable()) {
        throw createMissingProviderViolation(route.getService());
      }
    }
    for (Route route : publishedRoutes) {
      if (providers.stream().noneMatch(provider -> provider.route() == route)) {
        throw new ContractViolation(
            this + " notifies for " + route.getService() + ", which it does not provide");
      }
    }
  }

  void bindProviders() {
    phase = Phase.DECLARED;
    providers.forEach(provider -> provider.route().bind(provider.handler()));
    requestInterceptions.forEach(it -> it.route().addRequestInterceptor(it.handler()));
    notificationInterceptions.forEach(it -> it.route().addNotificationInterceptor(it.handler()));
  }

  /** The start handler runs before any request or reply that has waited for this module. */
  void activate() {
    phase = Phase.ACTIVE;
    subscriptions.forEach(subscription -> subscription.route().subscribe(subscription.handler()));
    stack.resume(stack.getListeners().takeRoutableReplies());
    stack.enqueueFirst(Call.toTask(this, requireNonNull(instance)::start));
  }

  void revoke() {
    phase = Phase.REVOKED;
  }

  /** Runs one handler, and returns what it threw, or null. The result runs no supervised code. */
  @Nullable Throwable invoke(Object target, Call call) {
    if (supervisor == null) {
      return call.invoke(target);
    }
    HandlerGuard.Execution started = stack.getGuard().begin(this);
    execution = started;
    budget.beginHandler(stack.getNanos(), stack.getRunIndex(), stack.hasDeferredCalls());
    Thread thread = Thread.currentThread();
    ClassLoader stackClassLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(contextClassLoader);
    Throwable thrown = call.invoke(target);
    contextClassLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(stackClassLoader);
    Throwable failure = thrown == null ? null : copyFailure(thrown);
    stack.getGuard().end(started);
    execution = null;
    // An interrupt status would close the next file or socket that the stack uses.
    Thread.interrupted();
    pendingCalls.forEach(stack::enqueue);
    pendingCalls.clear();
    while (!pendingContinuations.isEmpty()) {
      stack.enqueueFirst(pendingContinuations.removeLast());
    }
    budget.endHandler(stack.getNanos());
    ContractViolation violation = threadViolation != null ? threadViolation : budget.getViolation();
    return violation != null ? violation : failure;
  }

  private static Throwable copyFailure(Throwable thrown) {
    ThrowableCopy copy = ThrowableCopy.of(thrown);
    return thrown instanceof MalformedMessageException
        ? new MalformedMessageException(copy.toString(), copy)
        : copy;
  }

  /**
   * Throws unless the calling thread runs a handler of this supervised module, and owns the stack.
   */
  void checkInHandler() {
    HandlerGuard.Execution running = execution;
    if (running == null || !running.isOnCurrentThread()) {
      var violation =
          new ContractViolation(
              "%s used a service outside its handlers, on the thread '%s'"
                  .formatted(this, Thread.currentThread().getName()));
      threadViolation = violation;
      throw violation;
    }
    running.throwIfAbandoned();
  }

  void submitCall(Endpoint endpoint, Invocation invocation) {
    Call call = new Call(this, endpoint, invocation);
    if (isSupervised()) {
      pendingCalls.add(call);
    } else {
      stack.enqueue(call);
    }
  }

  void submitContinuation(Endpoint endpoint, Invocation invocation) {
    Call call = new Call(this, endpoint, invocation);
    if (isSupervised()) {
      pendingContinuations.add(call);
    } else {
      stack.enqueueContinuation(call);
    }
  }

  boolean owns(Listener<?> listener) {
    return listener.moduleId() == getId()
        && (listener.index() < 0
            ? listenersById.containsKey(-listener.index())
            : listener.index() <= maxListenerIndex);
  }

  @Nullable Handler findListener(int index, Class<?> replyType) {
    if (index >= 0) {
      List<Handler> listeners = listenersByReplyType.getOrDefault(replyType, List.of());
      return index < listeners.size() ? listeners.get(index) : null;
    }
    Declaration listener = listenersById.get(-index);
    return listener != null && listener.route().getService().replies() == replyType
        ? listener.handler()
        : null;
  }

  void reportFault(Throwable cause) {
    requireNonNull(supervisor).onFault(cause);
  }

  ModuleBudget getBudget() {
    return budget;
  }

  ModuleIdentity getIdentity() {
    return identity;
  }

  Set<Route> getRequiredRoutes() {
    return requiredRoutes;
  }

  long getId() {
    return identity.id();
  }

  boolean isSupervised() {
    return supervisor != null;
  }

  boolean isConstructed() {
    return instance != null;
  }

  boolean isActive() {
    return phase == Phase.ACTIVE;
  }

  boolean isRevoked() {
    return phase == Phase.REVOKED;
  }

  private Handler createHandler(Class<?> type, Object target) {
    if (!type.isInstance(target)) {
      throw new ContractViolation(this + " registered " + target + " as a " + type.getName());
    }
    return new Handler(this, target);
  }

  private Route declare(Service<?, ?, ?> service) {
    if (supervisor != null && !supervisor.permits(service)) {
      throw new ContractViolation(
          this
              + " requires "
              + service
              + ", which no module provides to a module of its kind;"
              + " list a service of your own in describeServices()");
    }
    if (phase != Phase.DECLARING) {
      throw new ContractViolation(this + " declared " + service + " outside its constructor");
    }
    Service<?, ?, ?> resolved = identity.scope().resolve(service);
    if (!isSupervised()) {
      return stack.getRoute(resolved);
    }
    checkInHandler();
    return stack.findRoute(resolved).orElseThrow(() -> createMissingProviderViolation(resolved));
  }

  private ContractViolation createMissingProviderViolation(Service<?, ?, ?> service) {
    return new ContractViolation(this + " requires " + service + ", which no module provides");
  }

  private Route declareInterception(Service<?, ?, ?> service, List<Declaration> earlier) {
    if (supervisor != null && !supervisor.permitsInterception(service)) {
      throw new ContractViolation(this + " is swappable, and cannot intercept " + service);
    }
    Route route = declare(service);
    if (earlier.stream().anyMatch(it -> it.route() == route)) {
      throw new ContractViolation(this + " intercepts the same calls of " + service + " twice");
    }
    return route;
  }

  @Override
  public String toString() {
    return identity.name();
  }
}
