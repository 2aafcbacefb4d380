package org.baton.spi;

import java.util.function.UnaryOperator;

/**
 * A module's only connection to its member. The module declares what it provides and requires by
 * calling this interface from its constructor, and the stack validates those declarations before
 * the module starts. The returned handles work from {@link ProtocolModule#start} until the module
 * retires.
 */
public interface ModuleContext {
  /** Declares a dependency, and returns the handle that makes requests to it. */
  <Q> Q require(Service<Q, ?, ?> service);

  /** Declares that {@code provider} handles the requests of {@code service}. */
  <Q> void provide(Service<Q, ?, ?> service, Q provider);

  /** Registers a reply handler. Every member must register its listeners in the same order. */
  <R> Listener<R> listen(Service<?, R, ?> service, R handler);

  /**
   * Registers a reply handler under an {@code id} from 1 to 32767 that is unique in the module. Its
   * name then does not depend on the module's other listeners, so members may run different builds
   * of the module. A context that wraps another must forward this method; the default ignores
   * {@code id}.
   */
  default <R> Listener<R> listen(Service<?, R, ?> service, int id, R handler) {
    return listen(service, handler);
  }

  /** Registers a notification handler. */
  <N> void subscribe(Service<?, ?, N> service, N handler);

  /** Returns the handle that notifies the subscribers of a service that this module provides. */
  <N> N getNotifier(Service<?, ?, N> service);

  /** Returns the handle that replies to a listener of a service that this module provides. */
  <R> R getReplier(Service<?, R, ?> service, Listener<R> listener);

  /**
   * Puts a handler in front of the provider of {@code service}. {@code interceptor} receives the
   * handle that passes a call on, and returns that handler. A call that is passed on precedes all
   * queued calls. Only a module with the role {@link ModuleServices.Role#INTERCEPTOR} may call
   * this. A context that wraps another must forward it.
   */
  default <Q> void interceptRequests(Service<Q, ?, ?> service, UnaryOperator<Q> interceptor) {
    throw new ContractViolation("this module is no interceptor, and cannot intercept " + service);
  }

  /** Like {@link #interceptRequests}, for the notifications that the provider sends. */
  default <N> void interceptNotifications(Service<?, ?, N> service, UnaryOperator<N> interceptor) {
    throw new ContractViolation("this module is no interceptor, and cannot intercept " + service);
  }
}
