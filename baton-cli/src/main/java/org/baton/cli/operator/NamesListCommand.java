package org.baton.cli.operator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code baton names list}. */
@Command(
    name = "list",
    description = "Show each name with its last accepted number.",
    exitCodeList = {
      "0:Success.",
      "1:The member has no majority or is still joining.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP
    })
final class NamesListCommand extends AdminCommand {
  @Override
  int run(AdminClient client, MemberReport report) throws IOException, UnavailableException {
    if (!checkMajority(report, "it may not know the names") || !checkDurableState(report)) {
      return EXIT_FAILED;
    }
    var lastNumbers = new TreeMap<>(client.getSenderNames(report.member()));
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("NAME", "LAST NUMBER"));
    lastNumbers.forEach((name, number) -> rows.add(List.of(name, number)));
    console.printReport(lastNumbers, Console.formatTable(rows));
    return ExitCode.OK;
  }
}
