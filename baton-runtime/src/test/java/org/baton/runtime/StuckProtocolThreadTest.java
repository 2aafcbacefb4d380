package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Member;
import org.baton.api.Termination;
import org.baton.runtime.loader.JarModuleLoader;
import org.junit.jupiter.api.Test;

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
