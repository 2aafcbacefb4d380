package org.baton.simulator.kit;

import org.baton.api.ModuleDescription;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ModuleServices;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;

/** Passes everything to another factory. A subclass observes or alters its instances. */
public class ForwardingFactory implements ModuleFactory {
  private final ModuleFactory next;

  protected ForwardingFactory(ModuleFactory next) {
    this.next = next;
  }

  @Override
  public ModuleDescription describe() {
    return next.describe();
  }

  @Override
  public ModuleServices describeServices() {
    return next.describeServices();
  }

  @Override
  public boolean promisesAgreement() {
    return next.promisesAgreement();
  }

  @Override
  public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    return next.create(context, roster, parameters);
  }
}
