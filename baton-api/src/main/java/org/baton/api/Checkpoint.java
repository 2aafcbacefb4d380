package org.baton.api;

import static java.util.Objects.requireNonNull;

import java.io.IOException;

/**
 * State that an application has saved by itself. See {@link Application#findCheckpoint}.
 *
 * @param position the {@link Message#position} of the last callback that the state includes
 * @param loader runs at most once, on the delivery thread and before any other callback, if the
 *     group's history continues {@code position}. If it throws an exception, the member restores a
 *     snapshot instead
 */
public record Checkpoint(MessagePosition position, Loader loader) {
  /** Replaces the application's state with the saved one. */
  @FunctionalInterface
  public interface Loader {
    void load() throws IOException;
  }

  public Checkpoint {
    requireNonNull(position, "position");
    requireNonNull(loader, "loader");
  }
}
