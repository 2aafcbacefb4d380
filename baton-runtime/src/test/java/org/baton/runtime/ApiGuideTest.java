package org.baton.runtime;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.MessageId;
import org.baton.api.MessagePosition;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.NamedSendResult;
import org.baton.api.NamedSender;
import org.baton.api.Refusal;
import org.baton.api.SendResult;
import org.baton.api.Snapshot;
import org.baton.api.SubscriberConfig;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionStart;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the samples of docs/api.md. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApiGuideTest {
  private static final int ORDER_BYTES = Long.BYTES;

  static final class Total implements Application {
    final AtomicLong sum = new AtomicLong();

    @Override
    public void onMessage(Message message) {
      sum.addAndGet(message.payload().getLong());
    }

    @Override
    public Snapshot takeSnapshot() {
      long copy = sum.get();
      return output -> new DataOutputStream(output).writeLong(copy);
    }

    @Override
    public void restore(long index, InputStream snapshot) throws IOException {
      sum.set(new DataInputStream(snapshot).readLong());
    }
  }

  @Test
  void samplesRun(@TempDir Path directory) throws Exception {
    Total founderTotal = new Total();
    Total joinerTotal = new Total();

    // Once, when the group is installed:
    Baton.createCredentials(directory, "orders");
    Baton.authorizeFounding(directory.resolve("first"));

    MemberConfig.Builder settings =
        MemberConfig.builder("orders", "127.0.0.1:0")
            .credentials(Credentials.inDirectory(directory, "member"));

    settings.dataDirectory(directory.resolve("first"));
    Member founder = Baton.found(settings.build(), founderTotal);
    List<String> seeds = List.of(founder.getSelf().address());
    settings.dataDirectory(directory.resolve("second"));
    Member member = Baton.join(settings.seeds(seeds).build(), joinerTotal);
    member.whenJoined().get();

    try (founder;
        member) {
      ByteBuffer payload = ByteBuffer.allocate(8).putLong(0, 21);
      String outcome =
          switch (member.multicast(payload).get()) {
            case SendResult.Accepted(MessageId id) -> "accepted as number " + id.sequence();
            case SendResult.Refused(Refusal reason) -> "safe to send again: " + reason;
            case SendResult.Unknown(MessageId id) -> "resolve " + id + " after rejoining";
          };
      assertThat(outcome).isEqualTo("accepted as number 1");

      long sequence;
      while ((sequence = member.offer(payload)) == Refusal.BACKPRESSURE.code()) {
        member.awaitCapacity(payload.remaining(), Duration.ofSeconds(1));
      }
      assertThat(sequence).isEqualTo(2);

      SwapRequest request = SwapRequest.of(ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos"));
      Credentials operator = Credentials.inDirectory(directory, "operator");
      SwapRecord swap = member.swap(operator.sign("orders", request)).get();
      assertThat(swap.state()).isEqualTo(SwapRecord.State.COMPLETED);

      AtomicLong auditedSum = new AtomicLong();
      AtomicReference<MessagePosition> resumePosition = new AtomicReference<>();
      Credentials readOnly = Credentials.inDirectory(directory, "subscriber");
      SubscriberConfig config = new SubscriberConfig("orders", "audit", seeds, readOnly);
      Subscription subscription =
          Baton.subscribe(
              config,
              SubscriptionStart.oldest(),
              message -> {
                auditedSum.addAndGet(message.payload().getLong());
                resumePosition.set(message.position());
              });
      subscription.whenStarted().get();
      waitUntil(() -> auditedSum.get() == 42);
      subscription.close();
      assertThat(resumePosition.get().index()).isEqualTo(2);

      Path logPath = Files.write(directory.resolve("orders.log"), new byte[2 * ORDER_BYTES]);
      try (FileChannel log = FileChannel.open(logPath, READ, WRITE)) {
        assertThat(sendLog(member, log).getLast().get()).isEqualTo(new NamedSendResult.Accepted(2));
        assertNumbersAreGuarded(member);
        assertThatThrownBy(() -> sendLog(member, log)).hasMessageContaining("lacks orders");
      }

      member.leave().get();
      assertThat(joinerTotal.sum).hasValue(42);
      waitUntil(() -> founderTotal.sum.get() == 42);
    }
  }

  /** The sample of docs/named-senders.md. */
  private static List<CompletableFuture<NamedSendResult>> sendLog(Member member, FileChannel log)
      throws Exception {
    List<CompletableFuture<NamedSendResult>> results = new ArrayList<>();

    NamedSender sender = member.openSender("gateway-7").get();
    long orderCount = log.size() / ORDER_BYTES; // log is a FileChannel
    log.force(false);
    if (sender.getAcceptedNumber() > orderCount) {
      throw new IllegalStateException("the log lacks orders that the group has accepted");
    }
    for (long number = sender.getAcceptedNumber() + 1; number <= orderCount; number++) {
      results.add(sender.send(number, readOrder(log, number)));
    }
    return results;
  }

  private static ByteBuffer readOrder(FileChannel log, long number) throws IOException {
    ByteBuffer order = ByteBuffer.allocate(ORDER_BYTES);
    assertThat(log.read(order, (number - 1) * ORDER_BYTES)).isEqualTo(ORDER_BYTES);
    return order.flip();
  }

  private static void assertNumbersAreGuarded(Member member) throws Exception {
    NamedSender sender = member.openSender("gateway-7").get();
    assertThat(sender.offer(5, ByteBuffer.allocate(8))).isEqualTo(5);
    assertThat(sender.offer(4, ByteBuffer.allocate(8))).isEqualTo(Refusal.OUT_OF_ORDER.code());
    assertThat(member.openSender("gateway-7").get().getAcceptedNumber()).isEqualTo(5);
    assertThat(sender.isFenced()).isTrue();
  }
}
