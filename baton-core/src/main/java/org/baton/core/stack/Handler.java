package org.baton.core.stack;

/** An object of a module that implements one part of a service. */
record Handler(InstalledModule module, Object target) implements Endpoint {
  @Override
  public Handler route(Call call) {
    return this;
  }
}
