package org.baton.core.stack;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.baton.spi.ContractViolation;
import org.baton.spi.Service;
import org.jspecify.annotations.Nullable;

/** The provider, subscribers, interceptors and waiting requests of one service. */
final class Route {
  static final int MAX_WAITING_REQUESTS = 1 << 16;

  private final ServiceStack stack;
  private final Service<?, ?, ?> service;
  private final ArrayDeque<Call> waitingRequests = new ArrayDeque<>();
  private final List<Handler> subscribers = new ArrayList<>();

  /** Supervised interceptors come and go. They are next to the provider, in the order of calls. */
  private final List<Handler> requestInterceptors = new ArrayList<>();

  private final List<Handler> notificationInterceptors = new ArrayList<>();
  private Endpoint requestEntry = this::routeRequest;
  private Endpoint notificationEntry = this::routeNotification;
  private @Nullable Handler provider;
  private boolean discardsRequests;
  private boolean swappable;

  Route(ServiceStack stack, Service<?, ?, ?> service) {
    this.stack = stack;
    this.service = service;
  }

  Service<?, ?, ?> getService() {
    return service;
  }

  void declareSwappable() {
    swappable = true;
  }

  boolean isSatisfiable() {
    return swappable || provider != null;
  }

  void bind(Handler newProvider) {
    if (provider != null) {
      throw new ContractViolation(
          "%s and %s both provide %s".formatted(provider.module(), newProvider.module(), service));
    }
    provider = newProvider;
    discardsRequests = false;
    stack.resume(waitingRequests);
  }

  void unbind() {
    provider = null;
    discardsRequests = false;
  }

  void bindNullProvider() {
    provider = null;
    discardsRequests = true;
    stack.resume(waitingRequests);
  }

  void subscribe(Handler subscriber) {
    subscribers.add(subscriber);
  }

  void detach(InstalledModule module) {
    subscribers.removeIf(subscriber -> subscriber.module() == module);
    waitingRequests.stream().filter(call -> call.getCaller() == module).forEach(Call::discard);
    waitingRequests.removeIf(call -> call.getCaller() == module);
    unbindModule(module);
  }

  /** No further call goes to {@code module} as the provider or as an interceptor. */
  void unbindModule(InstalledModule module) {
    requestInterceptors.removeIf(interceptor -> interceptor.module() == module);
    notificationInterceptors.removeIf(interceptor -> interceptor.module() == module);
    if (isProvidedBy(module)) {
      unbind();
    }
  }

  void addRequestInterceptor(Handler interceptor) {
    requestInterceptors.add(interceptor);
  }

  void addNotificationInterceptor(Handler interceptor) {
    notificationInterceptors.add(interceptor);
  }

  boolean isInterceptedBy(InstalledModule module) {
    return Stream.concat(requestInterceptors.stream(), notificationInterceptors.stream())
        .anyMatch(interceptor -> interceptor.module() == module);
  }

  /** Returns where the supervised interceptor {@code module} passes requests on. */
  Endpoint getRequestEndpointAfter(InstalledModule module) {
    return call -> findSuccessor(requestInterceptors, module, this::routeToProvider).route(call);
  }

  /** Returns where the supervised interceptor {@code module} passes notifications on. */
  Endpoint getNotificationEndpointAfter(InstalledModule module) {
    return call -> findSuccessor(notificationInterceptors, module, notificationEntry).route(call);
  }

  /** Returns where the provider sends its notifications. */
  Endpoint getNotifierEntry() {
    return notificationInterceptors.isEmpty()
        ? notificationEntry
        : notificationInterceptors.getFirst();
  }

  /** An interceptor that has been unbound passes the calls that it still holds to {@code last}. */
  private static Endpoint findSuccessor(
      List<Handler> chain, InstalledModule module, Endpoint last) {
    for (int index = chain.size() - 2; index >= 0; index--) {
      if (chain.get(index).module() == module) {
        return chain.get(index + 1);
      }
    }
    return last;
  }

  boolean isProvidedBy(InstalledModule module) {
    return provider != null && provider.module() == module;
  }

  Endpoint getRequestEntry() {
    return requestEntry;
  }

  Endpoint getNotificationEntry() {
    return notificationEntry;
  }

  void setRequestEntry(Endpoint interceptor) {
    requestEntry = interceptor;
  }

  void setNotificationEntry(Endpoint interceptor) {
    notificationEntry = interceptor;
  }

  /** Returns the object that answers queries. */
  Object getQueryTarget() {
    if (provider == null || provider.module().isSupervised()) {
      throw new ContractViolation(service + " has no fixed provider that could answer a query");
    }
    return provider.target();
  }

  private @Nullable Handler routeRequest(Call call) {
    return requestInterceptors.isEmpty() ? routeToProvider(call) : requestInterceptors.getFirst();
  }

  private @Nullable Handler routeToProvider(Call call) {
    if (provider != null) {
      return provider;
    }
    if (discardsRequests) {
      call.discard();
    } else if (waitingRequests.size() < MAX_WAITING_REQUESTS) {
      waitingRequests.add(call);
    } else {
      call.discard();
      stack.reportViolation(
          call.getCaller(),
          new ContractViolation(MAX_WAITING_REQUESTS + " requests already wait for " + service));
    }
    return null;
  }

  /** Each subscriber gets its own call, so that one subscriber's fault cannot affect another. */
  private @Nullable Handler routeNotification(Call call) {
    for (int i = subscribers.size() - 1; i >= 0; i--) {
      stack.enqueueFirst(call.redirect(subscribers.get(i)));
    }
    return null;
  }
}
