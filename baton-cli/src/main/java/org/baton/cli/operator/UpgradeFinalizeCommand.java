package org.baton.cli.operator;

import java.time.Duration;
import java.util.List;
import org.baton.core.platform.Release;
import org.baton.core.state.UpgradeStatus;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code baton upgrade finalize}. */
@Command(
    name = "finalize",
    description = {
      "Raise the group's feature level to the highest of this command and the members.",
      "Afterwards, no member can go back to a release without that level."
    },
    exitCodeList = {
      "0:The group is at that level.",
      "1:A member does not support the level, or none has a majority. Nothing changed.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP,
      "4:The level was not confirmed within 60 s. See 'baton upgrade status'."
    })
final class UpgradeFinalizeCommand extends AdminCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Override
  int run(AdminClient client, MemberReport report) {
    if (!checkMajority(report, "nothing changed") || !checkDurableState(report)) {
      return EXIT_FAILED;
    }
    int level = Math.max(report.upgrade().getHighestLevel(), Release.CURRENT.maxLevel());
    try {
      UpgradeStatus status = client.raiseLevel(level, TIMEOUT);
      String result =
          status.level() == report.upgrade().level()
              ? "the group is already at feature level " + status.level()
              : "the group is at feature level %d after index %d"
                  .formatted(status.level(), status.changes().getLast().index());
      console.printResult(status, List.of(result));
      return ExitCode.OK;
    } catch (AdminClient.RefusedException e) {
      console.printError(e.getMessage() + "; nothing changed");
      return EXIT_FAILED;
    } catch (AdminClient.UnavailableException e) {
      console.printError("the level is not confirmed, and may still rise: " + e.getMessage());
      return EXIT_UNKNOWN;
    }
  }
}
