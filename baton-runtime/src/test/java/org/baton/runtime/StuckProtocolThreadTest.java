package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Member;
import org.baton.api.Termination;
import org.baton.runtime.loader.JarModuleLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StuckProtocolThreadTest extends GroupTestBase {
  @Test
  void protocolThreadThatEndsTerminatesItsMember() {
    RecordingApplication founder = group.addMember(new RecordingApplication());
    RecordingApplication other = group.addMember(new RecordingApplication());
    Member failing = group.addPausableMember().getMember();

    group.executeOnProtocolThread(
        failing,
        () -> {
          throw new OutOfMemoryError("planted");
        });

    assertThat(failing.whenTerminated())
        .succeedsWithin(Duration.ofSeconds(60))
        .isEqualTo(
            new Termination(Termination.Cause.FAILED, "java.lang.OutOfMemoryError: planted"));
    LocalGroup.waitForView(List.of(founder, other));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberLearnsOfItsEvictionWhileItsProtocolThreadIsStuck(boolean isDelegate) {
    RecordingApplication founder = group.addMember(new RecordingApplication());
    RecordingApplication stuck = group.addMemberWithLoader(JarModuleLoader::new);
    if (isDelegate) {
      founder.getMember().leave().join();
    }
    group.addMember(new RecordingApplication());
    group.addMember(new RecordingApplication());

    CompletableFuture<Void> resume = group.pauseMember(stuck.getMember());
    try {
      var result = stuck.getMember().multicast(ByteBuffer.allocate(1));

      assertThat(stuck.termination)
          .succeedsWithin(Duration.ofSeconds(60))
          .returns(Termination.Cause.EVICTED, Termination::cause)
          .returns(false, Termination::shouldRejoin);
      assertThat(result).succeedsWithin(Duration.ofSeconds(60));
    } finally {
      resume.complete(null);
    }
  }

  @Test
  void stuckDelegateIsReplacedAndEvictedAlthoughItsNodeThreadRuns() throws Exception {
    RecordingApplication founder = group.addMember(new RecordingApplication());
    RecordingApplication stuck = group.addMemberWithLoader(JarModuleLoader::new);
    founder.getMember().leave().join();
    List<RecordingApplication> followers =
        List.of(
            group.addMember(new RecordingApplication()),
            group.addMember(new RecordingApplication()));
    assertThat(stuck.getMember().getStatus().roles().coordinators())
        .containsExactly(stuck.getMember().getSelf());

    CompletableFuture<Void> resume = group.pauseMember(stuck.getMember());
    try {
      LocalGroup.sendMessages(followers.getLast().getMember(), 10, 100);
      LocalGroup.waitForView(followers);
      LocalGroup.assertSameDeliveries(followers, 10);
    } finally {
      resume.complete(null);
    }

    assertThat(stuck.termination.get().cause()).isEqualTo(Termination.Cause.EVICTED);
  }
}
