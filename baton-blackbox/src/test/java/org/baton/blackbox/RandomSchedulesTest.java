package org.baton.blackbox;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Longer runs, selected by system properties. See README.md. */
@EnabledIfSystemProperty(named = "blackbox.seeds", matches = ".+")
class RandomSchedulesTest {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("blackbox.firstSeed", 1);
    return LongStream.range(
        firstSeed, firstSeed + Long.parseLong(System.getProperty("blackbox.seeds")));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryPromise(long seed) throws IOException {
    Driver.Settings settings =
        new Driver.Settings(
            seed,
            Hosts.selectHosts(seed, null, null),
            Integer.getInteger("blackbox.rate", 1000),
            !Boolean.getBoolean("blackbox.memoryOnly"),
            Driver.drawFaults(
                seed,
                List.of(Fault.values()),
                Integer.getInteger("blackbox.faults", Fault.values().length)),
            null,
            List.of());
    PromisesTest.assertNoViolation(PromisesTest.runInNewDirectory(settings));
  }
}
