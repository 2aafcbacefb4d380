package org.baton.core.stack;

/**
 * Identifies one module instance.
 *
 * @param id equal on all members, and greater than the id of every earlier instance
 */
public record ModuleIdentity(long id, String name, Scope scope) {
  public ModuleIdentity(long id, String name) {
    this(id, name, Scope.LIVE);
  }
}
