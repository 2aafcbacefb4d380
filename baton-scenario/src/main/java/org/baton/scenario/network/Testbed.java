package org.baton.scenario.network;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Where member processes run. An index keeps its address through restarts. */
public interface Testbed extends Closeable {
  /** Returns the {@code host:port} on which the member at {@code index} listens. */
  String getAddress(int index);

  /** Returns the words that precede a command to run it in the network of {@code index}. */
  default List<String> getCommandPrefix(int index) {
    return List.of();
  }

  /** Returns the links to inject faults into, if the network is emulated. */
  default Optional<Links> findLinks() {
    return Optional.empty();
  }

  @Override
  default void close() throws IOException {}
}
