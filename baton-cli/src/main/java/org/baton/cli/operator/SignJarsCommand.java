package org.baton.cli.operator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    Map<String, SwapRequest> requestsByHash = new LinkedHashMap<>();
    for (ModuleSpec module : client.getStatus().diagnostics().jarModules()) {
      requestsByHash.putIfAbsent(module.artifactHash(), SwapRequest.of(module).asDryRun());
    }
    console.printProgress("jars to sign: " + requestsByHash.size());
    return List.copyOf(requestsByHash.values());
  }
}
