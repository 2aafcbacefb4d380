package org.baton.core.node.compose;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;
import org.baton.core.stack.ModuleBindings;
import org.baton.spi.Service;

/**
 * Carries the calls of a service that a jar defines. Each module has its own copy of the service's
 * classes, so the stack routes this interface instead, and no module refers to another's loader.
 */
public interface Bridge {
  /** {@link InterfaceCodec} defines the index and the arguments. */
  void call(int methodIndex, Object[] encodedArguments);

  /**
   * Returns the service that stands for {@code name} among the modules of one main instance. A
   * method's index depends on the {@code signatures}, so each version of a service has its own.
   */
  static Service<Bridge, Bridge, Bridge> createService(
      String name, List<String> signatures, long mainInstanceId) {
    UUID digest = UUID.nameUUIDFromBytes(String.join(";", signatures).getBytes(UTF_8));
    return new Service<>(
        name + ModuleBindings.INSTANCE_SEPARATOR + mainInstanceId + "/" + digest,
        Bridge.class,
        Bridge.class,
        Bridge.class);
  }
}
