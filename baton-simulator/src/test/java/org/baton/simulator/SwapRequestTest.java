package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRecord.State;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.platform.Release;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.spi.ModuleFactory;
import org.baton.testing.KnownIssue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What repeated requests, reused ids and rollbacks do. */
final class SwapRequestTest {
  private static final ModuleSpec FIRST = ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "grid");
  private static final ModuleSpec SECOND = ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "direct");
  private static final ModuleSpec MISSING = ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "missing");
  private static final SwapRequest REQUEST = SwapRequest.of(FIRST).withId("CHG-1");

  @Test
  void idOfAnotherRequestIsRejected() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SwapRecord completed = submit(cluster, REQUEST);
          for (SwapRequest other :
              List.of(SwapRequest.rollback(), SwapRequest.of(SECOND), REQUEST.asDryRun())) {
            SwapRecord outcome = submit(cluster, other.withId(REQUEST.id()));
            assertThat(outcome.state()).isEqualTo(State.REJECTED);
            assertThat(outcome.reason()).contains("CHG-1", "another request");
          }

          assertThat(submit(cluster, REQUEST)).isEqualTo(completed);
          assertThat(Scripts.getLeader(cluster).getStatus().swaps()).containsExactly(completed);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneOfTwoConcurrentRequestsWithOneIdIsRejected(int secondMemberIndex) {
    Scripts.assertPasses(
        3,
        cluster -> {
          SwapRequest other = SwapRequest.of(SECOND).withId(REQUEST.id());
          CompletableFuture<SwapRecord> first = cluster.getMembers().getFirst().swap(REQUEST);
          CompletableFuture<SwapRecord> second =
              cluster.getMembers().get(secondMemberIndex).swap(other);

          assertThat(Stream.of(first, second).map(future -> cluster.await(future).state()))
              .containsExactlyInAnyOrder(State.COMPLETED, State.REJECTED);
        });
  }

  @Test
  void failedRequestsDisplaceNoCompletedSwap() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SwapRecord completed = submit(cluster, REQUEST);
          SwapRecord rollback = rollBack(cluster);
          for (int i = 0; i < 130; i++) {
            submit(cluster, cluster.createSwap(SwapRequest.Mode.DRY_RUN, List.of(MISSING)));
          }

          assertThat(submit(cluster, REQUEST)).isEqualTo(completed);
          assertThat(getModules(cluster)).doesNotContain(FIRST);
          assertThat(Scripts.getLeader(cluster).getStatus().swaps())
              .startsWith(completed, rollback)
              .hasSize(2 + 128);
        });
  }

  @Test
  void rollbackSkipsASwapThatChangedNothing() {
    Scripts.assertPasses(
        3,
        cluster -> {
          Stream.of(FIRST, SECOND, SECOND).forEach(module -> Scripts.swap(cluster, module));

          assertThat(rollBack(cluster).modules()).containsExactly(FIRST);
          assertThat(getModules(cluster)).contains(FIRST);
        });
  }

  @Test
  void repeatedRequestHasItsOutcomeAfterItsSignatureHasExpired() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SwapRecord completed = submit(cluster, REQUEST);
          SwapRequest unknown = REQUEST.withId("CHG-2");
          Stream.of(REQUEST, unknown).forEach(cluster.getCatalog()::expireSignature);

          assertThat(submit(cluster, REQUEST)).isEqualTo(completed);
          assertThat(submit(cluster, unknown).reason()).contains("expired");
        });
  }

  /** With one host or two, the delegate's node has half of the voters or more. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followersOverruleTheClockOfTheirDelegate(int hostCount) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withHostCount(hostCount),
        cluster -> {
          Scripts.getLeader(cluster)
              .getProcess()
              .setModuleLoader(new ExpiringLoader(cluster.getCatalog()));

          SwapRecord swap = Scripts.swap(cluster, FIRST);

          assertThat(swap.state()).as(swap.reason()).isEqualTo(State.COMPLETED);
        });
  }

  /** Belongs to a member whose clock is ahead of every signature's expiry. */
  private record ExpiringLoader(ModuleLoader loader) implements ModuleLoader {
    @Override
    public ModuleFactory load(ModuleSpec spec, @Nullable Artifact artifact) throws Refused {
      return loader.load(spec, artifact);
    }

    @Override
    public void verifyJar(String hash, List<SwapRequest> requests) throws Refused {
      loader.verifyJar(hash, requests);
    }

    @Override
    public Optional<Grant> authorize(SwapRequest request) throws Refused {
      throw new Expired(new Refused("the request expired"));
    }
  }

  @Test
  void loadFailureThatHasPassedDoesNotAbortARollback() {
    Scripts.assertPasses(
        3,
        cluster -> {
          Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
          ModuleSpec predecessor = jar.selectModule(FIRST.kind(), FIRST.name());
          Scripts.swap(cluster, predecessor, jar);
          Scripts.swap(cluster, SECOND);
          cluster.getCatalog().setLoadable(jar, false);
          Scripts.awaitCondition(
              cluster, cluster.getFaults().join()::isActive, Duration.ofSeconds(10));
          cluster.runFor(Duration.ofSeconds(10));
          cluster.getCatalog().setLoadable(jar, true);

          SwapRecord rollback = rollBack(cluster);

          assertThat(rollback.state()).as(rollback.reason()).isEqualTo(State.COMPLETED);
          assertThat(getModules(cluster)).contains(predecessor);
        });
  }

  @Test
  void requestWithAnUnpairedSurrogateIsRejected() {
    Scripts.assertPasses(
        3,
        cluster -> {
          String text = "release-" + Character.MIN_HIGH_SURROGATE;
          for (SwapRequest request :
              List.of(
                  REQUEST.withId(text),
                  SwapRequest.of(FIRST.withParameters(Map.of("lanes", text))).withId("CHG-2"))) {
            SwapRecord outcome = cluster.await(Scripts.getLeader(cluster).swap(request));

            assertThat(outcome.state()).isEqualTo(State.REJECTED);
            assertThat(outcome.reason()).contains("unpaired surrogate");
          }
        });
  }

  @Test
  void requestThatTheLogCannotCarryFailsInItsConstructor() {
    assertThatThrownBy(() -> REQUEST.withId("")).hasMessage("id is empty");
    assertThatThrownBy(() -> REQUEST.withId(null)).hasMessage("id");
    assertThatThrownBy(() -> ModuleSpec.of(FIRST.kind(), null)).hasMessage("name");
    assertThatThrownBy(() -> FIRST.withParameters(Collections.singletonMap("lanes", null)))
        .hasMessage("parameter lanes");
  }

  @Test
  void groupAboveTheRecommendedSizeOfAModuleCanRollBackToIt() {
    int memberCount = 33;
    assertThat(ModuleCatalog.listBuiltIn(SECOND.kind(), memberCount)).doesNotContain(SECOND);
    Scripts.assertPasses(
        memberCount,
        cluster -> {
          Stream.of(SECOND, FIRST).forEach(module -> Scripts.swap(cluster, module));

          assertThat(rollBack(cluster).state()).isEqualTo(State.COMPLETED);
          assertThat(getModules(cluster)).contains(SECOND);
        });
  }

  @Test
  @KnownIssue(
      value = "H99: members do not compare the group's size with a module's maxGroupSize",
      failure = ".*swap above maxGroupSize.* COMPLETED not to be equal to: COMPLETED ?")
  void swapAboveTheMaxGroupSizeOfAModuleDoesNotComplete() {
    Scripts.assertPasses(
        33,
        cluster ->
            assertThat(Scripts.swap(cluster, SECOND).state())
                .as("swap above maxGroupSize")
                .isNotEqualTo(State.COMPLETED));
  }

  @Test
  void secondRollbackIsRejected() {
    Scripts.assertPasses(
        3,
        cluster -> {
          Stream.of(FIRST, SECOND).forEach(module -> Scripts.swap(cluster, module));

          assertThat(rollBack(cluster).state()).isEqualTo(State.COMPLETED);
          assertThat(rollBack(cluster).state()).isEqualTo(State.REJECTED);
          assertThat(getModules(cluster)).contains(FIRST);
        });
  }

  /** The member that gets the request still shows the expected modules. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void requestThroughALaggingMemberDoesNotUndoASwap(int level) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withRelease(new Release("test", Release.FIRST_LEVEL, level)),
        cluster -> {
          SimulatedMember lagging = Scripts.listOrdinary(cluster).getLast();
          List<ModuleSpec> founding = getModules(cluster);
          cluster.getFaults().partition(List.of(lagging), false, Duration.ofMillis(1900));
          SwapRecord completed = cluster.await(Scripts.getLeader(cluster).swap(REQUEST));
          assertThat(completed.state()).isEqualTo(State.COMPLETED);
          assertThat(lagging.getStatus().modules()).isEqualTo(founding);

          SwapRequest stale = SwapRequest.of(SECOND).withExpectedModules(founding);
          SwapRecord outcome = cluster.await(lagging.swap(stale.withId("CHG-2")));

          assertThat(outcome.state()).isEqualTo(State.REJECTED);
          assertThat(outcome.reason()).contains("has replaced", "grid");
          assertThat(getModules(cluster)).contains(FIRST);
          SwapRequest current = stale.withId("CHG-3").withExpectedModules(List.of(FIRST));
          assertThat(cluster.await(lagging.swap(current)).state()).isEqualTo(State.COMPLETED);
          assertThat(submit(cluster, current).state()).isEqualTo(State.COMPLETED);
        });
  }

  private static SwapRecord rollBack(Cluster cluster) {
    return submit(cluster, cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of()));
  }

  private static SwapRecord submit(Cluster cluster, SwapRequest request) {
    return cluster.await(cluster.getMembers().getLast().swap(request));
  }

  private static List<ModuleSpec> getModules(Cluster cluster) {
    cluster.runFor(Duration.ofSeconds(1));
    return Scripts.getLeader(cluster).getStatus().modules();
  }
}
