package org.baton.cli.operator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.state.UpgradeStatus;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code baton upgrade status}. */
@Command(
    name = "status",
    description = "Show the group's feature level, and each member's release and levels.",
    exitCodeList = {
      "0:Success.",
      "1:The member has no majority or is still joining.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP
    })
final class UpgradeStatusCommand extends AdminCommand {
  @Override
  int run(AdminClient client, MemberReport report) throws IOException {
    if (!checkMajority(report, "it may not know the releases") || !checkDurableState(report)) {
      return EXIT_FAILED;
    }
    UpgradeStatus status = report.upgrade();
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("MEMBER", "RELEASE", "LEVELS"));
    for (UpgradeStatus.ReleaseMembers entry : status.releases()) {
      for (String name : entry.members()) {
        rows.add(List.of(name, entry.release().version(), entry.release().formatLevels()));
      }
    }
    List<String> lines = new ArrayList<>(Console.formatTable(rows));
    lines.add("");
    lines.add("feature level " + status.level() + "; " + describeNextStep(status));
    console.printReport(status, lines);
    return ExitCode.OK;
  }

  private static String describeNextStep(UpgradeStatus status) {
    int highestLevel = status.getHighestLevel();
    return highestLevel == status.level()
        ? "no member supports a higher one"
        : status
            .findConflict(highestLevel)
            .orElse("'baton upgrade finalize' raises it to " + highestLevel);
  }
}
