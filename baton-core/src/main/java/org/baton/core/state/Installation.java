package org.baton.core.state;

import java.util.List;
import java.util.Optional;
import org.baton.api.ModuleComparison;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.spi.codec.Since;

/**
 * The modules of one kind.
 *
 * @param fallback what replaces {@code spec} if it fails
 * @param installationId identifies this installation of {@code spec}, and increases with each
 * @param instanceId the id of the main module's current instance. It changes with the roster, and
 *     not with a swap of components alone
 * @param lastFailure the last failure that was local to one host
 * @param awaitsStart the generation has inherited it, and it has yet to run on all nodes at once.
 *     Until then no view, joiner or archive waits for it, and only a failure on all nodes rolls it
 *     back
 * @param componentIds the ids of the current instances of the components of {@code spec}
 * @param trial the comparison with which a swap has installed it. Its end starts the probation
 * @param fallbackAwaitsStart {@code fallback} has not run in this generation, whose members may
 *     lack its jar
 */
public record Installation(
    ModuleSpec spec,
    ModuleSpec fallback,
    long installationId,
    long instanceId,
    Optional<LocalFailure> lastFailure,
    boolean awaitsStart,
    List<Long> componentIds,
    @Since(2) Optional<ModuleComparison> trial,
    @Since(3) boolean fallbackAwaitsStart) {
  /** From this feature level on, the state has {@link #fallbackAwaitsStart}. */
  static final int PENDING_FALLBACK_LEVEL = 3;

  /**
   * A failure that the group remembers, because the process that saw it may end or lose its term.
   *
   * @param node the node on which the module failed
   * @param epochMicros the leader's wall clock when it learned of the failure
   */
  public record LocalFailure(Peer node, long epochMicros) {
    /** Also matches another incarnation of the member that ran the node. */
    public boolean isOn(Peer member) {
      return node.name().equals(member.name()) && node.host().equals(member.host());
    }
  }

  public Installation(ModuleSpec spec, ModuleSpec fallback, long installationId, long instanceId) {
    this(
        spec,
        fallback,
        installationId,
        instanceId,
        Optional.empty(),
        false,
        List.of(),
        Optional.empty(),
        false);
  }

  Installation withInstances(long newInstanceId, List<Long> newComponentIds) {
    return new Installation(
        spec,
        fallback,
        installationId,
        newInstanceId,
        lastFailure,
        awaitsStart,
        List.copyOf(newComponentIds),
        trial,
        fallbackAwaitsStart);
  }

  Installation withFailure(LocalFailure failure) {
    return new Installation(
        spec,
        fallback,
        installationId,
        instanceId,
        Optional.of(failure),
        awaitsStart,
        componentIds,
        trial,
        fallbackAwaitsStart);
  }

  /** Forgets the last failure, which a start on all nodes has refuted. */
  Installation withConfirmedStart() {
    return new Installation(
        spec,
        fallback,
        installationId,
        instanceId,
        Optional.empty(),
        false,
        componentIds,
        trial,
        fallbackAwaitsStart);
  }

  Installation withPendingStart() {
    return new Installation(
        spec,
        fallback,
        installationId,
        instanceId,
        lastFailure,
        true,
        componentIds,
        Optional.empty(),
        fallbackAwaitsStart);
  }

  Installation withTrial(Optional<ModuleComparison> comparison) {
    return new Installation(
        spec,
        fallback,
        installationId,
        instanceId,
        lastFailure,
        awaitsStart,
        componentIds,
        comparison,
        fallbackAwaitsStart);
  }

  Installation withPendingFallback(boolean isPending) {
    return new Installation(
        spec,
        fallback,
        installationId,
        instanceId,
        lastFailure,
        awaitsStart,
        componentIds,
        trial,
        isPending);
  }

  /** Tells whether a rollback would install different code or parameters. */
  public boolean hasFallback() {
    return !fallback.equals(spec);
  }
}
