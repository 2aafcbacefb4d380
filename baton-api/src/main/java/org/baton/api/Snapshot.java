package org.baton.api;

import java.io.IOException;
import java.io.OutputStream;

/** Application state at one delivery index. */
@FunctionalInterface
public interface Snapshot {
  /** Streams the state. Called at most once, on a background thread. */
  void writeTo(OutputStream output) throws IOException;
}
