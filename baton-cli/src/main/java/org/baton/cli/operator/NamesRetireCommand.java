package org.baton.cli.operator;

import java.io.IOException;
import java.util.List;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** {@code baton names retire}. */
@Command(
    name = "retire",
    description = {
      "Fence the owner of a name, and make the group forget the name.",
      "Its next owner starts at 0, so numbers that it sends again are delivered again."
    },
    exitCodeList = {
      "0:The name is retired.",
      "1:The name is unknown or has a newer owner, or the member refused. Nothing changed.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP,
      "4:The retirement was not confirmed, and the owner may be fenced. See 'baton names list'."
    })
final class NamesRetireCommand extends AdminCommand {
  private record Result(String name, long lastNumber) {}

  @Parameters(paramLabel = "NAME", description = "The name, as 'baton names list' shows it.")
  private String name;

  @Override
  int run(AdminClient client, MemberReport report) throws UnavailableException {
    if (!checkMajority(report, "nothing changed") || !checkDurableState(report)) {
      return EXIT_FAILED;
    }
    try {
      long lastNumber = client.retireName(report.member(), name);
      console.printResult(
          new Result(name, lastNumber), List.of(name + " is retired after number " + lastNumber));
      return ExitCode.OK;
    } catch (AdminClient.RefusedException e) {
      console.printError(report.member() + ": " + e.getMessage() + "; nothing changed");
      return EXIT_FAILED;
    } catch (IOException e) {
      console.printError("the retirement is not confirmed: " + e.getMessage());
      return EXIT_UNKNOWN;
    }
  }
}
