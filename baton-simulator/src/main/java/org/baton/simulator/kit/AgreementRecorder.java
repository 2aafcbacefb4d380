package org.baton.simulator.kit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.RunRange;

/**
 * A factory that records the output of each participant of an order module. The stack delivers only
 * the leader's, so no invariant can show that they differ.
 */
final class AgreementRecorder extends ForwardingFactory {
  static final String CHECK = "agreement";

  private record RunId(BlockId block, int runIndex) {
    @Override
    public String toString() {
      return "run %d of block %x/%d".formatted(runIndex, block.writerId(), block.sequence());
    }
  }

  private final Map<Long, Map<Peer, List<RunRange>>> outputsByInstanceId = new LinkedHashMap<>();
  private final Map<BlockId, Integer> runCounts = new HashMap<>();

  AgreementRecorder(ModuleFactory factory) {
    super(factory);
  }

  /**
   * Describes two runs that two participants of one instance have output in opposite orders. A
   * participant may lag, or omit what the stack has ordered, so the outputs need not be prefixes.
   */
  Optional<String> findDisagreement() {
    for (Map<Peer, List<RunRange>> outputs : outputsByInstanceId.values()) {
      Map<Peer, Map<RunId, Integer>> earlierPositions = new LinkedHashMap<>();
      for (Map.Entry<Peer, List<RunRange>> output : outputs.entrySet()) {
        Map<RunId, Integer> positions = indexUnrepeatedRuns(output.getValue());
        for (Map.Entry<Peer, Map<RunId, Integer>> other : earlierPositions.entrySet()) {
          List<RunId> common =
              positions.keySet().stream().filter(other.getValue()::containsKey).toList();
          for (int index = 1; index < common.size(); index++) {
            RunId first = common.get(index - 1);
            RunId second = common.get(index);
            if (other.getValue().getOrDefault(first, 0)
                > other.getValue().getOrDefault(second, 0)) {
              return Optional.of(
                  "%s output %s before %s, and %s output them in the opposite order"
                      .formatted(output.getKey(), first, second, other.getKey()));
            }
          }
        }
        earlierPositions.put(output.getKey(), positions);
      }
    }
    return Optional.empty();
  }

  /** A participant that has skipped a run's first occurrence sees only its repetition. */
  private Map<RunId, Integer> indexUnrepeatedRuns(List<RunRange> output) {
    Map<RunId, Integer> positions = new LinkedHashMap<>();
    int position = 0;
    for (RunRange range : output) {
      int endIndex = Math.min(range.endRunIndex(), runCounts.getOrDefault(range.block(), 0));
      for (int runIndex = range.firstRunIndex(); runIndex < endIndex; runIndex++) {
        positions.merge(new RunId(range.block(), runIndex), position++, (_, _) -> -1);
      }
    }
    positions.values().removeIf(it -> it < 0);
    return positions;
  }

  @Override
  public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    // A listener's name is the only place that shows the id of an instance.
    long instanceId = context.listen(Clock.SERVICE, () -> {}).moduleId();
    List<RunRange> output = new ArrayList<>();
    outputsByInstanceId
        .computeIfAbsent(instanceId, _ -> new LinkedHashMap<>())
        .put(roster.getSelf(), output);
    ModuleContext recordingContext =
        new ForwardingContext(context) {
          @Override
          public <Q> void provide(Service<Q, ?, ?> service, Q provider) {
            super.provide(
                service,
                service.equals(Agreement.SERVICE) && provider instanceof Agreement agreement
                    ? service.requests().cast(new RecordingAgreement(agreement, runCounts))
                    : provider);
          }

          @Override
          public <N> N getNotifier(Service<?, ?, N> service) {
            N notifier = super.getNotifier(service);
            return notifier instanceof Agreement.Events events
                ? service.notifications().cast(new RecordingEvents(events, output))
                : notifier;
          }
        };
    return super.create(recordingContext, roster, parameters);
  }

  private record RecordingAgreement(Agreement next, Map<BlockId, Integer> runCounts)
      implements Agreement {
    @Override
    public void offerBlock(BlockHeader block) {
      runCounts.put(block.getId(), block.getRunCount());
      next.offerBlock(block);
    }

    @Override
    public void releaseBlocks(Cut cut) {
      next.releaseBlocks(cut);
    }

    @Override
    public void updateRoles(Roster roster) {
      next.updateRoles(roster);
    }
  }

  private record RecordingEvents(Agreement.Events next, List<RunRange> output)
      implements Agreement.Events {
    @Override
    public void onAgreed(List<RunRange> runs) {
      next.onAgreed(runs);
      output.addAll(runs);
    }

    @Override
    public void onLatencyDeclared(long latencyNanos) {
      next.onLatencyDeclared(latencyNanos);
    }

    @Override
    public void onRestartRequired() {
      next.onRestartRequired();
    }
  }
}
