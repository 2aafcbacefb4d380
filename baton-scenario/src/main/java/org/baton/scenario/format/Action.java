package org.baton.scenario.format;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Set;
import org.baton.api.ModuleKind;

/** What an event does. */
public sealed interface Action {
  /**
   * A swap request.
   *
   * @param moduleCycle the kinds that each repetition replaces atomically; never empty
   * @param implementation a module name, {@code next}, {@code same}, {@code new_artifact}, {@code
   *     initialization_failure}, {@code missing_artifact}, {@code no_progress} or {@code slow}
   */
  record Swap(
      String id,
      List<List<ModuleKind>> moduleCycle,
      String implementation,
      Map<String, String> parameters,
      int concurrentRequestCount,
      List<Target> faultyTargets)
      implements Action {
    /** Returns whether the implementation is faulty on purpose. */
    public boolean isFaulty() {
      return Set.of("initialization_failure", "missing_artifact", "no_progress", "slow")
          .contains(implementation);
    }

    public List<ModuleKind> getModules(int repetition) {
      return moduleCycle.get(repetition % moduleCycle.size());
    }
  }

  record Kill(KillMode mode) implements Action {}

  record Pause() implements Action {}

  /** Without {@code build}, an index keeps its current one. */
  record Restart(Optional<Build> build) implements Action {}

  /** Replaces the targets with members of {@code build}, one host after another. */
  record Upgrade(Build build) implements Action {}

  /** Raises the feature level to the highest of any member. */
  record Finalize() implements Action {}

  /** With {@code oneWay}, only packets to the first side are dropped. */
  record Partition(List<Side> sides, boolean oneWay) implements Action {}

  record Heal() implements Action {}

  record Join() implements Action {}

  record Leave() implements Action {}

  /** A {@code deliveryRateFraction} of 0 blocks the callback. */
  record SlowConsumer(double deliveryRateFraction) implements Action {}

  /** The targets run for {@code cpuFraction} of every 20 ms. */
  record SlowCpu(double cpuFraction) implements Action {}

  record SetNetwork(Scenario.Network network) implements Action {}

  /** The initial members run {@link #OLD}. */
  enum Build {
    OLD,
    NEW
  }

  enum KillMode {
    PROCESS,
    SILENT
  }

  /** One side of a partition. With none of the three sizes, it consists of {@code include}. */
  record Side(
      OptionalDouble fraction, OptionalInt count, boolean remainder, List<Target> include) {}
}
