package org.baton.cli.operator;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.api.SubscriberConfig;
import org.baton.api.SwapRequest;
import org.baton.core.text.PlainText;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.admin.MemberReport;
import org.baton.transport.security.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that connects to a running group as an operator. */
@Command(exitCodeListHeading = "%nExit codes:%n", sortOptions = false, abbreviateSynopsis = true)
public abstract class AdminCommand implements Callable<Integer> {
  static final int EXIT_FAILED = 1;
  static final int EXIT_UNREACHABLE = 3;
  static final int EXIT_UNKNOWN = 4;
  static final String EXIT_BAD_INPUT_HELP = "2:Bad input.";
  static final String EXIT_UNREACHABLE_HELP = "3:No member accepted the connection.";

  @Mixin Console console;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      defaultValue = "${env:BATON_ADDRESS}",
      description = "Members to contact, in order. Default: $BATON_ADDRESS, or the local cluster.")
  private @Nullable List<String> addresses;

  @Mixin private SecurityOptions security;
  @Mixin private ClusterDirectory localCluster;

  /** Validates and reads the input, before any connection is made. */
  void prepareRequest() throws IOException {}

  /** {@code report} is from a member with a majority, if one answered. */
  abstract int run(AdminClient client, MemberReport report)
      throws IOException, InterruptedException, UnavailableException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try {
      prepareRequest();
      return connectAndRun();
    } catch (UnavailableException e) {
      console.printError("no member accepted the connection: " + e.getMessage());
      return EXIT_UNREACHABLE;
    } catch (IllegalArgumentException e) {
      console.printError(String.valueOf(e.getMessage()));
      return ExitCode.USAGE;
    }
  }

  int connectAndRun() throws IOException, InterruptedException, UnavailableException {
    AdminClient client =
        new AdminClient(
            resolveAddresses(), security.getGroup(), security.getCredentials(Role.OPERATOR));
    return run(client, client.getStatus());
  }

  final SubscriberConfig createSubscriberConfig(String name) throws IOException {
    List<String> seeds = resolveAddresses();
    return new SubscriberConfig(
        security.getGroup(), name, seeds, security.getSubscriberCredentials());
  }

  final SwapRequest signRequest(SwapRequest request) {
    return security
        .getCredentials(Role.OPERATOR)
        .map(operator -> operator.sign(security.getGroup(), request))
        .orElse(request);
  }

  /** Returns whether the member has a majority, and prints an error if not. */
  final boolean checkMajority(MemberReport report, String consequence) {
    if (report.status().hasMajority()) {
      return true;
    }
    PendingRestart pending = report.status().archive().pendingRestart().orElse(null);
    if (pending != null) {
      console.printError(
          "%s is waiting to restart the group from disk; %s. %s"
              .formatted(report.member(), consequence, describeRestartSteps(pending)));
    } else if (report.status().archive().generation() == 0) {
      String state =
          report.status().archive().restart().isEmpty()
              ? "has not joined a group"
              : "is replaying the archive to restart the group";
      console.printError(report.member() + " " + state + "; " + consequence);
    } else {
      console.printError(report.member() + " cannot reach a majority; " + consequence);
    }
    return false;
  }

  /** Returns false, and prints an error, if a member with a majority knows no durable state. */
  final boolean checkDurableState(MemberReport report) {
    if (report.status().hasMajority() && report.status().modules().isEmpty()) {
      console.printError(
          report.member() + " does not know the durable history yet; retry, or ask another member");
      return false;
    }
    return true;
  }

  private static String describeRestartSteps(PendingRestart pending) {
    List<Peer> missing =
        Stream.concat(pending.missingArchives().stream(), pending.missingVoters().stream())
            .distinct()
            .toList();
    if (missing.isEmpty()) {
      return "Cause: " + pending.unmetRequirement();
    }
    return "Cause: "
        + pending.unmetRequirement()
        + ". Start the missing members with intact data directories: "
        + PlainText.abbreviateList(missing)
        + (pending.longestArchive().isPresent()
            ? ". If those are permanently lost, run 'baton archive force-restart'"
            : ". No archive has answered, and 'baton archive force-restart' needs one");
  }

  private List<String> resolveAddresses() throws IOException {
    if (addresses != null) {
      return addresses;
    }
    List<String> clusterAddresses = localCluster.readAddresses();
    if (clusterAddresses.isEmpty()) {
      throw new IllegalArgumentException(
          "no local cluster is running in %s; use --address, or start one with 'baton cluster up'"
              .formatted(localCluster));
    }
    security.applyDefaults(ClusterDirectory.GROUP, localCluster.getCredentialsDirectory());
    return clusterAddresses;
  }
}
