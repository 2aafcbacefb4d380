package org.baton.cli.operator;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code baton shutdown}. */
@Command(
    name = "shutdown",
    description = {
      "Stop the whole group at one index. Every member delivers through that index, and ends.",
      "Starting the members again restarts a group with an archive. A memory-only group is lost."
    },
    exitCodeList = {
      "0:The group has stopped.",
      "1:No member with a majority answered, and nothing changed.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP,
      "4:The shutdown was not confirmed within 60 s. See 'baton status'."
    })
public final class ShutdownCommand extends AdminCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Override
  int run(AdminClient client, MemberReport report) throws AdminClient.RefusedException {
    if (!checkMajority(report, "nothing changed")) {
      return EXIT_FAILED;
    }
    try {
      long lastIndex = client.shutDownGroup(TIMEOUT);
      console.printResult(
          Map.of("last_index", lastIndex),
          List.of("the group has stopped after index " + lastIndex));
      return ExitCode.OK;
    } catch (AdminClient.UnavailableException e) {
      console.printError(
          "the shutdown is not confirmed, and may still complete: " + e.getMessage());
      return EXIT_UNKNOWN;
    }
  }
}
