package org.baton.blackbox;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.baton.blackbox.Event.Disturbed;
import org.baton.blackbox.Event.FaultStarted;
import org.baton.blackbox.Event.TimedOut;

/** Runs a group of clients through a schedule of faults, one at a time. */
final class Driver {
  /**
   * One run.
   *
   * @param seed selects the victims, the timing and the swaps
   * @param rate messages per second from all clients together
   * @param archive whether the clients have data directories
   * @param moduleJar the example module's jar, or null to swap only built-in modules
   * @param clientOptions further options for every {@link Client}
   */
  record Settings(
      long seed,
      Hosts hosts,
      int rate,
      boolean archive,
      List<Fault> faults,
      Path moduleJar,
      List<String> clientOptions) {}

  private Driver() {}

  /** Returns {@code faultCount} faults, from consecutive permutations of {@code kinds}. */
  static List<Fault> drawFaults(long seed, List<Fault> kinds, int faultCount) {
    Random random = new Random(seed);
    List<Fault> faults = new ArrayList<>();
    while (faults.size() < faultCount) {
      List<Fault> permutation = new ArrayList<>(kinds);
      Collections.shuffle(permutation, random);
      faults.addAll(permutation);
    }
    return faults.subList(0, faultCount);
  }

  /** Runs the schedule in an empty {@code directory}, which keeps the logs and records. */
  static List<History> runSchedule(Settings settings, Path directory) throws IOException {
    Path recordDirectory = directory.resolve("records");
    Recorder recorder = new Recorder(recordDirectory, "driver");
    Random random = new Random(settings.seed());
    try (Cluster cluster = new Cluster(settings, directory)) {
      cluster.indexes.forEach(cluster::startClient);
      cluster.awaitRecovery();
      for (Fault fault : settings.faults()) {
        long faultSeed = random.nextLong();
        Waits.sleepMillis(random.nextInt(1500));
        List<Requirement> unmet = fault.listUnmetRequirements(cluster);
        if (!unmet.isEmpty()) {
          System.out.println("skipping " + fault + ", which needs " + unmet);
          continue;
        }
        long startMillis = recorder.append(new FaultStarted(fault)).millis();
        List<Integer> disturbed = cluster.indexes;
        try {
          disturbed = new FaultInjector(cluster, recorder, faultSeed).injectFault(fault);
          cluster.awaitRecovery();
        } finally {
          recorder.append(new Disturbed(Set.copyOf(disturbed), startMillis));
        }
        System.out.printf("%s and its recovery: %d ms%n", fault, Entry.readClock() - startMillis);
      }
      cluster.finishRun();
    } catch (Cluster.StalledException e) {
      recorder.append(new TimedOut(e.getMessage()));
    }
    return History.readDirectory(recordDirectory);
  }
}
