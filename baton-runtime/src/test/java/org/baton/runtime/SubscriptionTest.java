package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.runtime.LocalGroup.TIMEOUT;
import static org.baton.runtime.LocalGroup.assertSameDeliveries;
import static org.baton.runtime.LocalGroup.sendMessages;
import static org.baton.runtime.LocalGroup.waitForView;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.api.SubscriberConfig;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionException.Reason;
import org.baton.api.SubscriptionStart;
import org.baton.core.assembly.ManagedMember;
import org.baton.transport.AdminConnection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Subscribers on real sockets with TLS. Closing a member stands for a crash. */
class SubscriptionTest extends GroupTestBase {
  @TempDir static Path temporaryDirectory;

  private final List<Subscription> subscriptions = new ArrayList<>();
  private Path directory;
  private Optional<Credentials> credentials;
  private List<RecordingApplication> members;

  private static final class PositionRecorder extends RecordingApplication {
    volatile MessagePosition position;

    @Override
    public void onMessage(Message message) {
      position = message.position();
      super.onMessage(message);
    }
  }

  @BeforeEach
  void createCredentials() throws IOException {
    directory = Files.createTempDirectory(temporaryDirectory, "group");
    Baton.createCredentials(directory, LocalGroup.NAME);
    credentials = Optional.of(Credentials.inDirectory(directory, "subscriber"));
    group.dataRoot = directory;
    group.settings = builder -> builder.credentials(Credentials.inDirectory(directory, "member"));
  }

  @AfterEach
  void closeSubscriptions() {
    subscriptions.forEach(Subscription::close);
    waitUntil(
        () ->
            Thread.getAllStackTraces().keySet().stream()
                .noneMatch(thread -> thread.getName().endsWith("-risk")));
  }

  @Test
  void continuesThroughACrashOfItsSourceAndARestartOfTheGroup() throws Exception {
    members = new ArrayList<>(group.startMembers(4));
    send(1000);
    var subscriber = new PositionRecorder();
    Subscription subscription = subscribe(SubscriptionStart.oldest(), subscriber);
    assertSameDeliveries(List.of(members.getFirst(), subscriber), 1000);
    MessagePosition position = subscriber.position;

    RecordingApplication source = findSource(subscription);
    members.remove(source);
    source.getMember().close();
    send(1000);
    waitForView(members);
    waitUntil(() -> members.getFirst().view.equals(subscriber.view));
    members.parallelStream().forEach(it -> it.getMember().close());
    members.add(source);
    members = members.stream().map(group::restartMember).toList();
    waitForView(members);
    send(1000);

    assertSameDeliveries(List.of(members.getFirst(), subscriber), 3000);
    assertThat(subscriber.restart.recoveredIndex()).isEqualTo(2000);
    var resumed = new RecordingApplication();
    subscribe(SubscriptionStart.after(MessagePosition.parse(position + "\n")), resumed);
    waitUntil(() -> resumed.getDeliveryCount() == 2000);
    assertThat(resumed.getDeliveries()).isEqualTo(subscriber.getDeliveries().subList(1000, 3000));
    assertThat(resumed.restart).isEqualTo(subscriber.restart);
  }

  @Test
  void liveSubscriberReadsNoDiskAndABlockedOneOnlyLags() throws Exception {
    members = group.startMembers(3);
    send(10);
    var release = new CompletableFuture<Void>();
    var blocked =
        new RecordingApplication() {
          @Override
          public void onMessage(Message message) {
            release.join();
            super.onMessage(message);
          }
        };
    waitUntil(() -> members.stream().allMatch(it -> it.getDeliveryCount() == 10));
    Subscription subscription = subscribe(SubscriptionStart.live(), blocked);
    subscription.whenStarted().get();
    var source = (ManagedMember) findSource(subscription).getMember();

    send(5000);

    waitUntil(() -> source.getSubscriberLags().equals(Map.of("risk", 5000L)));
    release.complete(null);
    waitUntil(() -> source.getSubscriberLags().equals(Map.of("risk", 0L)));
    assertThat(blocked.getDeliveries())
        .isEqualTo(members.getFirst().getDeliveries().subList(10, 5010));
    assertThat(subscription.getStatus().consumedIndex()).isEqualTo(5010);
    assertThat(source.getStatus().counters())
        .containsEntry("subscribers", 1L)
        .containsEntry("subscriber_disk_bytes", 0L);
  }

  @Test
  void badStartOrCredentialEndsTheSubscriptionWithItsReason() throws Exception {
    members =
        group.startMembers(3, PositionRecorder::new).stream()
            .<RecordingApplication>map(it -> it)
            .toList();
    send(10);
    waitUntil(() -> members.getFirst().getDeliveryCount() == 10);
    MessagePosition last = ((PositionRecorder) members.getFirst()).position;
    Subscription future = subscribe(SubscriptionStart.atIndex(12), _ -> {});
    Subscription foreign =
        subscribe(SubscriptionStart.after(new MessagePosition(7, 1, 7, 5)), _ -> {});
    Subscription abandoned =
        subscribe(SubscriptionStart.after(new MessagePosition(last.groupId(), 1, 7, 5)), _ -> {});
    Subscription throwing =
        subscribe(
            SubscriptionStart.atIndex(10),
            _ -> {
              throw new ArithmeticException();
            });

    assertThat(awaitFailure(future, Reason.INDEX_IN_FUTURE).getIndex()).isEqualTo(10);
    assertThat(future.whenStarted()).isCompletedExceptionally();
    awaitFailure(foreign, Reason.OTHER_GROUP);
    awaitFailure(abandoned, Reason.HISTORY_ABANDONED);
    assertThat(awaitFailure(throwing, Reason.FAILED)).hasCauseInstanceOf(ArithmeticException.class);
    assertThat(subscribe(SubscriptionStart.atIndex(11), _ -> {}).whenStarted())
        .succeedsWithin(TIMEOUT);
    Baton.createCredentials(directory.resolve("other"), LocalGroup.NAME);
    credentials = Optional.of(Credentials.inDirectory(directory.resolve("other"), "subscriber"));
    assertThat(awaitFailure(subscribe(SubscriptionStart.live(), _ -> {}), Reason.REFUSED))
        .hasMessageContaining("the TLS handshake failed");
    credentials = Optional.empty();
    assertThat(awaitFailure(subscribe(SubscriptionStart.live(), _ -> {}), Reason.REFUSED))
        .hasMessageContaining("the member requires TLS");
  }

  @Test
  void subscriberCredentialNeitherOperatesNorJoins() {
    String address = group.startMembers(1).getFirst().getMember().getSelf().address();

    assertThatThrownBy(
            () -> AdminConnection.connect(address, LocalGroup.NAME, credentials, TIMEOUT))
        .hasMessageContaining("lacks the operator role");
    MemberConfig config =
        MemberConfig.builder(LocalGroup.NAME, "127.0.0.1:0")
            .credentials(credentials.orElseThrow())
            .memoryOnly()
            .seeds(List.of(address))
            .build();
    assertThatThrownBy(() -> Baton.join(config, _ -> {})).hasMessageContaining("member role");
  }

  @Test
  void trimmedHistoryIsANamedErrorWithTheOldestIndex() throws Exception {
    credentials = Optional.empty();
    group.settings =
        builder ->
            builder
                .disableSecurity()
                .snapshotIntervalBytes(20_000)
                .historyAge(Duration.ZERO)
                .historyBytes(0);
    members = group.startMembers(3);
    for (int round = 0; round < 10; round++) {
      send(500);
    }
    var subscriber = new RecordingApplication();
    waitUntil(
        () -> {
          send(500);
          try (Subscription probe = subscribe(SubscriptionStart.atIndex(1), _ -> {})) {
            return probe.whenStarted().handle((_, failure) -> failure != null).get();
          }
        });

    long oldestIndex =
        awaitFailure(subscribe(SubscriptionStart.atIndex(1), _ -> {}), Reason.HISTORY_TRIMMED)
            .getIndex();
    subscribe(SubscriptionStart.oldest(), subscriber);

    send(1);
    waitUntil(() -> subscriber.getDeliveryCount() > 0);
    assertThat(oldestIndex).isGreaterThan(1);
    assertThat(subscriber.getDeliveries().getFirst().index()).isGreaterThanOrEqualTo(oldestIndex);
  }

  @Test
  void memoryOnlyGroupHasNoSubscribers() {
    group.dataRoot = null;
    members = group.startMembers(1);

    assertThat(awaitFailure(subscribe(SubscriptionStart.live(), _ -> {}), Reason.UNSUPPORTED))
        .hasMessageContaining("memory-only");
  }

  private Subscription subscribe(SubscriptionStart start, Application application) {
    List<String> seeds = List.of(members.getLast().getMember().getSelf().address());
    subscriptions.add(
        Baton.subscribe(
            new SubscriberConfig(LocalGroup.NAME, "risk", seeds, credentials), start, application));
    return subscriptions.getLast();
  }

  private RecordingApplication findSource(Subscription subscription) {
    waitUntil(() -> subscription.getStatus().source().isPresent());
    String address = subscription.getStatus().source().orElseThrow();
    return members.stream()
        .filter(it -> it.getMember().getSelf().address().equals(address))
        .findAny()
        .orElseThrow();
  }

  private void send(int count) throws InterruptedException {
    Member sender = members.getFirst().getMember();
    long sequence = sendMessages(sender, count, 100);
    waitUntil(() -> sender.getAcceptedSequence() == sequence);
  }

  private static SubscriptionException awaitFailure(Subscription subscription, Reason reason) {
    var failure =
        (SubscriptionException)
            assertThat(subscription.whenTerminated())
                .failsWithin(TIMEOUT)
                .withThrowableOfType(ExecutionException.class)
                .actual()
                .getCause();
    assertThat(failure.getReason()).as("the reason of %s", failure).isEqualTo(reason);
    return failure;
  }
}
