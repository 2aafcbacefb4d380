package org.baton.core.service;

import java.util.List;
import org.baton.api.ModuleKind;
import org.baton.spi.Service;

/** The state of this member's swappable modules. */
public interface Replacement {
  Service<Replacement, Service.None, Events> SERVICE =
      Service.of(Replacement.class, Service.None.class, Events.class);

  /** Tells whether each installed module runs here, has failed here, or awaits its start. */
  boolean isRunningCurrentModules();

  /** Returns the installations that run here, and await their start in the group. */
  List<Long> listStartedInstallationIds();

  /** Returns this member's recent faults of the installed modules. */
  List<ModuleFault> listFaults();

  /** Tells whether the module of {@code kind} is late because another one stalls the thread. */
  boolean isDelayedByAnotherModule(ModuleKind kind);

  /** The notifications. */
  interface Events {
    void onModuleFailed();
  }
}
