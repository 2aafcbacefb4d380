package org.baton.cli.operator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.member.diagnostics.Diagnostics.MemberSummary;
import org.baton.core.node.health.MemberHealth;
import org.baton.core.node.health.Suspicion;
import org.baton.core.state.Generation;
import org.baton.core.text.PlainText;
import org.baton.runtime.admin.MemberReport;

/** The tables of {@code baton status}. Each has the most important rows first, up to a limit. */
record StatusTables(int maxRowCount) {
  static final int MAX_ROW_COUNT = 12;

  private static final Comparator<MemberSummary> MOST_IMPORTANT_FIRST =
      Comparator.comparing((MemberSummary it) -> it.role() == Diagnostics.Role.LEADER)
          .thenComparing(it -> it.role() == Diagnostics.Role.STANDBY)
          .thenComparing(it -> it.health().flatMap(MemberHealth::throttleCause).isPresent())
          .thenComparing(
              it -> it.health().map(MemberHealth::state).orElse(MemberHealth.State.HEALTHY))
          .thenComparing(MemberSummary::role)
          .thenComparing(it -> it.health().map(MemberHealth::lagMillis).orElse(0L))
          .reversed()
          .thenComparing(it -> it.member().name());

  static StatusTables create(boolean showsAllRows) {
    return new StatusTables(showsAllRows ? Integer.MAX_VALUE : MAX_ROW_COUNT);
  }

  List<String> formatTables(MemberReport report) {
    Diagnostics diagnostics = report.diagnostics();
    return Stream.of(
            formatTable(
                List.of("ZONE", "MEMBERS", "ARCHIVES", "COORDINATORS"),
                report.zones().zones(),
                it ->
                    List.of(
                        it.name().isEmpty() ? "(none)" : it.name(),
                        it.members().size(),
                        it.archiveMembers().size(),
                        it.coordinators().size())),
            formatMembers(diagnostics.members(), report.settings().drainedHosts()),
            formatTable(
                List.of("SUSPECT", "LAST REPORT", "SUSPECTED BY"),
                diagnostics.suspicions().reversed(),
                StatusTables::describeSuspicion),
            formatTable(
                List.of("DEPARTED", "TYPE", "REASON"),
                report.status().departures().reversed(),
                StatusTables::describeDeparture))
        .flatMap(List::stream)
        .toList();
  }

  List<String> formatMembers(List<MemberSummary> members, List<String> drainedHosts) {
    return formatTable(
        List.of("MEMBER", "ADDRESS", "HOST", "ROLE", "LAG", "RETAINED", "STATE"),
        members.stream().sorted(MOST_IMPORTANT_FIRST).toList(),
        it -> describeMember(it, drainedHosts));
  }

  <T> List<String> formatTable(
      List<String> header, List<T> items, Function<T, List<?>> describeItem) {
    if (items.isEmpty()) {
      return List.of();
    }
    List<List<?>> rows = new ArrayList<>();
    rows.add(header);
    items.stream().limit(maxRowCount).map(describeItem).forEach(rows::add);
    List<String> lines = new ArrayList<>(Console.formatTable(rows));
    lines.addFirst("");
    if (items.size() > maxRowCount) {
      lines.add("and " + (items.size() - maxRowCount) + " more; --all lists them");
    }
    return lines;
  }

  private static List<?> describeMember(MemberSummary summary, List<String> drainedHosts) {
    Peer member = summary.member();
    Optional<MemberHealth> health = summary.health();
    return List.of(
        member,
        member.address(),
        member.host(),
        summary.role() == Diagnostics.Role.DEMOTED && drainedHosts.contains(member.host())
            ? "drained"
            : Console.formatEnum(summary.role()),
        health.map(it -> it.lagMillis() + " ms").orElse("-"),
        health.map(it -> (it.retainedBytes() >> 10) + " KiB").orElse("-"),
        health.map(StatusTables::describeHealth).orElse("unknown"));
  }

  private static String describeHealth(MemberHealth health) {
    boolean isSilent = health.state() == MemberHealth.State.UNRESPONSIVE;
    return Console.formatEnum(health.state())
        + (isSilent ? ", silent for " + health.silenceMillis() + " ms" : "")
        + health
            .throttleCause()
            .map(cause -> ", throttles senders (" + Console.formatEnum(cause) + ")")
            .orElse("");
  }

  static List<?> describeDeparture(Departure departure) {
    String involuntaryType =
        departure.reason().startsWith(Generation.DEPARTURE_REASON_PREFIX) ? "stopped" : "evicted";
    return List.of(
        departure.member(), departure.voluntary() ? "left" : involuntaryType, departure.reason());
  }

  private static List<?> describeSuspicion(Suspicion suspicion) {
    return List.of(
        suspicion.suspect(),
        suspicion.ageMillis() / 1000 + " s ago",
        PlainText.abbreviateList(suspicion.firstAccusers(), suspicion.accuserCount()));
  }
}
