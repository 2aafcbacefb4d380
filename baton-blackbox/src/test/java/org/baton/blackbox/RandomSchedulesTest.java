package org.baton.blackbox;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One short run on shared hosts, or longer ones that system properties select. See README.md. */
class RandomSchedulesTest {
  private static final boolean IS_SHORT_RUN = System.getProperty("blackbox.seeds") == null;
  private static final List<Fault> SHORT_RUN_FAULTS =
      List.of(
          Fault.KILL_DELEGATES, Fault.PAUSE_HOST_BRIEFLY, Fault.KILL_HOST, Fault.SHUT_DOWN_AT_ONCE);

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("blackbox.firstSeed", IS_SHORT_RUN ? 10 : 1);
    return LongStream.range(
        firstSeed, firstSeed + Long.parseLong(System.getProperty("blackbox.seeds", "1")));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryPromise(long seed) throws IOException {
    Driver.Settings settings =
        new Driver.Settings(
            seed,
            Hosts.selectHosts(seed, null, null),
            Integer.getInteger("blackbox.rate", IS_SHORT_RUN ? 300 : 1000),
            !Boolean.getBoolean("blackbox.memoryOnly"),
            IS_SHORT_RUN
                ? SHORT_RUN_FAULTS
                : Driver.drawFaults(
                    seed,
                    List.of(Fault.values()),
                    Integer.getInteger("blackbox.faults", Fault.values().length)),
            null,
            List.of());
    PromisesTest.assertNoViolation(PromisesTest.runInNewDirectory(settings));
  }
}
