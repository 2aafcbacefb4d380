package org.baton.cli.operator;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.admin.MemberReport;
import org.baton.runtime.admin.SwapProgress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** A command that signs a swap request, shows its progress and reports its outcome. */
@Command(
    exitCodeList = {
      "0:The modules are active, or passed the dry run.",
      "1:The group refused the request, or has no majority. The modules are unchanged.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP,
      "4:The outcome is unknown. See 'baton history'."
    })
abstract class ReplacementCommand extends AdminCommand {

  /** Below the validity of a signed request, so that a resubmission is not refused as expired. */
  private static final int MAX_TIMEOUT_SECONDS = 600;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "120",
      description =
          "How long to wait for the outcome, beyond any shadow. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  private @Nullable SwapProgress lastProgress;

  /** Returns the requests, which run in order unless an outcome is unknown. */
  abstract List<SwapRequest> createRequests(AdminClient client)
      throws IOException, UnavailableException;

  @Override
  final int run(AdminClient client, MemberReport report)
      throws IOException, InterruptedException, UnavailableException {
    if (timeoutSeconds < 1 || timeoutSeconds > MAX_TIMEOUT_SECONDS) {
      throw new IllegalArgumentException(
          "--timeout " + timeoutSeconds + " is outside the range 1 to " + MAX_TIMEOUT_SECONDS);
    }
    if (!checkMajority(report, "nothing was submitted")) {
      return EXIT_FAILED;
    }
    int exitCode = ExitCode.OK;
    for (SwapRequest request : createRequests(client)) {
      exitCode = Math.max(exitCode, submitRequest(client, report, signRequest(request)));
      if (exitCode == EXIT_UNKNOWN) {
        break;
      }
    }
    return exitCode;
  }

  private int submitRequest(AdminClient client, MemberReport report, SwapRequest request)
      throws IOException, InterruptedException {
    console.printProgress("submitting request " + request.id() + " to " + report.member());
    SwapRecord outcome;
    try {
      outcome =
          client.swap(
              request,
              Duration.ofSeconds(timeoutSeconds).plus(request.shadow()),
              this::showProgress);
    } catch (UnavailableException e) {
      console.printError(
          "the outcome of request %s is unknown after %d s; see 'baton history' (%s)"
              .formatted(request.id(), timeoutSeconds, e.getMessage()));
      return EXIT_UNKNOWN;
    }
    List<String> lines = new ArrayList<>(List.of(describeOutcome(outcome)));
    lines.addAll(ComparisonTable.formatTables(outcome));
    console.printResult(outcome, lines);
    return switch (outcome.state()) {
      case COMPLETED, VALIDATED -> ExitCode.OK;
      case PREPARING, ABORTED, REJECTED, ROLLED_BACK -> EXIT_FAILED;
    };
  }

  private void showProgress(SwapProgress progress) {
    if (progress.phase() != SwapProgress.Phase.SUBMITTED && !progress.equals(lastProgress)) {
      lastProgress = progress;
      console.printProgress(
          "%s: %d of %d members have passed"
              .formatted(
                  Console.formatEnum(progress.phase()),
                  progress.approvalCount(),
                  progress.memberCount()));
    }
  }

  private static String describeOutcome(SwapRecord swap) {
    String modules = Console.formatList(swap.modules());
    return switch (swap.state()) {
      case COMPLETED -> "completed: " + modules + " active after index " + swap.index();
      case VALIDATED -> "validated: " + modules + " passed on every member; nothing changed";
      case PREPARING, ABORTED, REJECTED, ROLLED_BACK ->
          Console.formatEnum(swap.state()) + ": " + swap.reason();
    };
  }
}
