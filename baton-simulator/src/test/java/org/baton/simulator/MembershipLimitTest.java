package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.platform.NetworkConditions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults under which the group removes a member too late, or removes a healthy one. */
final class MembershipLimitTest {
  @Test
  void removesACrashWithin5SecondsAtAShortRoundTrip() {
    assertThat(isCrashRemovedInTime(20)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "O1: the detection and the view change take about seven round trips",
      withExceptions = AssertionError.class)
  void removesACrashWithin5SecondsAtALongRoundTrip() {
    assertThat(isCrashRemovedInTime(600)).isTrue();
  }

  private static boolean isCrashRemovedInTime(int roundTripMillis) {
    return evaluateScript(
        cluster -> {
          long delayNanos = MILLISECONDS.toNanos(roundTripMillis) / 2;
          long bytesPerSecond = NetworkConditions.CLEAN.bytesPerSecond();
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(new NetworkConditions(delayNanos, 0, bytesPerSecond, 0, 0, 0, true));
          cluster.runFor(Duration.ofSeconds(20));
          SimulatedMember crashed = Scripts.listOrdinary(cluster).getFirst();
          cluster.getFaults().crash(crashed, true);
          return cluster.runUntil(() -> Scripts.isRemoved(cluster, crashed), Duration.ofSeconds(5));
        });
  }

  /** Throws no {@link AssertionError}, so a failure of the set-up is never an expected one. */
  private static boolean evaluateScript(Predicate<Cluster> script) {
    var result = new AtomicReference<Boolean>();
    var settings = ClusterSettings.of(5).withArchive(new ClusterSettings.Archive(5, 8 << 20));
    Outcome outcome =
        new Simulation(1, settings, null)
            .run(
                Scripts.addLoad(
                    cluster -> {
                      RestartScripts.awaitFullArchive(cluster);
                      result.set(script.test(cluster));
                    }));
    if (result.get() == null) {
      throw new IllegalStateException("the script did not end: " + outcome.violations());
    }
    return result.get();
  }
}
