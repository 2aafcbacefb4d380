package org.baton.simulator.cluster;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.baton.api.Member;
import org.baton.api.NameException;
import org.baton.api.NamedSendResult;
import org.baton.api.Refusal;
import org.baton.checker.history.RecordedSender;
import org.baton.simulator.platform.SeededRandom;
import org.jspecify.annotations.Nullable;

/**
 * Gateways that take a few names from each other. Each repeats some earlier numbers, sends until it
 * learns that it is fenced, and is sometimes late to repeat a refused number.
 */
final class NamedGateways {
  private static final int NAME_COUNT = 3;
  private static final int MIN_PAYLOAD_BYTES = 16;

  private static final class Gateway {
    final SimulatedMember member;
    final RecordedSender sender;
    final int nameIndex;
    final TreeSet<Long> refusedNumbers = new TreeSet<>();
    long nextNumber;

    Gateway(SimulatedMember member, RecordedSender sender, int nameIndex, long nextNumber) {
      this.member = member;
      this.sender = sender;
      this.nameIndex = nameIndex;
      this.nextNumber = nextNumber;
    }
  }

  private final Cluster cluster;
  private final SeededRandom random;
  private final List<Gateway> gateways = new ArrayList<>();

  NamedGateways(Cluster cluster, SeededRandom random) {
    this.cluster = cluster;
    this.random = random;
  }

  void runStep(int maxBurstLength, Supplier<byte[]> payloads) {
    gateways.removeIf(gateway -> !gateway.member.isRunning());
    if (gateways.isEmpty() || random.nextBoolean(0.15)) {
      openName(random.choose(cluster.getMembers()), random.nextInt(0, NAME_COUNT - 1));
      return;
    }
    Gateway gateway = random.choose(gateways);
    if (gateway.member.canCall()) {
      for (int count = random.nextInt(1, maxBurstLength); count > 0; count--) {
        sendNext(gateway, payloads.get());
      }
      // The checker is less strict with a name that has been retired.
      if (gateway.nameIndex == 0 && random.nextBoolean(0.1)) {
        gateway.member.addRequest(
            gateway.sender.retire().whenComplete((_, failure) -> countCall("retired", failure)));
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void openName(SimulatedMember member, int nameIndex) {
    if (member.canCall()) {
      member
          .openSender("gateway-" + nameIndex)
          .whenComplete((_, failure) -> countCall("opened", failure))
          .thenAccept(
              sender -> {
                long firstNumber = Math.max(1, sender.getAcceptedNumber() + random.nextInt(-2, 1));
                gateways.add(new Gateway(member, sender, nameIndex, firstNumber));
              });
    }
  }

  private void sendNext(Gateway gateway, byte[] content) {
    long number = gateway.nextNumber;
    if (!gateway.refusedNumbers.isEmpty() && random.nextBoolean(0.8)) {
      number = gateway.refusedNumbers.removeFirst();
    } else {
      gateway.nextNumber += gateway.nameIndex == 1 ? random.nextInt(1, 3) : 1;
    }
    byte[] payload = content.length < MIN_PAYLOAD_BYTES ? new byte[MIN_PAYLOAD_BYTES] : content;
    if (random.nextBoolean(0.01)) {
      payload = new byte[Member.MAX_MESSAGE_BYTES + 1];
    }
    System.arraycopy(random.nextBytes(MIN_PAYLOAD_BYTES), 0, payload, 0, MIN_PAYLOAD_BYTES);
    ByteBuffer.wrap(payload).putLong(cluster.getWorld().getNanos());
    gateway.member.addRequest(
        gateway.sender.send(number, payload).thenAccept(result -> onResult(gateway, result)));
  }

  private void onResult(Gateway gateway, NamedSendResult result) {
    String outcome = result.getClass().getSimpleName();
    if (result instanceof NamedSendResult.Refused(long number, Refusal reason)) {
      outcome = reason.name();
      gateway.refusedNumbers.add(number);
      if (reason == Refusal.FENCED) {
        gateways.remove(gateway);
      }
    }
    cluster.getTotals().add("named_sends", outcome, 1);
  }

  private void countCall(String success, @Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    String outcome = cause instanceof NameException error ? error.getReason().name() : success;
    cluster.getTotals().add("name_requests", outcome, 1);
  }
}
