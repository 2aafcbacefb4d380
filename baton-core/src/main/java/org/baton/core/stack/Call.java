package org.baton.core.stack;

import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/** One queued invocation of a request, reply or notification. */
final class Call {
  private final InstalledModule caller;
  private final Endpoint endpoint;
  private final Invocation invocation;

  Call(InstalledModule caller, Endpoint endpoint, Invocation invocation) {
    this.caller = caller;
    this.endpoint = endpoint;
    this.invocation = invocation;
  }

  /** Creates a call that runs {@code task} as a handler of {@code module}. */
  static Call toTask(InstalledModule module, Runnable task) {
    return new Call(module, new Handler(module, task), Invocation.RUN);
  }

  /** Creates a call that runs {@code step} as part of the stack, outside any handler. */
  static Call toStep(InstalledModule module, Runnable step) {
    Endpoint endpoint =
        _ -> {
          step.run();
          return null;
        };
    return new Call(module, endpoint, Invocation.RUN);
  }

  InstalledModule getCaller() {
    return caller;
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  Call redirect(Endpoint newEndpoint) {
    return new Call(caller, newEndpoint, invocation);
  }

  /** Runs the call on {@code target}, and returns what it threw, or null. */
  @Nullable Throwable invoke(Object target) {
    try {
      invocation.applyTo(target);
      return null;
    } catch (Throwable failure) {
      return failure;
    }
  }

  /** A call owns its reference-counted arguments until a handler receives them. */
  void discard() {
    for (Object argument : invocation.getReferenceArguments()) {
      ReferenceCountUtil.release(argument);
    }
  }
}
