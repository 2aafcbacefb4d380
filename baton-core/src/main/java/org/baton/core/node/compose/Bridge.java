package org.baton.core.node.compose;

import org.baton.core.stack.ModuleBindings;
import org.baton.spi.Service;

/**
 * Carries the calls of a service that a jar defines. Each module has its own copy of the service's
 * classes, so the stack routes this interface instead, and no module refers to another's loader.
 */
public interface Bridge {
  /** {@link InterfaceCodec} defines the index and the arguments. */
  void call(int methodIndex, Object[] encodedArguments);

  /** Returns the service that stands for {@code name} among the modules of one main instance. */
  static Service<Bridge, Bridge, Bridge> createService(String name, long mainInstanceId) {
    return new Service<>(
        name + ModuleBindings.INSTANCE_SEPARATOR + mainInstanceId,
        Bridge.class,
        Bridge.class,
        Bridge.class);
  }
}
