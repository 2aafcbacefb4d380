package org.baton.simulator.mutation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.service.Lanes;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.Slot;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.BlockId;
import org.baton.testing.SourcePatch;

/** Records the slots of random runs. It runs inside a {@link MutatedStack}. */
public final class EpochRecorder implements BiFunction<Long, String, List<String>> {
  static final SourcePatch PATCH =
      new SourcePatch(
          "node/execution/DeliveryModule",
          "execute(slot, current);",
          "%s.recordSlot(self, current.epochStart(), slot, lanePositions, lanes); execute(slot, current);"
              .formatted(EpochRecorder.class.getName()));

  private static final Codec<EpochStart> START_CODEC = Codec.of(EpochStart.class);
  private static final Codec<Slot> SLOT_CODEC = Codec.of(Slot.class);
  private static final int MAX_SLOT_COUNT = 400;

  private static final Map<Object, RecordedEpoch> EPOCHS = new LinkedHashMap<>();

  public EpochRecorder() {}

  public static void recordSlot(
      Peer node, EpochStart start, Slot slot, Map<Long, Long> lanePositions, Lanes lanes) {
    int level = start.state().getLevel();
    Object key =
        List.of(start.state().getEpoch(), start.slotIndex(), start.state().membership().nodes());
    RecordedEpoch epoch =
        EPOCHS.computeIfAbsent(
            key,
            _ ->
                new RecordedEpoch(
                    node,
                    START_CODEC.encodeAtLevel(start, level),
                    new ArrayList<>(),
                    new ArrayList<>()));
    if (slot.index() != start.slotIndex() + epoch.slots().size() + 1
        || epoch.slots().size() == MAX_SLOT_COUNT) {
      return;
    }
    epoch.slots().add(SLOT_CODEC.encodeAtLevel(slot, level));
    for (BlockId last : slot.getCut().lastBlocks()) {
      for (long sequence = lanePositions.getOrDefault(last.writerId(), 0L) + 1;
          sequence <= last.sequence();
          sequence++) {
        Block block = lanes.getBlock(new BlockId(last.writerId(), sequence));
        List<RecordedEpoch.RecordedRun> runs =
            IntStream.range(0, block.getRunCount())
                .mapToObj(
                    run ->
                        new RecordedEpoch.RecordedRun(
                            block.getSenderId(run),
                            block.getFirstSequence(run),
                            block.getMessageCount(run)))
                .toList();
        epoch.blocks().add(new RecordedEpoch.RecordedBlock(last.writerId(), sequence, runs));
      }
    }
    EPOCHS.put(key, new RecordedEpoch(node, epoch.start(), epoch.slots(), epoch.blocks()));
  }

  /** Writes one epoch for each set of command types, and returns all types that occur. */
  @Override
  public List<String> apply(Long seedCount, String file) {
    Map<Set<String>, RecordedEpoch> epochsByTypes = new LinkedHashMap<>();
    for (long seed = 1; seed <= seedCount; seed++) {
      EPOCHS.clear();
      RunSettings settings = RunSettings.draw(seed, 3 + (int) (seed % 5));
      var _ = RandomRun.run(seed, seed % 3 == 0 ? settings : settings.withArchive(seed), null);
      EPOCHS
          .values()
          .forEach(epoch -> epochsByTypes.putIfAbsent(collectCommandTypes(epoch), epoch));
    }
    try {
      RecordedEpoch.writeAll(List.copyOf(epochsByTypes.values()), Path.of(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return epochsByTypes.keySet().stream().flatMap(Set::stream).distinct().sorted().toList();
  }

  private static Set<String> collectCommandTypes(RecordedEpoch epoch) {
    return epoch.slots().stream()
        .flatMap(bytes -> SLOT_CODEC.decode(bytes).commands().stream())
        .map(command -> command.getClass().getSimpleName())
        .collect(Collectors.toSet());
  }
}
