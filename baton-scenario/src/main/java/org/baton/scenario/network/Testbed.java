package org.baton.scenario.network;

import java.io.Closeable;
import java.util.List;

/** Where member processes run. An index keeps its address through restarts. */
public interface Testbed extends Closeable {
  /** Returns the {@code host:port} on which the member at {@code index} listens. */
  String getAddress(int index);

  /** Returns the words that precede a command to run it in the network of {@code index}. */
  List<String> getCommandPrefix(int index);

  /** Returns the links to inject faults into. They have an effect only on an emulated network. */
  Links getLinks();
}
