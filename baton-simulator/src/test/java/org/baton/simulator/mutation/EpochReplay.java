package org.baton.simulator.mutation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.baton.api.Compression;
import org.baton.api.MemberConfig;
import org.baton.core.block.Block;
import org.baton.core.node.execution.DeliveryModule;
import org.baton.core.platform.Platform;
import org.baton.core.platform.Release;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.Slot;
import org.baton.core.slot.SlotEvent;
import org.baton.core.slot.StateHashes;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.Service;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.BlockId;

/**
 * Executes recorded slots with the production {@link DeliveryModule}, and describes the results.
 */
public final class EpochReplay implements BiFunction<Long, String, List<String>> {
  private static final Codec<EpochStart> START_CODEC = Codec.of(EpochStart.class);
  private static final Codec<Slot> SLOT_CODEC = Codec.of(Slot.class);
  private static final Codec<Effects> EFFECTS_CODEC = Codec.of(Effects.class);
  private static final MemberConfig CONFIG =
      MemberConfig.builder("group", "host:1").memoryOnly().disableSecurity().build();

  /** What one slot does. {@code sequences} has the sender and the two ends of each run. */
  private record Effects(
      int stateHash,
      long lastIndex,
      List<Long> sequences,
      List<SlotEvent> eventsBefore,
      List<SlotEvent> eventsAfter,
      boolean isArchived) {}

  public EpochReplay() {}

  /** Returns one line for each epoch in {@code file}. */
  @Override
  public List<String> apply(Long unused, String file) {
    try {
      return RecordedEpoch.readAll(Path.of(file)).stream().map(EpochReplay::replayEpoch).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String replayEpoch(RecordedEpoch epoch) {
    EpochStart start = START_CODEC.decode(epoch.start());
    int level = start.state().getLevel();
    List<Slot> slots = epoch.slots().stream().map(SLOT_CODEC::decode).toList();
    List<ExecutedSlot> executedSlots = new ArrayList<>();
    StateHashes hashes = new StateHashes();
    executeSlots(epoch, start, slots, hashes, executedSlots);

    CRC32C encodingHash = new CRC32C();
    encodingHash.update(START_CODEC.encodeAtLevel(start, level));
    slots.forEach(slot -> encodingHash.update(SLOT_CODEC.encodeAtLevel(slot, level)));
    CRC32C effectsHash = new CRC32C();
    for (ExecutedSlot slot : executedSlots) {
      List<Long> sequences =
          slot.getRuns().stream()
              .flatMap(
                  run ->
                      Stream.of(run.sender().id(), run.getFirstSequence(), run.getLastSequence()))
              .toList();
      var effects =
          new Effects(
              hashes.findHash(slot.getSlotIndex()).orElse(0),
              slot.getLastIndex(),
              sequences,
              slot.getEventsBefore(),
              slot.getEventsAfter(),
              slot.isArchived());
      effectsHash.update(EFFECTS_CODEC.encodeAtLevel(effects, level));
    }
    return "executed %d of %d slots, %d messages; bytes %08x, state %08x, effects %08x; %s"
        .formatted(
            executedSlots.size(),
            slots.size(),
            executedSlots.stream().mapToLong(ExecutedSlot::getMessageCount).sum(),
            encodingHash.getValue(),
            hashes.getLastHash(),
            effectsHash.getValue(),
            slots.stream()
                .flatMap(slot -> slot.commands().stream())
                .map(it -> it.getClass().getSimpleName())
                .distinct()
                .sorted()
                .collect(Collectors.joining(" ")));
  }

  private static void executeSlots(
      RecordedEpoch epoch,
      EpochStart start,
      List<Slot> slots,
      StateHashes hashes,
      List<ExecutedSlot> output) {
    Map<BlockId, Block> blocks = new HashMap<>();
    for (RecordedEpoch.RecordedBlock block : epoch.blocks()) {
      BlockId id = new BlockId(block.writerId(), block.sequence());
      List<Block.RunHeader> runs =
          block.runs().stream()
              .map(
                  it ->
                      new Block.RunHeader(
                          it.senderId(), it.firstSequence(), it.messageCount(), 0, 0))
              .toList();
      blocks.put(
          id,
          block.namedBytes().length > 0
              ? Block.parseCopy(ByteBuffer.wrap(block.namedBytes()))
              : Block.assemble(id, runs, Compression.NONE, ByteBuffer.allocate(0)));
    }
    List<GroupLog.Events> subscribers = new ArrayList<>();
    InvocationHandler services =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getBlock" -> blocks.get((BlockId) arguments[0]);
              case "findExecutableSlot" ->
                  slots.stream().skip((long) arguments[0] - start.slotIndex() - 1).findFirst();
              case "publish" ->
                  arguments[0] instanceof StreamRecord.Executed executed
                      && output.add(executed.slot());
              case "listMemberIds" -> List.of();
              case "getRelease" -> Release.CURRENT;
              default -> method.getReturnType() == long.class ? (Object) 0L : null;
            };
    ModuleContext context =
        createProxy(
            ModuleContext.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "require" ->
                      createProxy(((Service<?, ?, ?>) arguments[0]).requests(), services);
                  case "getNotifier" -> new Group.Events() {};
                  case "subscribe" ->
                      arguments[1] instanceof GroupLog.Events events && subscribers.add(events);
                  default -> null;
                });
    var local =
        new LocalMember(
            epoch.node(), CONFIG, false, createProxy(Platform.class, services), new Counters());
    new DeliveryModule(context, local, hashes).enter(start);
    subscribers.forEach(GroupLog.Events::onExecutable);
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
