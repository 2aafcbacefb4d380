package org.baton.core.state;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.Since;

/**
 * A {@link SwapRequest} as it is ordered: without its jars, which travel by hash.
 *
 * @param initiatorId the member that has the jars first
 * @param expiryMillis the expiry in {@code authorization}, or {@link #UNSIGNED}
 * @param expectedDigests one for each of {@link SwapRequest#expectedModules}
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
    @Since(2) long declaredLatencyNanos,
    @Since(3) List<Long> expectedDigests) {
  public static final long UNSIGNED = 0;

  /** From this feature level on, the log carries {@link #expectedDigests}. */
  public static final int EXPECTATION_LEVEL = 3;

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
    this(id, mode, modules, authorization, requester, initiatorId, expiryMillis, 0, 0, List.of());
  }

  /** The results are replicated, so they must not change with a later level's fields. */
  public static List<Long> computeDigests(List<ModuleSpec> specs) {
    Codec<ModuleSpec> codec = Codec.of(ModuleSpec.class);
    return specs.stream()
        .map(spec -> UUID.nameUUIDFromBytes(codec.encodeAtLevel(spec, EXPECTATION_LEVEL)))
        .map(UUID::getLeastSignificantBits)
        .toList();
  }

  /** Returns the reason to refuse this request if it expects a module that is not active. */
  public Optional<String> findConflict(List<ModuleSpec> activeModules) {
    return expectedDigests.isEmpty() || computeDigests(activeModules).containsAll(expectedDigests)
        ? Optional.empty()
        : Optional.of(
            "the request was built from modules that the group has replaced; build it again from "
                + activeModules.stream().map(ModuleSpec::name).toList());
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
