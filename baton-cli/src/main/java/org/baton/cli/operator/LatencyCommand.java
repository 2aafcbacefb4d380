package org.baton.cli.operator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.baton.core.latency.Stage;
import org.baton.core.member.diagnostics.Stall;
import org.baton.core.node.health.GroupLatency;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code baton latency}. */
@Command(
    name = "latency",
    description = "Show where the time of a message goes, and which hosts delay it.",
    exitCodeList = {
      "0:Success, whether or not something delays messages.",
      "1:The member has no majority, no coordinator answered, or the group is stalled.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP
    })
public final class LatencyCommand extends AdminCommand {
  @Option(
      names = "--all",
      description = "List every host, not only the " + StatusTables.MAX_ROW_COUNT + " slowest.")
  private boolean showsAllRows;

  @Override
  int run(AdminClient client, MemberReport report) throws IOException {
    if (!checkMajority(report, "it cannot measure the group's latency")) {
      return EXIT_FAILED;
    }
    if (report.diagnostics().observer().isEmpty()) {
      console.printError("no coordinator answered " + report.member() + "; retry");
      return EXIT_FAILED;
    }
    GroupLatency latency = report.diagnostics().latency();
    console.printReport(latency, formatLatency(latency, StatusTables.create(showsAllRows)));
    report.diagnostics().stall().map(Stall::formatDescription).ifPresent(console::printError);
    return report.diagnostics().stall().isEmpty() ? ExitCode.OK : EXIT_FAILED;
  }

  /** Returns one line for each cause of a delay, or one line without a cause. */
  static List<String> summarizeLatency(GroupLatency latency) {
    if (!latency.causes().isEmpty()) {
      return latency.causes().stream().map(GroupLatency.Cause::description).toList();
    }
    return List.of(
        latency.stages().stream()
            .filter(it -> it.stage() == Stage.TOTAL)
            .map(it -> formatMillis(it.medianMillis()) + " ms; no disk, module or host stands out")
            .findAny()
            .orElse("no message in the last few seconds"));
  }

  static List<String> formatLatency(GroupLatency latency, StatusTables tables) {
    List<String> lines = new ArrayList<>(summarizeLatency(latency));
    lines.addAll(
        tables.formatTable(
            List.of("STAGE", "MEDIAN HOST (ms)", "WORST HOST (ms)", ""),
            latency.stages(),
            it ->
                List.of(
                    Console.formatEnum(it.stage()),
                    formatMillis(it.medianMillis()),
                    formatMillis(it.worstMillis()),
                    it.worstHost())));

    List<Stage> stages = latency.stages().stream().map(GroupLatency.StageLatency::stage).toList();
    List<String> header = new ArrayList<>(List.of("HOST", "ROUND TRIP", "RESPONSE"));
    stages.forEach(stage -> header.add(stage.name().replace('_', ' ')));
    lines.addAll(tables.formatTable(header, latency.hosts(), it -> describeHost(it, stages)));
    return lines;
  }

  private static List<?> describeHost(GroupLatency.HostLatency host, List<Stage> stages) {
    List<String> cells = new ArrayList<>(List.of(host.host()));
    Stream.of(host.roundTripMillis(), host.responseMillis())
        .forEach(millis -> cells.add(formatMillis(millis == 0 ? null : millis)));
    stages.forEach(stage -> cells.add(formatMillis(host.stageMillis().get(stage))));
    return cells;
  }

  private static String formatMillis(@Nullable Double millis) {
    return millis == null ? "-" : String.format(Locale.ROOT, "%.2f", millis);
  }
}
