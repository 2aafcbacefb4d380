package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.runtime.LocalGroup.assertSameDeliveries;
import static org.baton.runtime.LocalGroup.sendMessages;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Artifact;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberStatus;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader;
import org.baton.runtime.loader.JarModuleLoader;
import org.baton.spi.ModuleFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SwapTest extends GroupTestBase {
  private static final ModuleSpec SWIM = ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim");
  private static final ModuleSpec DIRECT = ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "direct");
  private static final ModuleSpec PAXOS = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos");

  /** The loader of a member whose wall clock is past the expiry of every request. */
  private record FastClockLoader(ModuleLoader delegate) implements ModuleLoader {
    @Override
    public ModuleFactory load(ModuleSpec spec, Artifact artifact) throws Refused {
      return delegate.load(spec, artifact);
    }

    @Override
    public void verifyJar(String hash, List<SwapRequest> requests) throws Refused {
      delegate.verifyJar(hash, requests);
    }

    @Override
    public Optional<Grant> authorize(SwapRequest request) throws Refused {
      throw new Expired(new Refused("the request expired"));
    }
  }

  @Test
  void allThreeModulesAreReplacedUnderLoadAndRolledBack() throws Exception {
    List<RecordingApplication> members = group.startMembers(3);
    Member initiator = members.getLast().getMember();
    List<ModuleSpec> initialModules = initiator.getStatus().modules();
    SwapRequest request = SwapRequest.of(SWIM, DIRECT, PAXOS);
    CompletableFuture<SwapRecord> swap = initiator.swap(request);
    CompletableFuture<SwapRecord> concurrentRepeat = members.getFirst().getMember().swap(request);
    int messageCount = 0;
    for (; !swap.isDone(); messageCount++) {
      sendMessages(members.get(messageCount % 3).getMember(), 1, 100);
      Thread.sleep(1);
    }

    assertThat(swap.get().state()).isEqualTo(SwapRecord.State.COMPLETED);
    assertThat(initiator.getStatus().modules()).containsExactly(SWIM, DIRECT, PAXOS);
    assertThat(concurrentRepeat.get()).isEqualTo(swap.get());
    assertThat(initiator.swap(request).get()).isEqualTo(swap.get());
    assertThat(initiator.swap(SwapRequest.rollback()).get().state())
        .isEqualTo(SwapRecord.State.COMPLETED);
    assertThat(initiator.getStatus().modules()).isEqualTo(initialModules);
    assertSameDeliveries(members, messageCount);
  }

  @Test
  void defectiveRequestsEndWithTheCause() {
    Member member = group.startMembers(2).getFirst().getMember();
    Artifact corruptJar = new Artifact(new byte[100]);
    SwapRequest jarSwap = SwapRequest.of(corruptJar.selectModule(ModuleKind.TOTAL_ORDER, "new"));
    ModuleSpec oversized = SWIM.withParameters(Map.of("name", "x".repeat(100_000)));

    assertOutcome(member, jarSwap, SwapRecord.State.REJECTED, "neither attached nor retained");
    assertOutcome(member, jarSwap.withArtifacts(corruptJar), SwapRecord.State.ABORTED, "jar");
    assertOutcome(member, SwapRequest.of(oversized), SwapRecord.State.REJECTED, "the limit is");
  }

  @Test
  void groupWithCredentialsRequiresAnOperatorSignature(@TempDir Path directory) {
    Baton.createCredentials(directory, LocalGroup.NAME);
    group.settings = builder -> builder.credentials(Credentials.inDirectory(directory, "member"));
    Member member = group.startMembers(2).getLast().getMember();
    SwapRequest request = SwapRequest.of(SWIM);

    assertOutcome(member, request, SwapRecord.State.REJECTED, "sign");
    SwapRequest signed =
        Credentials.inDirectory(directory, "operator").sign(LocalGroup.NAME, request);
    SwapRecord swap = member.swap(signed).join();
    assertThat(swap.state()).isEqualTo(SwapRecord.State.COMPLETED);
    assertThat(swap.requester()).contains("operator");
  }

  @Test
  void signedRequestCannotRunAgainAfterItHasLeftTheHistory(@TempDir Path directory) {
    Baton.createCredentials(directory, LocalGroup.NAME);
    group.settings = builder -> builder.credentials(Credentials.inDirectory(directory, "member"));
    Credentials operator = Credentials.inDirectory(directory, "operator");
    Member member = group.startMembers(1).getFirst().getMember();
    SwapRequest first = operator.sign(LocalGroup.NAME, SwapRequest.of(DIRECT).asDryRun());
    assertOutcome(member, first, SwapRecord.State.VALIDATED, "");

    ModuleSpec missing = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "missing");
    for (int i = 0; i < 128; i++) {
      SwapRequest failing = operator.sign(LocalGroup.NAME, SwapRequest.of(missing).asDryRun());
      assertOutcome(member, failing, SwapRecord.State.ABORTED, "missing");
    }

    assertOutcome(member, first, SwapRecord.State.REJECTED, "older than the swap history");
  }

  @Test
  void memberWithAWrongClockAbortsNoSwap() {
    Member initiator = group.startMembers(2).getFirst().getMember();
    group.addMemberWithLoader(
        (config, credentials) -> new FastClockLoader(new JarModuleLoader(config, credentials)));

    assertOutcome(initiator, SwapRequest.of(SWIM), SwapRecord.State.COMPLETED, "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handlerThatBlocksOnAllNodesIsAbandonedAndRolledBack(boolean sharesMemory) throws Exception {
    if (!sharesMemory) {
      group.settings = builder -> builder.disableSecurity().disableSharedMemory();
    }
    List<RecordingApplication> members = group.startMembers(3);
    Member sender = members.getLast().getMember();
    assertOutcome(sender, SwapRequest.of(BlockingSequencer.SPEC), SwapRecord.State.COMPLETED, "");
    waitUntil(() -> members.stream().allMatch(it -> hasSwap(it, SwapRecord.State.COMPLETED)));

    BlockingSequencer.release = new CompletableFuture<>();
    try {
      sendMessages(sender, 1000, 100);
      waitUntil(() -> members.stream().allMatch(it -> hasSwap(it, SwapRecord.State.ROLLED_BACK)));
      sendMessages(sender, 1000, 100);
      assertSameDeliveries(members, 2000);
    } finally {
      BlockingSequencer.release.complete(null);
    }

    // The abandoned threads resume now, and must not touch their members.
    sendMessages(sender, 1000, 100);
    assertSameDeliveries(members, 3000);
    // In a single node, only the delegate and its successor have run the module.
    assertThat(members)
        .filteredOn(it -> it.getMember().getStatus().counters().get("threads_abandoned") > 0)
        .hasSize(sharesMemory ? 2 : 3)
        .contains(members.getFirst());
    for (RecordingApplication member : members) {
      MemberStatus status = member.getMember().getStatus();
      assertThat(status.modules()).doesNotContain(BlockingSequencer.SPEC);
      assertThat(status.departures()).isEmpty();
    }
  }

  private static boolean hasSwap(RecordingApplication member, SwapRecord.State state) {
    return member.swaps.stream().anyMatch(swap -> swap.state() == state);
  }

  private static void assertOutcome(
      Member member, SwapRequest request, SwapRecord.State state, String reason) {
    SwapRecord swap = member.swap(request).join();
    assertThat(swap.state()).as(swap.reason()).isEqualTo(state);
    assertThat(swap.reason()).contains(reason);
  }
}
