package org.baton.cli.operator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.SwapRecord;
import org.baton.core.state.Features;
import org.baton.core.state.GroupSettings;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** {@code baton history}. */
@Command(
    name = "history",
    description = "List the group's recent swaps, settings and feature levels, oldest first.",
    exitCodeList = {
      "0:Success.",
      "1:The member has no majority or is still joining, so its history may be out of date.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP
    })
public final class HistoryCommand extends AdminCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "REQUEST",
      description = "Show only this request, with all figures of its comparison.")
  private @Nullable String requestId;

  @Override
  int run(AdminClient client, MemberReport report) throws IOException {
    if (!checkDurableState(report)) {
      return EXIT_FAILED;
    }
    List<SwapRecord> swaps = new ArrayList<>(report.status().swaps());
    for (Features.LevelChange change : report.upgrade().changes()) {
      insertChange(
          swaps,
          "level-" + change.level(),
          change.requester(),
          change.index(),
          "finalized feature level " + change.level());
    }
    for (GroupSettings.Change change : report.settings().changes()) {
      insertChange(
          swaps,
          "setting-" + change.revision(),
          change.requester(),
          change.index(),
          change.command());
    }
    if (requestId != null) {
      swaps.removeIf(swap -> !swap.id().equals(requestId));
      if (swaps.isEmpty()) {
        throw new IllegalArgumentException("the history has no request with the id " + requestId);
      }
    }
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("REQUEST", "INDEX", "OUTCOME", "REQUESTER", "MODULES", "FIGURES", "REASON"));
    for (SwapRecord swap : swaps) {
      rows.add(
          List.of(
              swap.id(),
              swap.index(),
              Console.formatEnum(swap.state()),
              swap.requester(),
              Console.formatList(swap.modules()),
              ComparisonTable.formatSummary(swap),
              swap.reason()));
    }
    List<String> lines =
        new ArrayList<>(swaps.isEmpty() ? List.of("no swaps") : Console.formatTable(rows));
    if (requestId != null) {
      lines.addAll(ComparisonTable.formatTables(swaps.getFirst()));
    }
    console.printReport(swaps, lines);
    return checkMajority(report, "its history may be out of date") ? ExitCode.OK : EXIT_FAILED;
  }

  private static void insertChange(
      List<SwapRecord> swaps, String id, String requester, long index, String description) {
    swaps.add(
        (int) swaps.stream().takeWhile(it -> it.index() <= index).count(),
        new SwapRecord(id, requester, List.of(), SwapRecord.State.COMPLETED, index, description));
  }
}
