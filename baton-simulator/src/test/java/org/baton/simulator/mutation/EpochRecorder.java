package org.baton.simulator.mutation;

import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.block.NamedRuns;
import org.baton.core.service.GroupLog;
import org.baton.core.service.Lanes;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.Slot;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Installation;
import org.baton.core.state.Setting;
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
          "%s.recordSlot(self, current.epochStart(), slot, lanePositions, lanes);"
                  .formatted(EpochRecorder.class.getName())
              + " %s.injectCommand(slot, current.state(), log); execute(slot, current);"
                  .formatted(EpochRecorder.class.getName()));

  private static final Codec<EpochStart> START_CODEC = Codec.of(EpochStart.class);
  private static final Codec<Slot> SLOT_CODEC = Codec.of(Slot.class);
  private static final int MAX_SLOT_COUNT = 400;
  private static final int INJECTION_INTERVAL = 97;

  private static final Map<Object, RecordedEpoch> EPOCHS = new LinkedHashMap<>();

  /**
   * The epochs in which a deposed delegate has executed a slot of a turn that it then abandoned.
   */
  private static final Set<Object> AMBIGUOUS_KEYS = new HashSet<>();

  public EpochRecorder() {}

  /** Now and then, each node submits a command that random runs seldom have. */
  public static void injectCommand(Slot slot, GroupState state, GroupLog log) {
    if (slot.index() % INJECTION_INTERVAL != 0) {
      return;
    }
    Installation order = state.deployment().getInstallation(ModuleKind.TOTAL_ORDER);
    Peer member = state.membership().voters().getLast();
    long revision = state.settings().revision();
    List<Command> commands =
        List.of(
            new Command.ReportMissedDeadline(order.instanceId()),
            new Command.RecordLocalFailure(
                order.installationId(), new Installation.LocalFailure(member, 1)),
            new Command.ReportFault(ModuleKind.TOTAL_ORDER, order.installationId(), "injected"),
            new Command.ChangeSetting(revision, new Setting.ArchiveSize(4), "operator"),
            new Command.ChangeSetting(
                revision,
                new Setting.HostDrain(member.host(), state.settings().drainedHosts().isEmpty()),
                "operator"),
            new Command.RaiseLevel(state.getEpoch(), state.getLevel() + 1, "operator"),
            new Command.Barrier(0, 1),
            new Command.MarkRecord(0));
    log.submit(commands.get((int) (slot.index() / INJECTION_INTERVAL % commands.size())));
  }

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
    int offset = (int) (slot.index() - start.slotIndex() - 1);
    byte[] bytes = SLOT_CODEC.encodeAtLevel(slot, level);
    if (offset < epoch.slots().size() && !Arrays.equals(bytes, epoch.slots().get(offset))) {
      AMBIGUOUS_KEYS.add(key);
    }
    if (offset != epoch.slots().size() || offset == MAX_SLOT_COUNT) {
      return;
    }
    epoch.slots().add(bytes);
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
        boolean isNamed =
            IntStream.range(0, runs.size()).anyMatch(run -> block.getTag(run) != NamedRuns.UNNAMED);
        byte[] namedBytes = isNamed ? ByteBufUtil.getBytes(block.getBytes()) : new byte[0];
        epoch
            .blocks()
            .add(new RecordedEpoch.RecordedBlock(last.writerId(), sequence, runs, namedBytes));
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
      EPOCHS.keySet().removeAll(AMBIGUOUS_KEYS);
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
