package org.baton.core.state;

import java.time.Duration;
import java.util.List;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.spi.codec.Since;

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
    long expiryMillis,
    @Since(2) long shadowNanos,
    @Since(2) long declaredLatencyNanos) {
  public static final long UNSIGNED = 0;

  public SwapProposal {
    // A decoded proposal must be a valid request too.
    shadowNanos = Math.clamp(shadowNanos, 0, SwapRequest.MAX_SHADOW.toNanos());
    declaredLatencyNanos =
        Math.clamp(declaredLatencyNanos, 0, SwapRequest.MAX_DECLARED_LATENCY.toNanos());
  }

  public SwapProposal(
      String id,
      SwapRequest.Mode mode,
      List<ModuleSpec> modules,
      String authorization,
      String requester,
      long initiatorId,
      long expiryMillis) {
    this(id, mode, modules, authorization, requester, initiatorId, expiryMillis, 0, 0);
  }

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
    return new SwapRequest(
        id,
        mode,
        modules,
        List.of(),
        authorization,
        Duration.ofNanos(shadowNanos),
        Duration.ofNanos(declaredLatencyNanos));
  }
}
