package org.baton.core.member.restart;

import java.io.IOException;

/** The first read of a directory could not delete the files of an interrupted forced restart. */
final class UndeletedGenerationException extends IOException {
  private static final long serialVersionUID = 1;

  private final long generation;
  private final transient Inventory inventory;

  UndeletedGenerationException(long generation, Inventory inventory, IOException cause) {
    super("the forced restart as generation " + generation + " was interrupted", cause);
    this.generation = generation;
    this.inventory = inventory;
  }

  long getGeneration() {
    return generation;
  }

  Inventory getInventory() {
    return inventory;
  }
}
