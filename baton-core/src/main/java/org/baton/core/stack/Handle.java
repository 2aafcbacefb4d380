package org.baton.core.stack;

import java.util.List;
import org.baton.spi.ContractViolation;
import org.baton.spi.Listener;
import org.jspecify.annotations.Nullable;

/**
 * One module's access to one part of a service. The module holds a stub, written by {@link
 * HandleGenerator}, that implements the part's interface by calling these methods.
 */
abstract class Handle {
  private final InstalledModule owner;
  private final Route route;

  Handle(InstalledModule owner, Route route) {
    this.owner = owner;
    this.route = route;
  }

  /** Queues an invocation that has been admitted. */
  abstract void enqueue(Invocation invocation);

  final void submitCall(String methodName, Invocation invocation) {
    if (owner.isSupervised()) {
      admitSupervisedCall(methodName, invocation.getReferenceArguments());
    }
    enqueue(invocation);
  }

  final Object getQueryTarget() {
    return route.getQueryTarget();
  }

  final void beginQuery(String methodName) {
    if (owner.isSupervised()) {
      admitSupervisedCall(methodName, Invocation.NO_ARGUMENTS);
    }
  }

  static Throwable failQuery(Throwable cause, String methodName) {
    return cause instanceof Error
        ? cause
        : new IllegalStateException("the query " + methodName + " failed", cause);
  }

  static void checkArgument(@Nullable Object argument, int index, String methodName) {
    if (argument == null) {
      throw new ContractViolation("argument " + index + " of " + methodName + " is null");
    }
  }

  /**
   * A call runs later, so it must not see a list that its caller has changed since. An element that
   * is no {@code elementType} fails the caller, and not the provider.
   */
  static List<?> copyList(List<?> argument, Class<?> elementType) {
    List<?> copy = List.copyOf(argument);
    for (Object element : copy) {
      var _ = elementType.cast(element);
    }
    return copy;
  }

  /** A module names only its own listeners, so it cannot forge a message to another module. */
  private void admitSupervisedCall(String methodName, Object[] arguments) {
    owner.checkInHandler();
    if (!owner.isActive()) {
      throw new ContractViolation(owner + " called " + methodName + " before it started");
    }
    for (Object argument : arguments) {
      if (argument instanceof Listener<?> listener && !owner.owns(listener)) {
        throw new ContractViolation(owner + " named " + listener + ", which is not its own");
      }
    }
    owner.getBudget().chargeCall(arguments);
  }
}
