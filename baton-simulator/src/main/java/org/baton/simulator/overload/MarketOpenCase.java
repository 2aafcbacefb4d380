package org.baton.simulator.overload;

import java.util.List;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.simulator.cost.Host;
import org.baton.simulator.platform.SeededRandom;

/** Overloads that were observed on real machines. See journal/decisions/simulator-costs.md. */
public enum MarketOpenCase {
  BURST(40),
  BURST_WITH_SLOW_HOSTS(40),
  SLOW_LINK(3),
  SWAP_TO_GRID(10);

  private static final int MEMBERS_PER_HOST = 10;
  private static final int MESSAGES_PER_SECOND = 300_000;
  private static final int MIN_HOST_COUNT = 3;

  private final int fullHostCount;

  MarketOpenCase(int fullHostCount) {
    this.fullHostCount = fullHostCount;
  }

  /** Returns the case at the size of the real machines. */
  public OverloadSettings createSettings() {
    return createSettings(1, 1);
  }

  /**
   * @param sizeDivisor divides the number of hosts, the members per host and the durations
   * @param rateDivisor divides the load, and the capacities of the links and disks
   */
  OverloadSettings createSettings(int sizeDivisor, int rateDivisor) {
    int hostCount = Math.max(Math.ceilDiv(fullHostCount, sizeDivisor), MIN_HOST_COUNT);
    List<Host.Capacity> hosts =
        OverloadSettings.drawHosts(new SeededRandom(1), hostCount).stream()
            .map(
                host ->
                    new Host.Capacity(
                        host.coreCount(),
                        host.speed(),
                        host.linkBytesPerSecond() / rateDivisor,
                        host.diskBytesPerSecond() / rateDivisor))
            .toList();
    int rate = MESSAGES_PER_SECOND / rateDivisor;
    int faultMillis = 20_000 / sizeDivisor;
    var burst = new Incident.Burst(3000 + 3000 / sizeDivisor, 12_000 / sizeDivisor, 2 * rate);
    List<Incident> incidents =
        switch (this) {
          case BURST -> List.of(burst);
          case BURST_WITH_SLOW_HOSTS ->
              List.of(
                  burst,
                  stealCpu(7 / sizeDivisor, 0.5, faultMillis),
                  stealCpu(19 / sizeDivisor, 0.6, faultMillis),
                  stealCpu(23 / sizeDivisor, 0.8, faultMillis),
                  stealCpu(31 / sizeDivisor, 0.9, faultMillis));
          case SLOW_LINK ->
              List.of(new Incident.SlowHost(3000, faultMillis, 2, Incident.Resource.LINK, 0.23));
          case SWAP_TO_GRID ->
              List.of(
                  new Incident.Swap(3000, ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "grid")));
        };
    return new OverloadSettings(
        hostCount * Math.ceilDiv(MEMBERS_PER_HOST, sizeDivisor), hosts, true, rate, incidents);
  }

  private static Incident stealCpu(int hostIndex, double remainingFraction, int durationMillis) {
    return new Incident.SlowHost(
        3000, durationMillis, hostIndex, Incident.Resource.STOLEN_CPU, remainingFraction);
  }
}
