package org.baton.cli.operator;

import java.io.IOException;
import java.util.concurrent.CancellationException;
import org.baton.api.SubscriptionStart;
import org.baton.core.member.diagnostics.MessageTap;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.admin.MemberReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code baton tail}. */
@Command(
    name = "tail",
    description = {
      "Print messages, one a line: index, sender, sequence number and payload. With --json, the"
          + " payload is exact, in Base64.",
      "With --from, this command is a subscriber. It prints every durable message once, and"
          + " continues through failures and restarts of the group.",
      "Without it, one member sends an operator what is read in time. The indexes of the other"
          + " messages go to standard error."
    },
    exitCodeList = {
      "0:--count consecutive messages were printed.",
      "1:A write failed. With --from: the history was trimmed or abandoned meanwhile. Without:"
          + " messages were skipped, or the member stopped or lost its majority.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP
    })
public final class TailCommand extends AdminCommand {
  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Stop after N messages. Default: no limit.")
  private long remainingCount = Long.MAX_VALUE;

  @Option(
      names = "--from",
      paramLabel = "START",
      description =
          "An index, 'oldest', 'live', or the position that --json printed for the last message"
              + " that you have.")
  private @Nullable String start;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The subscriber's label in the metrics. Default: ${DEFAULT-VALUE}.")
  private String name = "tail";

  private boolean hasSkipped;

  @Override
  void prepareRequest() {
    if (remainingCount < 1) {
      throw new IllegalArgumentException("--count " + remainingCount + " is not positive");
    }
  }

  @Override
  int connectAndRun() throws IOException, InterruptedException, UnavailableException {
    if (start == null) {
      return super.connectAndRun();
    }
    SubscriptionStart parsed = SubscriptionStart.parse(start);
    return new SubscriptionOutput(console, remainingCount)
        .printMessages(createSubscriberConfig(name), parsed);
  }

  @Override
  int run(AdminClient client, MemberReport report) throws UnavailableException {
    var printer = new MessagePrinter(console);
    try (AdminClient.MessageStream stream = client.openMessageStream(report.member())) {
      console.printProgress("following " + report.member());
      while (remainingCount > 0) {
        stream.receiveBatches().forEach(batch -> printBatch(batch, printer));
      }
    } catch (IOException | CancellationException e) {
      console.printError("the output stops here: " + e.getMessage());
      return EXIT_FAILED;
    }
    return hasSkipped ? EXIT_FAILED : ExitCode.OK;
  }

  private void printBatch(MessageTap.Batch batch, MessagePrinter printer) {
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
            printer.printMessage(message, /* unconfirmed= */ false);
            remainingCount--;
          }
        });
    printer.flush();
  }
}
