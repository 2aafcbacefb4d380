package org.baton.spi;

/**
 * The name of a reply handler, obtained from {@link ModuleContext#listen}.
 *
 * <p>The instances of a module on all members share {@code moduleId} and register their listeners
 * with the same ids or in the same order, so one name addresses the same handler on every member. A
 * reply that arrives before its module has started waits; one that arrives after the module has
 * retired is dropped.
 *
 * @param index the position among its service's listeners without an id, or the negated id
 * @param <R> the reply interface that the handler implements
 */
@SuppressWarnings("UnusedTypeParameter") // R lets the compiler match a listener to its service.
public record Listener<R>(long moduleId, int index) {}
