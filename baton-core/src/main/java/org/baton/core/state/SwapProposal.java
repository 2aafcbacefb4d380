package org.baton.core.state;

import java.util.List;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;

/**
 * A {@link SwapRequest} as it is ordered: without its jars, which travel by hash.
 *
 * @param initiatorId the member that has the jars first
 */
public record SwapProposal(
    String id,
    SwapRequest.Mode mode,
    List<ModuleSpec> modules,
    String authorization,
    String requester,
    long initiatorId) {

  List<String> listJarHashes() {
    return modules.stream().filter(ModuleSpec::hasArtifact).map(ModuleSpec::artifactHash).toList();
  }

  public SwapRequest toRequest() {
    return new SwapRequest(id, mode, modules, List.of(), authorization);
  }
}
