package org.baton.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.baton.runtime.LocalGroup.assertSameDeliveries;
import static org.baton.runtime.LocalGroup.blockUntil;
import static org.baton.runtime.LocalGroup.waitForView;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.api.SendResult;
import org.baton.api.View;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Callbacks and actions that wait for the futures of their own member. */
class BlockingWaitTest extends GroupTestBase {
  private static final byte[] PAYLOAD = new byte[1];
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @Test
  void callbacksGetTheirResultsWhileTheGroupThrottlesSendersForThem() {
    var throttled = new CompletableFuture<Void>();
    class Waiter extends RecordingApplication {
      @Override
      public void onMessage(Message message) {
        if (message.index() == 1) {
          blockUntil(throttled);
          getMember().multicast(PAYLOAD).join();
          CompletableFuture.allOf(getMember().multicast(PAYLOAD)).join();
          CompletableFuture.supplyAsync(() -> List.of(getMember().multicast(PAYLOAD)))
              .join()
              .forEach(CompletableFuture::join);
        }
        super.onMessage(message);
      }
    }
    List<Waiter> members = group.startMembers(5, Waiter::new);
    Member first = members.getFirst().getMember();

    first.offer(ByteBuffer.wrap(PAYLOAD));
    waitUntil(() -> first.getStatus().counters().get("checkpoints_throttled") > 5);
    throttled.complete(null);

    assertSameDeliveries(members, 1 + 3 * members.size());
  }

  @Test
  void viewCallbacksGetTheirResultsWhileArchiveMembersAreReplaced(@TempDir Path directory) {
    class Announcer extends RecordingApplication {
      @Override
      public void onView(View newView) {
        getMember().multicast(PAYLOAD).join();
        super.onView(newView);
      }
    }
    group.dataRoot = directory;
    List<Announcer> members = new ArrayList<>(group.startMembers(5, Announcer::new));
    Member first = members.getFirst().getMember();
    waitUntil(() -> first.getStatus().archive().members().size() == 3);
    List<Peer> closedPeers = first.getStatus().archive().members().subList(0, 2);

    for (Announcer member : List.copyOf(members)) {
      if (closedPeers.contains(member.getMember().getSelf())) {
        member.getMember().close();
        members.remove(member);
      }
    }

    waitForView(members);
    assertThat(members.getFirst().getMember().multicast(PAYLOAD))
        .succeedsWithin(TIMEOUT)
        .isInstanceOf(SendResult.Accepted.class);
  }

  @Test
  void actionThatWaitsForALaterResultGetsAnExceptionWithTheThreadName() {
    assertThat(runInAction(member -> member.multicast(PAYLOAD).thenApply(String::valueOf).join()))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContainingAll("IllegalStateException", "baton-result-m1", "multicast");
  }

  @Test
  void actionThatWaitsIndirectlyMakesProgress() {
    assertThat(runInAction(member -> CompletableFuture.allOf(member.multicast(PAYLOAD)).join()))
        .succeedsWithin(TIMEOUT);
  }

  @Test
  void actionThatWaitsForAResultOfTheSameBatchMakesProgress() {
    group.startMembers(1);
    Member member = group.addPausableMember().getMember();
    CompletableFuture<Void> resume = group.pauseMember(member);
    CompletableFuture<SendResult> first = member.multicast(PAYLOAD);
    CompletableFuture<Void> result =
        first.thenRun(CompletableFuture.allOf(member.multicast(PAYLOAD))::join);
    resume.complete(null);

    assertThat(result).succeedsWithin(TIMEOUT);
  }

  @Test
  void shortActionsOfALongBatchDoNotOverlap() {
    group.startMembers(1);
    Member member = group.addPausableMember().getMember();
    CompletableFuture<Void> resume = group.pauseMember(member);
    record Action(long startNanos, long endNanos) {}
    List<CompletableFuture<Action>> futures = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      futures.add(
          member
              .multicast(PAYLOAD)
              .thenApply(
                  _ -> {
                    long startNanos = System.nanoTime();
                    new CompletableFuture<>().completeOnTimeout(true, 50, MILLISECONDS).join();
                    return new Action(startNanos, System.nanoTime());
                  }));
    }
    resume.complete(null);

    // Only an action that a stalled machine has delayed by 500 ms or more may be overtaken.
    long earliestStartNanos = Long.MIN_VALUE;
    for (CompletableFuture<Action> future : futures) {
      assertThat(future).succeedsWithin(TIMEOUT);
      Action action = future.join();
      assertThat(action.startNanos()).isGreaterThanOrEqualTo(earliestStartNanos);
      earliestStartNanos =
          Math.min(action.endNanos(), action.startNanos() + MILLISECONDS.toNanos(500));
    }
  }

  @Test
  void callbackThatWaitsForItsOwnReturnGetsAnExceptionWithTheThreadName() {
    List<Throwable> errors = new CopyOnWriteArrayList<>();
    var application =
        new RecordingApplication() {
          @Override
          public void onView(View newView) {
            errors.add(catchThrowable(getMember().whenJoined()::join));
            errors.add(catchThrowable(getMember().whenTerminated()::get));
            errors.add(catchThrowable(getMember().leave()::join));
          }
        };
    group.startMember(application, "127.0.0.1:0");

    assertThat(application.termination).succeedsWithin(TIMEOUT);
    assertThat(errors)
        .hasSize(3)
        .allSatisfy(error -> assertThat(error).hasMessageContaining("baton-delivery-m0"));
  }

  /** The pause ensures that the action is registered before the result arrives. */
  private CompletableFuture<Void> runInAction(Consumer<Member> action) {
    group.startMembers(1);
    Member member = group.addPausableMember().getMember();
    CompletableFuture<Void> resume = group.pauseMember(member);
    CompletableFuture<Void> result = member.multicast(PAYLOAD).thenRun(() -> action.accept(member));
    resume.complete(null);
    return result;
  }
}
