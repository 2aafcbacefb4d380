package org.baton.cli.operator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.state.PendingSwap;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;

/** {@code baton sign-jars}. */
@Command(
    name = "sign-jars",
    description = "Sign the jars that the group retains again, with one dry run of each.")
public final class SignJarsCommand extends ReplacementCommand {
  @Override
  List<SwapRequest> createRequests(AdminClient client) throws UnavailableException {
    Set<String> hashes = new HashSet<>();
    List<SwapRequest> requests = new ArrayList<>();
    MemberReport report = client.getStatus();
    Duration declaredLatency =
        report.upgrade().level() < PendingSwap.COMPARISON_LEVEL
            ? Duration.ZERO
            : SwapRequest.MAX_DECLARED_LATENCY;
    for (ModuleSpec module : report.diagnostics().jarModules()) {
      if (hashes.addAll(module.listArtifactHashes())) {
        // A fallback may be much slower than the active module.
        requests.add(SwapRequest.of(module).asDryRun().withDeclaredLatency(declaredLatency));
      }
    }
    console.printProgress("jars to sign: " + hashes.size());
    return requests;
  }
}
