package org.baton.core.stack;

import io.netty.util.ReferenceCountUtil;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** One queued invocation of a request, reply or notification. */
final class Call {
  private static final Object[] NO_ARGUMENTS = {};
  private static final Method RUN = findRunMethod();

  private final InstalledModule caller;
  private final Endpoint endpoint;
  private final Method method;
  private final Object[] arguments;

  Call(InstalledModule caller, Endpoint endpoint, Method method, Object[] arguments) {
    this.caller = caller;
    this.endpoint = endpoint;
    this.method = method;
    this.arguments = arguments;
  }

  /** Creates a call that runs {@code task} as a handler of {@code module}. */
  static Call toTask(InstalledModule module, Runnable task) {
    return new Call(module, new Handler(module, task), RUN, NO_ARGUMENTS);
  }

  /** Creates a call that runs {@code step} as part of the stack, outside any handler. */
  static Call toStep(InstalledModule module, Runnable step) {
    Endpoint endpoint =
        _ -> {
          step.run();
          return null;
        };
    return new Call(module, endpoint, RUN, NO_ARGUMENTS);
  }

  InstalledModule getCaller() {
    return caller;
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  Call redirect(Endpoint newEndpoint) {
    return new Call(caller, newEndpoint, method, arguments);
  }

  /** Runs the call on {@code target}, and returns what it threw, or null. */
  @Nullable Throwable invoke(Object target) {
    try {
      method.invoke(target, arguments);
      return null;
    } catch (InvocationTargetException e) {
      return e.getCause();
    } catch (IllegalAccessException e) {
      return e;
    }
  }

  /** A call owns its reference-counted arguments until a handler receives them. */
  void discard() {
    for (Object argument : arguments) {
      ReferenceCountUtil.release(argument);
    }
  }

  private static Method findRunMethod() {
    try {
      return Runnable.class.getMethod("run");
    } catch (NoSuchMethodException e) {
      throw new LinkageError("Runnable has no method run", e);
    }
  }
}
