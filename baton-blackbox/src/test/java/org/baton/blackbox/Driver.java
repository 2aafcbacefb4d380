package org.baton.blackbox;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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
   */
  record Settings(
      long seed, int clientCount, int rate, boolean archive, List<Fault> faults, Path moduleJar) {}

  private Driver() {}

  /** Selects 5 to 9 clients, and permutations of all faults unless {@code onlyFault} is given. */
  static Settings drawSettings(
      long seed, int rate, boolean archive, int faultCount, Fault onlyFault, Path moduleJar) {
    Random random = new Random(seed);
    List<Fault> faults =
        new ArrayList<>(Collections.nCopies(onlyFault == null ? 0 : faultCount, onlyFault));
    while (faults.size() < faultCount) {
      List<Fault> permutation = Arrays.asList(Fault.values());
      Collections.shuffle(permutation, random);
      permutation.stream().filter(fault -> archive || !fault.needsArchive()).forEach(faults::add);
    }
    return new Settings(
        seed, 5 + Math.floorMod(seed, 5), rate, archive, faults.subList(0, faultCount), moduleJar);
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
        if (fault.needsPacketLoss() && !cluster.network.canDropPackets()) {
          System.out.println("skipping " + fault + ": 'unshare -Urn ip link add' is unavailable");
          continue;
        }
        long startMillis = recorder.append(new FaultStarted(fault)).millis();
        List<Integer> disturbed =
            new FaultInjector(cluster, recorder, faultSeed).injectFault(fault);
        try {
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
