package org.baton.cli.operator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.api.Restart;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code baton archive force-restart}. */
@Command(
    name = "force-restart",
    description = {
      "Restart a group from its remaining archives, when required directories are gone for good.",
      "Without --accept-loss-after, it only reports what would be lost."
    },
    exitCodeList = {
      "0:The group has restarted, or the report was printed.",
      "1:No restart is possible, or it was not confirmed. See 'baton status'.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP
    })
final class ForceRestartCommand extends AdminCommand {
  @Option(
      names = "--accept-loss-after",
      paramLabel = "INDEX",
      description = "Restart, provided that the longest archive still ends at the reported INDEX.")
  private @Nullable Long confirmedIndex;

  @Override
  int run(AdminClient client, MemberReport report) throws IOException {
    if (report.status().hasMajority()) {
      return reportFailure("the group is running: " + report.member() + " has a majority");
    }
    PendingRestart pending = report.status().archive().pendingRestart().orElse(null);
    if (pending == null) {
      return reportFailure(
          report.member()
              + " is not waiting for a restart; restart each surviving member with its data"
              + " directory first");
    }
    if (pending.longestArchive().isEmpty()) {
      return reportFailure(
          "no answering member has an archive; start one of " + pending.missingArchives());
    }
    if (confirmedIndex == null) {
      printReport(pending);
      return ExitCode.OK;
    }
    try {
      Restart restart =
          client.forceRestart(pending.longestArchive().get().address(), confirmedIndex);
      console.printResult(
          restart,
          List.of(
              "generation " + restart.generation() + ": " + describeRestart(restart),
              describeLoss(restart.recoveredIndex(), restart.missingArchives())));
      return ExitCode.OK;
    } catch (IOException e) {
      return reportFailure(pending.longestArchive().get() + ": " + e.getMessage());
    }
  }

  private void printReport(PendingRestart pending) throws IOException {
    List<String> lines = new ArrayList<>(Console.formatTable(describePendingRestart(pending)));
    lines.add("");
    lines.add(describeLoss(pending.longestIndex(), pending.missingArchives()));
    lines.add("The missing members must be gone for good, or the group can split in two.");
    lines.add("Nothing has changed. To restart, add --accept-loss-after " + pending.longestIndex());
    console.printReport(pending, lines);
  }

  static List<List<?>> describePendingRestart(PendingRestart pending) {
    return List.of(
        List.of("waiting to restart", "after generation " + pending.generation()),
        List.of("cause", pending.unmetRequirement()),
        List.of("last members", Console.formatList(pending.voters())),
        List.of("missing members", Console.formatList(pending.missingVoters())),
        List.of("missing archives", Console.formatList(pending.missingArchives())),
        List.of(
            "longest archive",
            pending
                .longestArchive()
                .map(member -> member + ", up to index " + pending.longestIndex())
                .orElse("none")));
  }

  static String describeRestart(Restart restart) {
    return (restart.forced() ? "forced restart" : "restart")
        + " after index "
        + restart.recoveredIndex();
  }

  private static String describeLoss(long recoveredIndex, List<Peer> missingArchives) {
    return "Any message after index %d is lost, even if it was accepted. Missing archives: %s"
        .formatted(recoveredIndex, missingArchives);
  }

  private int reportFailure(String message) {
    console.printError(message);
    return EXIT_FAILED;
  }
}
