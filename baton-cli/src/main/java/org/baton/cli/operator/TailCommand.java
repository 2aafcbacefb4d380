package org.baton.cli.operator;

import java.io.IOException;
import java.util.concurrent.CancellationException;
import org.baton.core.member.diagnostics.MessageTap;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code baton tail}. */
@Command(
    name = "tail",
    description = {
      "Print messages as they are ordered, one a line: index, sender, sequence number and payload.",
      "The member never waits for this command. It skips the messages that are not read in time,"
          + " and their indexes go to standard error. With --json, the payload is exact, in Base64."
    },
    exitCodeList = {
      "0:--count consecutive messages were printed.",
      "1:Messages were skipped, a write failed, or the member stopped or lost its majority.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP
    })
public final class TailCommand extends AdminCommand {
  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Stop after N messages. Default: no limit.")
  private long remainingCount = Long.MAX_VALUE;

  private boolean hasSkipped;

  @Override
  void prepareRequest() {
    if (remainingCount < 1) {
      throw new IllegalArgumentException("--count " + remainingCount + " is not positive");
    }
  }

  @Override
  int run(AdminClient client, MemberReport report) throws UnavailableException {
    try (AdminClient.MessageStream stream = client.openMessageStream(report.member())) {
      console.printProgress("following " + report.member());
      while (remainingCount > 0) {
        stream.receiveBatches().forEach(this::printBatch);
      }
    } catch (IOException | CancellationException e) {
      console.printError("the output stops here: " + e.getMessage());
      return EXIT_FAILED;
    }
    return hasSkipped ? EXIT_FAILED : ExitCode.OK;
  }

  private void printBatch(MessageTap.Batch batch) {
    if (batch.isSkipped() && remainingCount > 0) {
      hasSkipped = true;
      console.printError(
          "skipped the indexes "
              + (batch.previousIndex() + 1)
              + " to "
              + batch.lastIndex()
              + ", which were not read in time");
    }
    batch.replayTo(
        message -> {
          if (remainingCount > 0) {
            MessageLine.printMessage(message, console);
            remainingCount--;
          }
        });
  }
}
