package org.baton.core.stack;

import java.util.List;
import org.baton.core.stack.HandlerGuard.Execution;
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
    if (!owner.isSupervised()) {
      enqueue(invocation);
      return;
    }
    Execution execution = enterStack(methodName, invocation.getReferenceArguments());
    try {
      enqueue(invocation);
    } finally {
      leaveStack(execution);
    }
  }

  final Object getQueryTarget() {
    return route.getQueryTarget();
  }

  /** The caller passes the result to {@link #leaveStack} or {@link #failQuery}. */
  final @Nullable Execution beginQuery(String methodName) {
    return owner.isSupervised() ? enterStack(methodName, Invocation.NO_ARGUMENTS) : null;
  }

  static Throwable failQuery(Throwable cause, @Nullable Execution execution, String methodName) {
    leaveStack(execution);
    return new IllegalStateException("the query " + methodName + " failed", cause);
  }

  static void leaveStack(@Nullable Execution execution) {
    if (execution != null) {
      execution.returnToModule();
    }
  }

  static void checkArgument(@Nullable Object argument, int index, String methodName) {
    if (argument == null) {
      throw new ContractViolation("argument " + index + " of " + methodName + " is null");
    }
  }

  /** A call runs later, so it must not see a list that its caller has changed since. */
  static List<?> copyList(List<?> argument) {
    return List.copyOf(argument);
  }

  private @Nullable Execution enterStack(String methodName, Object[] arguments) {
    Execution execution = owner.enterStack();
    try {
      admitSupervisedCall(methodName, arguments);
      return execution;
    } catch (Throwable refusal) {
      leaveStack(execution);
      throw refusal;
    }
  }

  /** A module names only its own listeners, so it cannot forge a message to another module. */
  private void admitSupervisedCall(String methodName, Object[] arguments) {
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
