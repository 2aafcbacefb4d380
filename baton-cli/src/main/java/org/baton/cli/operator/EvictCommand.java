package org.baton.cli.operator;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.text.PlainText;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton evict}. */
@Command(
    name = "evict",
    description = {
      "Remove a member from the group. This command connects to the leader.",
      "A process that still runs can rejoin as a new member, and 'baton member' does so at once."
    },
    exitCodeList = {
      "0:The member is no longer in the group.",
      "1:The request was refused, and nothing changed.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP,
      "4:The eviction was not confirmed within 30 s. See 'baton status'."
    })
public final class EvictCommand extends AdminCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Parameters(
      paramLabel = "MEMBER",
      description = "Its name, NAME#ID as 'status' prints it, or its address.")
  private String memberName;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "Recorded with the operator's name, and told to the member.")
  private String reason = "";

  @Override
  int run(AdminClient client, MemberReport report) throws InterruptedException {

    if (!checkMajority(report, "nothing changed")) {
      return EXIT_FAILED;
    }
    Peer member = findMember(report);
    try {
      Departure departure = client.evictMember(member, reason, TIMEOUT);
      console.printResult(departure, List.of("removed " + member + ": " + departure.reason()));
      return ExitCode.OK;
    } catch (AdminClient.RefusedException e) {
      console.printError("the leader refuses to evict " + member + ": " + e.getMessage());
      return EXIT_FAILED;
    } catch (TimeoutException e) {
      console.printError("the eviction of " + member + " is not confirmed: " + e.getMessage());
      return EXIT_UNKNOWN;
    }
  }

  private Peer findMember(MemberReport report) {
    List<Peer> matches =
        report.diagnostics().members().stream()
            .map(Diagnostics.MemberSummary::member)
            .filter(
                peer -> List.of(peer.name(), peer.toString(), peer.address()).contains(memberName))
            .toList();
    if (matches.size() != 1) {
      String candidates = matches.isEmpty() ? "no member" : PlainText.abbreviateList(matches);
      throw new IllegalArgumentException(
          "MEMBER '"
              + memberName
              + "' matches "
              + candidates
              + "; use a NAME#ID from 'baton status --all'");
    }
    return matches.getFirst();
  }
}
