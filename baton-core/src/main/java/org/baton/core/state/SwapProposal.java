package org.baton.core.state;

import java.util.List;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;

/**
 * A {@link SwapRequest} as it is ordered: without its jars, which travel by hash.
 *
 * @param initiatorId the member that has the jars first
 * @param expiryMillis the expiry in {@code authorization}, or {@link #UNSIGNED}
 */
public record SwapProposal(
    String id,
    SwapRequest.Mode mode,
    List<ModuleSpec> modules,
    String authorization,
    String requester,
    long initiatorId,
    long expiryMillis) {
  public static final long UNSIGNED = 0;

  /** Tells whether this is the request with these values. A rollback names no modules. */
  public boolean matchesRequest(SwapRequest.Mode otherMode, List<ModuleSpec> otherModules) {
    return mode == otherMode && (mode == SwapRequest.Mode.ROLLBACK || modules.equals(otherModules));
  }

  public SwapRecord createRejection(long index, String reason) {
    return new SwapRecord(id, requester, modules, SwapRecord.State.REJECTED, index, reason);
  }

  public SwapRecord rejectReusedId(long index) {
    return createRejection(index, "the id " + id + " belongs to another request");
  }

  List<String> listJarHashes() {
    return List.copyOf(Deployment.collectJarHashes(modules));
  }

  public SwapRequest toRequest() {
    return new SwapRequest(id, mode, modules, List.of(), authorization);
  }
}
