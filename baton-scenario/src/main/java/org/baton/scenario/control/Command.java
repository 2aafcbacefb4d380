package org.baton.scenario.control;

import java.util.List;
import java.util.OptionalInt;
import org.baton.api.Artifact;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;

/**
 * A line from the orchestrator to a member process. Times are {@link System#nanoTime} values, whose
 * origin HotSpot shares between the processes of a Linux machine.
 */
public sealed interface Command {
  /**
   * The first command. Paths are absolute.
   *
   * @param incarnation the number of earlier processes with this index
   * @param credentialsDirectory empty without TLS
   * @param payloadFile empty for generated payloads
   * @param archiveMembers 0 for a memory-only group, which ignores {@code dataDirectory}; empty for
   *     the default
   * @param clockOffsetNanos converts a local time to the clock of histories and payloads
   * @param sendIntervalNanos the minimum time between two wake-ups of a sender thread
   * @param httpBind empty unless the member serves the web page
   * @param httpTokenFile empty if the page needs no token
   */
  record Configure(
      int memberIndex,
      int incarnation,
      String group,
      String address,
      String credentialsDirectory,
      String runDirectory,
      long seed,
      double rateFactor,
      String payloadFile,
      OptionalInt archiveMembers,
      String dataDirectory,
      long retentionBytes,
      long clockOffsetNanos,
      long sendIntervalNanos,
      String httpBind,
      String httpTokenFile)
      implements Command {}

  /** Warms the process up if the load needs it. Answered by {@link Report.Prepared}. */
  record Prepare() implements Command {}

  /** Joins the group, or founds it if {@code seeds} is empty. Precedes all commands below. */
  record Join(List<String> seeds) implements Command {}

  /** Starts sending, once the member has joined. {@code startNanos} is the scenario's time 0. */
  record StartLoad(long startNanos) implements Command {}

  /** Sets the rate to {@code factor} times the scenario's. */
  record ScaleRate(double factor) implements Command {}

  /** Sends nothing that is scheduled after {@code endNanos}. */
  record StopLoad(long endNanos) implements Command {}

  /** Submits a {@link SwapRequest}. */
  record Swap(String id, List<ModuleSpec> modules, List<byte[]> jars, String authorization)
      implements Command {
    public static Swap fromRequest(SwapRequest request) {
      List<byte[]> jars = request.artifacts().stream().map(Artifact::copyBytes).toList();
      return new Swap(request.id(), request.modules(), jars, request.authorization());
    }

    public SwapRequest toRequest() {
      List<Artifact> artifacts = jars.stream().map(Artifact::new).toList();
      return new SwapRequest(id, SwapRequest.Mode.SWAP, modules, artifacts, authorization);
    }
  }

  /** Limits deliveries to a fraction of the offered rate. */
  record ThrottleDelivery(double rateFraction) implements Command {}

  record UnthrottleDelivery() implements Command {}

  record Leave() implements Command {}

  /** Requests the highest feature level of any member. Answered by {@link Report.Level}. */
  record RaiseLevel() implements Command {}

  /** Answered by {@link Report.Progress}. */
  record GetProgress() implements Command {}

  /** Answered by {@link Report.Stages}. */
  record GetStages() implements Command {}

  /** Answered by {@link Report.Resources}. */
  record SampleResources(int swapCount) implements Command {}

  /** Completes the history. Answered by {@link Report.Finished}. */
  record Finish() implements Command {}
}
