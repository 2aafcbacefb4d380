package org.baton.scenario.deployment;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.baton.scenario.network.Testbed;

/**
 * This machine's part in a run, and in the control run that may follow it. Times are local {@link
 * System#nanoTime} values.
 */
public interface Deployment extends Closeable {
  /** A group's name, and the directory of its credentials unless it runs without TLS. */
  record GroupIdentity(String name, Optional<Path> credentialsDirectory) {}

  int getMachineIndex();

  int getMachineCount();

  /** Returns whether this machine runs the member at {@code memberIndex}. */
  boolean isLocal(int memberIndex);

  /** Returns the network of {@code indexCount} member indexes, those of joiners included. */
  Testbed openTestbed(int indexCount) throws IOException, InterruptedException;

  /** Returns the identity of a new group. Generated credentials go to {@code scratchDirectory}. */
  GroupIdentity prepareIdentity(Path scratchDirectory);

  /** Returns what to add to a local time to get the time on the clock of the histories. */
  long getClockOffsetNanos();

  /** Waits until member 0 listens, if another machine runs it. */
  default void awaitFounder() throws IOException, InterruptedException {}

  /** Returns the scenario's time 0. Call it once the group has formed. */
  long chooseStartNanos() throws IOException, InterruptedException;

  /**
   * Waits until every machine has finished its histories, so that members may stop.
   *
   * @return values for the report
   */
  Map<String, Double> finishRun() throws InterruptedException;
}
