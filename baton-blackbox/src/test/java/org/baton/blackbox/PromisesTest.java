package org.baton.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One short run with a fixed seed, whose records also show that each check can fail. */
class PromisesTest {
  private static final List<Fault> FAULTS =
      List.of(
          Fault.PAUSE_BRIEFLY,
          Fault.KILL_AFTER_ACCEPTED,
          Fault.PAUSE_MINORITY,
          Fault.KILL_DURING_SWAP,
          Fault.PARTITION_MINORITY,
          Fault.LEAVE,
          Fault.KILL_ALL);

  private static List<History> histories;

  @BeforeAll
  static void runSchedule() throws IOException {
    histories =
        runInNewDirectory(
            new Driver.Settings(1, new Hosts(5, 5), 300, true, FAULTS, null, List.of()));
  }

  /** Runs under {@code target}, where the records and logs outlast a failure. */
  static List<History> runInNewDirectory(Driver.Settings settings) throws IOException {
    Path directory =
        Files.createTempDirectory(
            Path.of("target").toAbsolutePath(), "seed" + settings.seed() + "-");
    System.out.println(settings + " in " + directory);
    return Driver.runSchedule(settings, directory);
  }

  static void assertNoViolation(List<History> records) {
    System.out.println(Checker.countEvents(records));
    Violations violations = Checker.checkRecords(records);
    assertThat(violations.getFailedChecks()).as("%s", violations).isEmpty();
  }

  @Test
  void keepsEveryPromise() {
    assertNoViolation(histories);
  }

  @Test
  void detectsARestartCallbackOnOneMember() {
    assertThat(
            Checker.checkRecords(new Corruptions(histories).addRestartCallback()).getFailedChecks())
        .contains(Check.SAME_CALLBACKS);
  }

  @Test
  void detectsADeliveredMessageThatARestartLost() {
    assertThat(Checker.checkRecords(new Corruptions(histories).addLostDelivery()).getFailedChecks())
        .contains(Check.SAME_ORDER, Check.SAME_CALLBACKS);
  }

  @Test
  void detectsModulesThatARestartLost() {
    assertThat(
            Checker.checkRecords(new Corruptions(histories).removeModulesFromStatuses())
                .getFailedChecks())
        .contains(Check.SAME_MODULES);
  }

  @ParameterizedTest
  @EnumSource
  void detectsCorruptedRecord(Check check) {
    List<History> corrupted = new Corruptions(histories).corruptRecords(check);
    assertThat(Checker.checkRecords(corrupted).getFailedChecks()).contains(check);
  }
}
