package org.baton.simulator.overload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Host;

/**
 * The result of a run with the costs of memory, in which six hosts of three members are under full
 * load, and some are starved of CPU time. To save time, it has a quarter of 400,000 messages/s, at
 * four times the costs per byte. {@code -Dbaton.trace=true} prints its trace.
 *
 * @param starvedRates the median healthy member's messages in each second of the starvation, from
 *     its third. The starved hosts' own senders may have to wait
 * @param departures of all members, starved ones included
 */
record StarvedHostRun(
    List<Violation> violations,
    List<Integer> starvedRates,
    List<String> departures,
    long takeoverCount) {
  static final int MESSAGES_PER_SECOND = 100_000;

  private static final int HOST_COUNT = 6;
  private static final int START_SECOND = 3;
  private static final int DURATION_SECONDS = 8;

  /** journal/decisions/simulator-costs.md derives these values. */
  private static final CostModel.Memory MEMORY_COSTS =
      new CostModel.Memory(18, 52, 64 << 20, 20_000_000);

  private static final Pattern LOAD_LINE = Pattern.compile("LOAD delivered (\\d+)");

  /** Host 0 has the leader. */
  static StarvedHostRun starveHosts(double cpuFraction, int... hostIndexes) {
    List<Incident> incidents = new ArrayList<>();
    for (int hostIndex : hostIndexes) {
      incidents.add(
          new Incident.SlowHost(
              1000 * START_SECOND,
              1000 * DURATION_SECONDS,
              hostIndex,
              Incident.Resource.CPU,
              cpuFraction));
    }
    var hosts = Collections.nCopies(HOST_COUNT, new Host.Capacity(8, 1, 1e9, 1e9));
    var settings =
        new OverloadSettings(3 * HOST_COUNT, hosts, true, MESSAGES_PER_SECOND, incidents);
    List<Integer> rates = new ArrayList<>();
    List<String> departures = new ArrayList<>();
    var cluster = new AtomicReference<Cluster>();
    var outcome =
        OverloadRun.runSeed(
            1,
            settings,
            MEMORY_COSTS,
            line -> {
              LOAD_LINE
                  .matcher(line)
                  .results()
                  .forEach(it -> rates.add(Integer.valueOf(it.group(1))));
              if (Boolean.getBoolean("baton.trace")) {
                System.out.println(line);
              }
            },
            cluster::set);
    cluster.get().getIncarnations().stream()
        .flatMap(member -> member.listExecutedDepartures().stream())
        .map(Object::toString)
        .distinct()
        .forEach(departures::add);
    return new StarvedHostRun(
        outcome.violations(),
        rates.subList(START_SECOND + 3, START_SECOND + DURATION_SECONDS + 1),
        departures,
        cluster.get().sumCounter("takeovers"));
  }
}
