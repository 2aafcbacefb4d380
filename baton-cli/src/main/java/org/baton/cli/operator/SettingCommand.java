package org.baton.cli.operator;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.baton.api.MemberStatus;
import org.baton.cli.config.Units.DurationConverter;
import org.baton.core.state.Setting;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** A command that changes one {@link Setting} of the running group. */
@Command(
    exitCodeList = {
      "0:The setting is durable, and has taken effect.",
      "1:The group refused it, or no member has a majority. Nothing changed.",
      AdminCommand.EXIT_BAD_INPUT_HELP,
      AdminCommand.EXIT_UNREACHABLE_HELP,
      "4:The timeout elapsed first. See 'baton status' and 'baton history'."
    })
abstract class SettingCommand extends AdminCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      defaultValue = "600s",
      description = "How long to wait for the effect. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  abstract Setting getSetting();

  /** Throws {@link IllegalArgumentException} for input that does not suit the group. */
  void checkRequest(MemberReport report) {}

  /** Describes what the group has yet to do for the setting. */
  Optional<String> findPendingWork(MemberStatus status) {
    return Optional.empty();
  }

  @Override
  final int run(AdminClient client, MemberReport report) throws InterruptedException {
    if (!checkMajority(report, "nothing changed")) {
      return EXIT_FAILED;
    }
    checkRequest(report);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      client.changeSetting(getSetting(), report.settings().revision(), timeout);
      while (true) {
        MemberReport latest = client.getStatus();
        Optional<String> pending =
            latest.status().hasMajority()
                ? findPendingWork(latest.status())
                : Optional.of("no member has a majority");
        if (pending.isEmpty()) {
          console.printResult(latest.settings(), List.of(getSetting().describe() + ": done"));
          return ExitCode.OK;
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
          console.printError("the setting is in force, but " + pending.get());
          return EXIT_UNKNOWN;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (AdminClient.RefusedException e) {
      console.printError(e.getMessage() + "; nothing changed");
      return EXIT_FAILED;
    } catch (AdminClient.UnavailableException e) {
      console.printError(
          "the change is not confirmed, and may still take effect: " + e.getMessage());
      return EXIT_UNKNOWN;
    }
  }
}
