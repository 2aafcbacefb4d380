package org.baton.cli.operator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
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
    for (ModuleSpec module : client.getStatus().diagnostics().jarModules()) {
      if (hashes.addAll(module.listArtifactHashes())) {
        requests.add(SwapRequest.of(module).asDryRun());
      }
    }
    console.printProgress("jars to sign: " + hashes.size());
    return requests;
  }
}
