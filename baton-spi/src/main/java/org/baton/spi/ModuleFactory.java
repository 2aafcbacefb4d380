package org.baton.spi;

import org.baton.api.ModuleDescription;

/**
 * Creates the instances of one swappable algorithm. A jar lists its factories in {@code
 * META-INF/services/org.baton.spi.ModuleFactory}.
 */
public interface ModuleFactory {
  /** The version of this SPI. A jar states it in the manifest attribute Baton-SPI-Version. */
  int SPI_VERSION = 2;

  ModuleDescription describe();

  /** By default, the module provides the service of its kind, and uses only Baton's services. */
  default ModuleServices describeServices() {
    return ModuleServices.ofMainModule();
  }

  /**
   * Tells whether the participants of an order module output one order, which {@code module verify}
   * then checks. Return false if the leader's output is meant to prevail, as in a sequencer.
   */
  default boolean promisesAgreement() {
    return true;
  }

  /**
   * Creates an instance with the role that {@link #describeServices} declares. The stack replaces
   * the instance whenever the members change, so an algorithm never handles a membership change. A
   * member also creates one instance on another thread when it loads the module, and never starts
   * it.
   *
   * @throws IllegalArgumentException if a parameter is invalid; the swap is then refused
   */
  ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters);
}
