package org.baton.core.replacement;

import org.baton.spi.Service;

/** The state of this member's swappable modules. */
public interface Replacement {
  Service<Replacement, Service.None, Service.None> SERVICE =
      Service.of(Replacement.class, Service.None.class, Service.None.class);

  /** Tells whether an instance of each module that the group has installed runs here. */
  boolean isRunningCurrentModules();
}
