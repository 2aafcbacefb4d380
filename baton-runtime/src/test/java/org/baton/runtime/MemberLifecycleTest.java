package org.baton.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.baton.runtime.LocalGroup.TIMEOUT;
import static org.baton.runtime.LocalGroup.blockUntil;
import static org.baton.runtime.LocalGroup.sendMessages;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.api.View;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The threads and futures of a member, from its first callback to its last. */
class MemberLifecycleTest extends GroupTestBase {
  @ParameterizedTest
  @EnumSource(names = {"CLOSED", "FAILED"})
  void leaverThatDropsItsBacklogDoesNotEndAsLeft(Termination.Cause expectedCause) throws Exception {
    var release = new CompletableFuture<Void>();
    Member remaining = group.startMembers(2).getFirst().getMember();
    RecordingApplication leaver =
        group.addMember(
            new RecordingApplication() {
              @Override
              public void onMessage(Message message) {
                blockUntil(release);
              }
            });
    Member member = leaver.getMember();
    sendMessages(member, 10, 10);
    CompletableFuture<Void> left = member.leave();
    waitUntil(() -> !remaining.getStatus().departures().isEmpty());

    if (expectedCause == Termination.Cause.CLOSED) {
      member.close();
      release.complete(null);
    } else {
      release.completeExceptionally(new IllegalStateException("test"));
    }

    assertThat(leaver.termination.get().cause()).isEqualTo(expectedCause);
    assertThat(member.whenTerminated().get()).isEqualTo(leaver.termination.get());
    assertThat(left)
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining(expectedCause.name());
  }

  @Test
  void pollingAFutureRetainsNothingAndNoCallerCompletesItForAnother() throws Exception {
    Member member = group.startMembers(1).getFirst().getMember();
    CompletableFuture<Termination> terminated = member.whenTerminated();

    assertThat(member.whenTerminated()).isSameAs(terminated);
    member.whenTerminated().cancel(true);
    assertThat(member.whenTerminated().orTimeout(1, MILLISECONDS)).failsWithin(TIMEOUT);

    int dependentCount = terminated.getNumberOfDependents();
    for (int i = 0; i < 100; i++) {
      assertThat(member.whenTerminated().completeOnTimeout(null, 1, MILLISECONDS).join()).isNull();
    }

    assertThat(terminated.getNumberOfDependents()).isLessThan(dependentCount + 10);
    assertThat(terminated).isNotDone();
    var timed = member.whenTerminated().orTimeout(TIMEOUT.toMillis(), MILLISECONDS);
    member.close();
    assertThat(terminated.get().cause()).isEqualTo(Termination.Cause.CLOSED);
    assertThat(timed.get()).isEqualTo(terminated.get());
  }

  @Test
  void firstViewCanWaitForASwap() {
    var swap = new CompletableFuture<SwapRecord>();
    SwapRequest request = SwapRequest.of(ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim"));

    group.addMember(
        new RecordingApplication() {
          @Override
          public void onView(View newView) {
            swap.complete(
                getMember().swap(request).orTimeout(TIMEOUT.toMillis(), MILLISECONDS).join());
          }
        });

    assertThat(swap.join().state()).isEqualTo(SwapRecord.State.COMPLETED);
  }

  @Test
  void waitForASwapBeforeTheFirstViewThrowsAndTheSwapContinues() {
    var swap = new CompletableFuture<CompletableFuture<SwapRecord>>();
    var failure = new CompletableFuture<Throwable>();
    SwapRequest request = SwapRequest.of(ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim"));
    group.startMembers(1);

    group.addMember(
        new RecordingApplication() {
          @Override
          public void restore(long index, InputStream snapshot) throws IOException {
            swap.complete(getMember().swap(request));
            failure.complete(catchThrowable(() -> swap.join().get(5, SECONDS)));
            super.restore(index, snapshot);
          }
        });

    assertThat(failure.join())
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("must not wait for the future of swap");
    assertThat(swap.join().join().state()).isEqualTo(SwapRecord.State.COMPLETED);
  }

  @Test
  void closeOnAnInterruptedThreadWaitsAndKeepsTheInterrupt() {
    group.startMembers(1);
    Member member = group.addPausableMember().getMember();
    var _ = group.pauseMember(member).completeOnTimeout(null, 300, MILLISECONDS);

    Thread.currentThread().interrupt();
    member.close();

    assertThat(Thread.interrupted()).isTrue();
    assertThat(hasThread("watchdog", member)).isFalse();
  }

  @Test
  void oneThreadRunsEveryCallbackDespiteALongTimeWithoutAMajority() throws Exception {
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    group.settings = builder -> builder.disableSecurity().disableSharedMemory();
    RecordingApplication application =
        group.addMember(
            new RecordingApplication() {
              @Override
              public void onView(View newView) {
                threads.add(Thread.currentThread());
              }

              @Override
              public void onTerminated(Termination cause) {
                threads.add(Thread.currentThread());
                super.onTerminated(cause);
              }
            });
    CompletableFuture<Void> resume = group.pauseMember(group.addPausableMember().getMember());

    Thread.sleep(11_000);
    application.getMember().close();
    resume.complete(null);

    assertThat(application.termination).succeedsWithin(TIMEOUT);
    assertThat(threads).hasSize(1);
  }

  @Test
  void nullSwapRequestFailsOnlyItsCall() {
    Member member = group.startMembers(1).getFirst().getMember();

    assertThatNullPointerException().isThrownBy(() -> member.swap(null)).withMessage("request");

    assertThat(member.multicast(new byte[1]).join()).isInstanceOf(SendResult.Accepted.class);
  }

  private static boolean hasThread(String role, Member member) {
    String name = "baton-" + role + "-" + member.getSelf();
    return Thread.getAllStackTraces().keySet().stream().anyMatch(it -> it.getName().equals(name));
  }
}
