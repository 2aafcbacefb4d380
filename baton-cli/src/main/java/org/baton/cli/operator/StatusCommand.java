package org.baton.cli.operator;

import java.util.ArrayList;
import java.util.List;
import org.baton.api.ArchiveStatus;
import org.baton.api.Departure;
import org.baton.api.MemberStatus;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.api.SwapRecord;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code baton status}. */
@Command(
    name = "status",
    description = "Show the group's view, roles, modules and departures, as one member knows them.",
    exitCodeList = {
      "0:The member has a majority.",
      "1:The member has no majority.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP
    })
public final class StatusCommand extends AdminCommand {
  @Override
  int run(AdminClient client, MemberReport report) {
    MemberStatus status = report.status();
    List<String> lines = new ArrayList<>(formatSummary(report));
    lines.add("");
    lines.addAll(formatMembers(status));
    if (!status.departures().isEmpty()) {
      lines.add("");
      lines.addAll(formatDepartures(status.departures()));
    }
    console.printResult(report, lines);
    return checkMajority(report, "its status may be out of date") ? ExitCode.OK : EXIT_FAILED;
  }

  private static List<String> formatSummary(MemberReport report) {
    MemberStatus status = report.status();
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("answered by", report.member() + " at " + report.member().address()));
    rows.add(List.of("view", status.view().id()));
    rows.add(List.of("members", status.view().members().size()));
    rows.add(List.of("majority", status.hasMajority() ? "yes" : "no"));
    rows.add(List.of("ordered index", status.orderedIndex()));
    rows.addAll(describeArchive(status.archive()));
    for (ModuleSpec module : status.modules()) {
      rows.add(List.of(Console.formatEnum(module.kind()), module));
    }
    for (SwapRecord swap : status.swaps()) {
      if (swap.state() == SwapRecord.State.PREPARING) {
        rows.add(List.of("swap in progress", Console.formatList(swap.modules())));
      }
    }
    return Console.formatTable(rows);
  }

  private static List<List<?>> describeArchive(ArchiveStatus archive) {
    if (archive.pendingRestart().isPresent()) {
      return ForceRestartCommand.describePendingRestart(archive.pendingRestart().get());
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

  private static List<String> formatMembers(MemberStatus status) {
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("MEMBER", "ADDRESS", "HOST", "ROLE"));
    for (Peer peer : status.view().members()) {
      rows.add(List.of(peer, peer.address(), peer.host(), describeRole(peer, status.roles())));
    }
    return Console.formatTable(rows);
  }

  private static String describeRole(Peer peer, Roles roles) {
    if (roles.coordinators().contains(peer)) {
      return peer.equals(roles.leader()) ? "leader" : "standby";
    }
    return roles.demoted().contains(peer) ? "demoted" : "";
  }

  private static List<String> formatDepartures(List<Departure> departures) {
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("DEPARTED", "TYPE", "REASON"));
    for (Departure departure : departures) {
      rows.add(
          List.of(
              departure.member(), departure.voluntary() ? "left" : "evicted", departure.reason()));
    }
    return Console.formatTable(rows);
  }
}
