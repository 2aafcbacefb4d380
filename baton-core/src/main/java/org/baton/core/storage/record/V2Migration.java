package org.baton.core.storage.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.baton.api.Compression;
import org.baton.api.Departure;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.api.Roles;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.View;
import org.baton.core.block.Block;
import org.baton.core.platform.Release;
import org.baton.core.slot.ExecutedSlot.DeliveredRun;
import org.baton.core.slot.SenderNames;
import org.baton.core.slot.SlotEvent;
import org.baton.core.state.Deployment;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
import org.baton.core.state.GroupState;
import org.baton.core.state.Installation;
import org.baton.core.state.Lineage;
import org.baton.core.state.Membership;
import org.baton.core.state.PendingSwap;
import org.baton.core.state.SoleVoters;
import org.baton.core.state.SwapHistory;
import org.baton.core.state.SwapProposal;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.legacy.V2;
import org.baton.core.storage.legacy.V2Block;
import org.baton.core.storage.legacy.V2Rollbacks;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.BlockId;

/** Reads the layouts of {@link V2} as the live types. No other class knows both. */
final class V2Migration {
  /** The encoding of {@link V2.MemberRecord#formatVersion}, which is 3. */
  private static final byte MEMBER_RECORD_PREFIX = 6;

  private V2Migration() {}

  static boolean isMemberRecord(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == MEMBER_RECORD_PREFIX;
  }

  static MemberRecord decodeMemberRecord(byte[] bytes) {
    V2.MemberRecord old = Codec.ofFixedLayout(V2.MemberRecord.class).decode(bytes);
    return new MemberRecord(
        old.group(),
        old.hasState(),
        old.memberIds(),
        new MemberRecord.Ballot(old.promise().generation(), old.promise().founderId()),
        toViewRecord(old.view()),
        Optional.empty(),
        false,
        Release.FIRST_LEVEL);
  }

  static SnapshotHeader decodeSnapshotHeader(byte[] bytes) {
    V2.SnapshotHeader old = Codec.ofFixedLayout(V2.SnapshotHeader.class).decode(bytes);
    return new SnapshotHeader(
        toGroupState(old.state()),
        old.senderSequences(),
        WithheldSwaps.NONE,
        0,
        SenderNames.NONE,
        0);
  }

  static ArchivedSlot decodeSlot(ByteBuffer payload) {
    ByteBuf input = Unpooled.wrappedBuffer(payload);
    byte[] header = ByteBufUtil.getBytes(input.readSlice(input.readInt()));
    V2.SlotHeader old = Codec.ofFixedLayout(V2.SlotHeader.class).decode(header);
    List<Block> blocks = new ArrayList<>();
    for (int size : old.blockSizes()) {
      blocks.add(toBlock(V2Block.parse(input.readSlice(size))));
    }
    List<Peer> senders = toPeers(old.senders());
    List<DeliveredRun> runs = new ArrayList<>();
    for (V2.RunReference run : old.runs()) {
      Peer sender = senders.get(run.senderIndex());
      runs.add(new DeliveredRun(sender, blocks.get(run.blockIndex()), run.runIndex()));
    }
    return new ArchivedSlot(
        mapList(old.eventsBefore(), V2Migration::toEvent),
        runs,
        mapList(old.eventsAfter(), V2Migration::toEvent),
        old.state().map(V2Migration::toGroupState),
        0);
  }

  private static Block toBlock(V2Block old) {
    return Block.assemble(
        new BlockId(old.writerId(), old.sequence()),
        mapList(old.runs(), V2Migration::toRunHeader),
        Compression.valueOf(old.compression().name()),
        old.messages());
  }

  private static Block.RunHeader toRunHeader(V2Block.Run old) {
    return new Block.RunHeader(
        old.senderId(), old.firstSequence(), old.messageCount(), old.byteCount(), 0);
  }

  private static SlotEvent toEvent(V2.Event old) {
    return switch (old) {
      case V2.ViewEvent view ->
          new SlotEvent.ViewEvent(new View(view.id(), view.index(), toPeers(view.members())));
      case V2.SwapEvent(V2.SwapRecord swap) -> new SlotEvent.SwapEvent(toSwapRecord(swap));
      case V2.RolesEvent(V2.Roles roles) -> new SlotEvent.RolesEvent(toRoles(roles));
    };
  }

  private static GroupState toGroupState(V2.GroupState old) {
    return new GroupState(
        toMembership(old.membership()),
        toDeployment(old.deployment()),
        old.durability().map(V2Migration::toDurability));
  }

  private static Membership toMembership(V2.Membership old) {
    return new Membership(
        old.epoch(),
        toPeers(old.voters()),
        toPeers(old.learners()),
        toRoles(old.roles()),
        mapList(old.departures(), V2Migration::toDeparture),
        List.of());
  }

  private static Roles toRoles(V2.Roles old) {
    return new Roles(toPeers(old.coordinators()), toPeers(old.demoted()));
  }

  private static Departure toDeparture(V2.Departure old) {
    return new Departure(toPeer(old.member()), old.voluntary(), old.reason(), old.lastSequence());
  }

  private static Deployment toDeployment(V2.Deployment old) {
    Set<V2.ModuleKind> rolledBackKinds = V2Rollbacks.findRolledBackKinds(old);
    return new Deployment(
        old.lastModuleId(),
        mapList(
            old.installations(), it -> toInstallation(it, old.foundingModules(), rolledBackKinds)),
        toModules(old.foundingModules()),
        toModules(
            old.rollbackModules().stream()
                .filter(it -> !rolledBackKinds.contains(it.kind()))
                .toList()),
        mapList(old.jarProposals(), V2Migration::toSwapProposal),
        old.pendingSwap().map(V2Migration::toPendingSwap),
        new SwapHistory(
            mapList(old.history(), V2Migration::toHistoryEntry), SwapProposal.UNSIGNED, List.of()),
        old.stallCount(),
        old.stallExpiry(),
        List.of());
  }

  /**
   * In version 2, a module that replaced itself became its own fallback, and a rollback made the
   * module that it removed the fallback.
   */
  private static Installation toInstallation(
      V2.Installation old, List<V2.ModuleSpec> founding, Set<V2.ModuleKind> rolledBackKinds) {
    V2.ModuleSpec fallback =
        old.fallback().equals(old.spec()) || rolledBackKinds.contains(old.spec().kind())
            ? founding.get(old.spec().kind().ordinal())
            : old.fallback();
    return new Installation(
        toModule(old.spec()), toModule(fallback), old.firstModuleId(), old.moduleId());
  }

  private static PendingSwap toPendingSwap(V2.PendingSwap old) {
    return new PendingSwap(
        toSwapProposal(old.proposal()), toModules(old.modules()), old.approvals(), old.trialId());
  }

  private static SwapProposal toSwapProposal(V2.SwapProposal old) {
    return new SwapProposal(
        old.id(),
        SwapRequest.Mode.valueOf(old.mode().name()),
        toModules(old.modules()),
        old.authorization(),
        old.requester(),
        old.initiatorId(),
        SwapProposal.UNSIGNED);
  }

  /** Version 2 stored no mode, so the id of its rollback or failed dry run counts as a swap's. */
  private static SwapHistory.Entry toHistoryEntry(V2.SwapRecord old) {
    SwapRecord swap = toSwapRecord(old);
    boolean isDryRun = swap.state() == SwapRecord.State.VALIDATED;
    return new SwapHistory.Entry(
        swap, isDryRun ? SwapRequest.Mode.DRY_RUN : SwapRequest.Mode.SWAP, SwapProposal.UNSIGNED);
  }

  private static SwapRecord toSwapRecord(V2.SwapRecord old) {
    return new SwapRecord(
        old.id(),
        old.requester(),
        toModules(old.modules()),
        SwapRecord.State.valueOf(old.state().name()),
        old.index(),
        old.reason());
  }

  private static List<ModuleSpec> toModules(List<V2.ModuleSpec> old) {
    return mapList(old, V2Migration::toModule);
  }

  private static ModuleSpec toModule(V2.ModuleSpec old) {
    return new ModuleSpec(
        ModuleKind.valueOf(old.kind().name()), old.name(), old.parameters(), old.artifactHash());
  }

  private static Durability toDurability(V2.Durability old) {
    return new Durability(
        old.archiveSize(),
        old.restart().map(V2Migration::toRestart),
        old.established(),
        toViewRecord(old.record()),
        old.preparedPoint().isPresent(),
        old.nomineeIds());
  }

  private static Restart toRestart(V2.Restart old) {
    return new Restart(
        old.generation(), old.recoveredIndex(), old.forced(), toPeers(old.missingArchives()));
  }

  private static ViewRecord toViewRecord(V2.ViewRecord old) {
    return new ViewRecord(
        old.groupId(),
        new ViewRecord.Version(old.generation(), old.revision()),
        old.epoch(),
        mapList(old.views(), V2Migration::toDurableView),
        toPeers(old.departed()),
        List.of(),
        Lineage.UNRECORDED,
        new SoleVoters(false, false));
  }

  /** The generation is unknown, because a record may have inherited the view. */
  private static DurableView toDurableView(V2.DurableView old) {
    return new DurableView(toPeers(old.voters()), toPeers(old.archiveMembers()), 0, 0, 0, Map.of());
  }

  private static List<Peer> toPeers(List<V2.Peer> old) {
    return mapList(old, V2Migration::toPeer);
  }

  private static Peer toPeer(V2.Peer old) {
    return new Peer(old.id(), old.name(), old.host(), old.address(), old.sharedMemoryId());
  }

  private static <T, R> List<R> mapList(List<T> elements, Function<T, R> mapper) {
    return elements.stream().map(mapper).toList();
  }
}
