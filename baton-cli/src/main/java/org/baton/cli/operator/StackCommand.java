package org.baton.cli.operator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.stack.ModuleBindings;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code baton stack}. */
@Command(
    name = "stack",
    description =
        "Show one member's modules, and the services that each provides, intercepts and requires.",
    exitCodeList = {
      "0:Success.",
      "1:The member has no majority, so its modules may be out of date.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP
    })
public final class StackCommand extends AdminCommand {
  @Override
  int run(AdminClient client, MemberReport report) throws IOException {
    List<ModuleBindings> modules = report.diagnostics().modules();
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("ID", "MODULE", "STATE", "PROVIDES", "INTERCEPTS", "REQUIRES"));
    for (ModuleBindings module : modules) {
      rows.add(
          List.of(
              module.id(),
              module.name(),
              Console.formatEnum(module.state()),
              Console.formatList(module.providedServices()),
              Console.formatList(module.interceptedServices()),
              Console.formatList(module.requiredServices())));
    }
    console.printReport(modules, Console.formatTable(rows));
    if (modules.stream().allMatch(module -> module.state() == ModuleBindings.State.FIXED)) {
      console.printProgress(
          "no swappable module runs here; a host runs them on one member, so ask its others");
    }
    return checkMajority(report, "its modules may be out of date") ? ExitCode.OK : EXIT_FAILED;
  }
}
