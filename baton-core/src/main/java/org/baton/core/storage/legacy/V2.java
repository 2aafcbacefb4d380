package org.baton.core.storage.legacy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.spi.codec.Codec;

/**
 * The stored records, for {@link Codec#ofFixedLayout}. The order of the components and constants,
 * and the names of the events, are part of the format.
 */
public final class V2 {
  private V2() {}

  public record MemberRecord(
      int formatVersion,
      String group,
      boolean hasState,
      List<Long> memberIds,
      Ballot promise,
      ViewRecord view) {}

  public record Ballot(long generation, long founderId) {}

  public record SnapshotHeader(GroupState state, Map<Long, Long> senderSequences) {}

  /** Follows its length (4 bytes) in an entry, and precedes the entry's {@link V2Block}s. */
  public record SlotHeader(
      List<Event> eventsBefore,
      List<Peer> senders,
      List<Integer> blockSizes,
      List<RunReference> runs,
      List<Event> eventsAfter,
      Optional<GroupState> state) {}

  public record RunReference(int senderIndex, int blockIndex, int runIndex) {}

  public sealed interface Event {}

  public record ViewEvent(long id, long index, List<Peer> members) implements Event {}

  public record SwapEvent(SwapRecord swap) implements Event {}

  public record RolesEvent(Roles roles) implements Event {}

  public record GroupState(
      Membership membership, Deployment deployment, Optional<Durability> durability) {}

  public record Membership(
      long epoch,
      List<Peer> voters,
      List<Peer> learners,
      Roles roles,
      List<Departure> departures) {}

  public record Peer(long id, String name, String host, String address, long sharedMemoryId) {}

  public record Roles(List<Peer> coordinators, List<Peer> demoted) {}

  public record Departure(Peer member, boolean voluntary, String reason, long lastSequence) {}

  public record Deployment(
      long lastModuleId,
      List<Installation> installations,
      List<ModuleSpec> foundingModules,
      List<ModuleSpec> rollbackModules,
      List<SwapProposal> jarProposals,
      Optional<PendingSwap> pendingSwap,
      List<SwapRecord> history,
      int stallCount,
      int stallExpiry) {}

  public record Installation(
      ModuleSpec spec, ModuleSpec fallback, long firstModuleId, long moduleId) {}

  public record ModuleSpec(
      ModuleKind kind, String name, Map<String, String> parameters, String artifactHash) {}

  public enum ModuleKind {
    FAILURE_DETECTOR,
    RELIABLE_MULTICAST,
    TOTAL_ORDER
  }

  public record SwapProposal(
      String id,
      SwapMode mode,
      List<ModuleSpec> modules,
      String authorization,
      String requester,
      long initiatorId) {}

  public enum SwapMode {
    SWAP,
    DRY_RUN,
    ROLLBACK
  }

  public record PendingSwap(
      SwapProposal proposal, List<ModuleSpec> modules, List<Long> approvals, long trialId) {}

  public record SwapRecord(
      String id,
      String requester,
      List<ModuleSpec> modules,
      SwapState state,
      long index,
      String reason) {}

  public enum SwapState {
    PREPARING,
    COMPLETED,
    VALIDATED,
    ABORTED,
    REJECTED,
    ROLLED_BACK
  }

  /**
   * The archive's part of the state.
   *
   * @param established false until the generation has committed a view of its own
   * @param preparedPoint present while the last view of {@code record} is not committed
   */
  public record Durability(
      int archiveSize,
      Optional<Restart> restart,
      boolean established,
      ViewRecord record,
      Optional<SyncPoint> preparedPoint,
      List<Long> nomineeIds) {}

  public record Restart(
      long generation, long recoveredIndex, boolean forced, List<Peer> missingArchives) {}

  public record SyncPoint(long index, long installationId) {}

  /** Any of {@code views} may be in force. A majority of its archives holds what it accepted. */
  public record ViewRecord(
      long groupId,
      long generation,
      long revision,
      long epoch,
      List<DurableView> views,
      List<Peer> departed) {}

  public record DurableView(List<Peer> voters, List<Peer> archiveMembers) {}
}
