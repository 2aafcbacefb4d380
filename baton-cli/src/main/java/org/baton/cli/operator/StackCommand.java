package org.baton.cli.operator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Peer;
import org.baton.core.stack.ModuleBindings;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code baton stack}. */
@Command(
    name = "stack",
    description =
        "Show one host's modules, and the services that each provides, intercepts and requires.",
    exitCodeList = {
      "0:Success.",
      "1:The member has no majority, so its modules may be out of date.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP
    })
public final class StackCommand extends AdminCommand {
  @Override
  int run(AdminClient client, MemberReport report) throws IOException {
    MemberReport delegateReport = findDelegateReport(client, report);
    List<ModuleBindings> modules = delegateReport.diagnostics().modules();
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
    if (!hasSwappableModules(delegateReport)) {
      console.printProgress("no member of this host that answers runs a swappable module");
    } else if (!delegateReport.member().equals(report.member())) {
      console.printProgress("these run on " + delegateReport.member() + ", the host's delegate");
    }
    return checkMajority(report, "its modules may be out of date") ? ExitCode.OK : EXIT_FAILED;
  }

  /**
   * Asks the members of the same host, oldest first. Returns {@code report} if none runs a node.
   */
  private MemberReport findDelegateReport(AdminClient client, MemberReport report) {
    if (hasSwappableModules(report)) {
      return report;
    }
    for (Peer member : report.status().view().members()) {
      if (member.host().equals(report.member().host()) && !member.equals(report.member())) {
        try {
          MemberReport other = client.getStatus(member);
          if (hasSwappableModules(other)) {
            return other;
          }
        } catch (IOException e) {
          console.printProgress(member + " does not answer: " + e.getMessage());
        }
      }
    }
    return report;
  }

  private static boolean hasSwappableModules(MemberReport report) {
    return report.diagnostics().modules().stream()
        .anyMatch(module -> module.state() != ModuleBindings.State.FIXED);
  }
}
