package org.baton.protocols;

import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.spi.ModuleFactory;

/** A factory with a constant description. */
public abstract class BuiltInFactory implements ModuleFactory {
  protected static final int MAX_GROUP_SIZE = 1000;

  private final ModuleDescription description;

  protected BuiltInFactory(ModuleKind kind, String name, int maxGroupSize) {
    this.description = new ModuleDescription(kind, name, maxGroupSize);
  }

  @Override
  public final ModuleDescription describe() {
    return description;
  }
}
