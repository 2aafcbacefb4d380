package org.baton.cli.operator;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.api.ArchiveStatus;
import org.baton.api.MemberStatus;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.member.diagnostics.Stall;
import org.baton.core.node.health.MemberHealth;
import org.baton.core.state.ArchiveHosts;
import org.baton.core.text.PlainText;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import org.baton.transport.TcpNetwork;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code baton status}. */
@Command(
    name = "status",
    description =
        "Show the view, the modules, each member's role and lag, suspicions and departures.",
    exitCodeList = {
      "0:The member has a majority, and the group accepts messages.",
      "1:The member has no majority, the group has accepted nothing for 5 s, or an archive does not sync.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP
    })
public final class StatusCommand extends AdminCommand {

  @Option(
      names = "--all",
      description =
          "List every row, not only the "
              + StatusTables.MAX_ROW_COUNT
              + " most important of each table.")
  private boolean showsAllRows;

  @Override
  int run(AdminClient client, MemberReport report) throws IOException {
    List<String> lines = new ArrayList<>(formatSummary(report));
    lines.addAll(ArchiveTable.formatTable(report.status()));
    lines.addAll(StatusTables.create(showsAllRows).formatTables(report));
    console.printReport(report, lines);
    Stream.concat(
            ArchiveHosts.findWarning(report.status().archive().members()).stream(),
            report.zones().warnings().stream())
        .forEach(warning -> console.printError("warning: " + warning));
    Optional.ofNullable(report.status().counters().get(TcpNetwork.CERTIFICATE_EXPIRY_GAUGE))
        .ifPresent(seconds -> CertificateExpiry.warnIfDue(console, Instant.ofEpochSecond(seconds)));
    if (!checkMajority(report, "its status may be out of date")) {
      return EXIT_FAILED;
    }
    Optional<String> failure = report.findFailure();
    failure.ifPresent(console::printError);
    return failure.isEmpty() ? ExitCode.OK : EXIT_FAILED;
  }

  private static List<String> formatSummary(MemberReport report) {
    MemberStatus status = report.status();
    Diagnostics diagnostics = report.diagnostics();
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("answered by", report.member() + " at " + report.member().address()));
    rows.add(List.of("version", report.version()));
    rows.add(List.of("view", status.view().id()));
    rows.add(List.of("members", status.view().members().size()));
    rows.add(List.of("majority", status.hasMajority() ? "yes" : "no"));
    rows.addAll(describeHealth(diagnostics));
    if (diagnostics.observer().isPresent()) {
      LatencyCommand.summarizeLatency(diagnostics.latency())
          .forEach(line -> rows.add(List.of("latency", line)));
    }
    rows.add(List.of("ordered index", status.orderedIndex()));
    rows.addAll(describeArchive(report));
    for (ModuleSpec module : status.modules()) {
      rows.add(List.of(Console.formatEnum(module.kind()), module));
    }
    diagnostics
        .swap()
        .ifPresent(swap -> rows.add(List.of("swap", describeSwap(swap, diagnostics.members()))));
    return Console.formatTable(rows);
  }

  private static List<List<?>> describeArchive(MemberReport report) {
    MemberStatus status = report.status();
    ArchiveStatus archive = status.archive();
    if (archive.pendingRestart().isPresent()) {
      return ForceRestartCommand.describePendingRestart(archive.pendingRestart().get());
    }
    boolean awaitsFirstView =
        status.view().id() == 0
            || report
                .diagnostics()
                .stall()
                .filter(it -> it.cause() == Stall.Cause.FIRST_VIEW)
                .isPresent();
    if (archive.generation() > 0 && awaitsFirstView) {
      String origin =
          archive.restart().map(ForceRestartCommand::describeRestart).orElse("founding");
      return List.of(
          List.of(
              "generation",
              "%d (the %s waits for its first view)".formatted(archive.generation(), origin)));
    }
    if (archive.members().isEmpty()) {
      return List.of(List.of("archive", archive.generation() == 0 ? "unknown" : "memory only"));
    }
    String origin =
        archive
            .restart()
            .map(restart -> " (" + ForceRestartCommand.describeRestart(restart) + ")")
            .orElse("");
    return List.of(
        List.of("durable index", archive.durableIndex()),
        List.of("archive members", Console.formatList(archive.members())),
        List.of("generation", archive.generation() + origin));
  }

  private static List<List<?>> describeHealth(Diagnostics diagnostics) {
    if (diagnostics.observer().isEmpty()) {
      return List.of(List.of("health", "unknown: no coordinator answered"));
    }
    Map<MemberHealth.State, Integer> countsByState = new EnumMap<>(MemberHealth.State.class);
    List<Peer> throttlingMembers = new ArrayList<>();
    for (Diagnostics.MemberSummary summary : diagnostics.members()) {
      summary.health().ifPresent(health -> countsByState.merge(health.state(), 1, Integer::sum));
      if (summary.health().flatMap(MemberHealth::throttleCause).isPresent()) {
        throttlingMembers.add(summary.member());
      }
    }
    List<String> counts = new ArrayList<>();
    countsByState.forEach((state, count) -> counts.add(count + " " + Console.formatEnum(state)));
    return List.of(
        List.of(
            "health",
            Console.formatList(counts)
                + (diagnostics.latency().causes().isEmpty() ? "" : ", but messages are delayed")
                + " (observed by "
                + diagnostics.observer().get()
                + ")"),
        List.of(
            "throttled",
            throttlingMembers.isEmpty()
                ? "no"
                : "by " + PlainText.abbreviateList(throttlingMembers)));
  }

  private static String describeSwap(
      Diagnostics.Swap swap, List<Diagnostics.MemberSummary> members) {
    List<Peer> awaited =
        members.stream()
            .filter(it -> !it.passedSwapPhase() && it.role() != Diagnostics.Role.LEARNER)
            .map(Diagnostics.MemberSummary::member)
            .toList();
    return Console.formatList(swap.modules())
        + ": "
        + Console.formatEnum(swap.phase())
        + (awaited.isEmpty() ? " is complete" : " waits for " + PlainText.abbreviateList(awaited));
  }
}
