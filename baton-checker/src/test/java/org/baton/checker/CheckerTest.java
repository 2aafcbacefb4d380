package org.baton.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.checker.Invariant.ACCEPTED_DELIVERED;
import static org.baton.checker.Invariant.NO_DEADLOCK;
import static org.baton.checker.Invariant.NO_GAP_OR_DUPLICATE;
import static org.baton.checker.Invariant.PAYLOAD_INTEGRITY;
import static org.baton.checker.Invariant.REFUSED_NEVER_DELIVERED;
import static org.baton.checker.Invariant.SENDER_FIFO;
import static org.baton.checker.Invariant.TOTAL_ORDER;

import java.nio.ByteBuffer;
import java.util.List;
import org.baton.api.MessageId;
import org.baton.api.Refusal;
import org.baton.api.Resolution;
import org.baton.api.SwapRecord.State;
import org.baton.api.Termination;
import org.baton.checker.fixture.ScriptedGroup.Sent;
import org.baton.checker.fixture.ScriptedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests a correct run, and the invariants about messages. */
class CheckerTest extends CheckerTestBase {
  @Test
  void correctRunExercisesAndPassesEveryInvariant() {
    group.runSwap("first", State.COMPLETED, 100, 1);
    group.logFault(Fault.Kind.PAUSE, 1);
    group.advance(1000);
    group.logFault(Fault.Kind.RESUME, 1);
    Sent unknown = group.send(group.get(4), 0);
    group.kill(4);
    group.runTraffic(3500, 1);
    group.installView(group.active);
    ScriptedMember rejoined = group.restart(4, 100);
    rejoined.resolution = Resolution.NEVER_DELIVERED;
    rejoined.recorder.resolve(new MessageId(unknown.sender().id(), unknown.sequence()));
    group.partition(0, 1);
    group.runStalled(3000, group.select(0, 1), null);
    group.installView(group.active);
    group.runStalled(4000, group.select(0, 1), Refusal.NO_MAJORITY);
    group.runSwap("second", State.ABORTED, 100, 1);
    group.logFault(Fault.Kind.HEAL);
    group.select(0, 1).forEach(member -> member.terminate(Termination.Cause.EVICTED));
    group.runTraffic(30_000, 1);
    var _ = rejoined.recorder.readBarrier();

    assertThat(check())
        .hasSize(Invariant.values().length)
        .allSatisfy(
            (invariant, result) -> {
              assertThat(result.violations()).isEmpty();
              assertThat(result.notes()).isEmpty();
              // This group has no names. PlantedBugTest has bugs that only NAMED_ONCE finds.
              assertThat(result.checkedCount() > 0).isEqualTo(invariant != Invariant.NAMED_ONCE);
            });
  }

  /** Delivers two messages, in reverse order on {@code deviant}. Returns the first one's index. */
  private long reorderOn(ScriptedMember deviant) {
    Sent first = group.send(group.get(0), 0);
    Sent second = group.send(group.get(1), 0);
    deviant.callbacks.onMessage(second.withIndex(group.lastIndex + 1));
    deviant.callbacks.onMessage(first.withIndex(group.lastIndex + 2));
    group.active.remove(deviant);
    group.deliverAndAccept(List.of(first, second));
    group.active.add(deviant);
    return group.lastIndex - 1;
  }

  @Test
  void reorderingOnSurvivorNamesItsIndex() {
    long index = reorderOn(group.get(3));
    group.runTraffic(60_000, 1);
    assertOnlyViolation(TOTAL_ORDER, "first differ at index " + index);
  }

  /** The sizes cover chunks that every member retains, and chunks that only some do. */
  @ParameterizedTest
  @ValueSource(ints = {5, 24, 25, 26})
  void reorderingOfTheLastDeliveriesOfCrashedMemberIsDetected(int size) {
    startGroup(size);
    group.runTraffic(size * 20_000L, 1);
    long index = reorderOn(group.get(3));
    group.kill(3);
    group.installView(group.active);
    group.runTraffic(60_000, 1);
    assertOnlyViolation(TOTAL_ORDER, "first differ at index " + index);
  }

  @Test
  void snapshotOfDivergedStateIsDetected() {
    ScriptedMember donor = group.get(4);
    reorderOn(donor);
    group.active.remove(donor);
    group.active.addFirst(donor);
    ScriptedMember joiner = group.restart(5, 0);
    group.runTraffic(30_000, 1);
    assertViolation(TOTAL_ORDER, "member " + joiner.index + "#");
  }

  @Test
  void skippedMessageIsAGap() {
    group.deliver(group.send(group.get(0), 0), group.select(0, 1, 2, 3));
    long index = group.lastIndex;
    group.runTraffic(100, 1);
    assertViolation(NO_GAP_OR_DUPLICATE, "delivered index " + (index + 1) + " instead of " + index);
  }

  @Test
  void messageThatAllMembersDeliverTwiceIsADuplicate() {
    Sent message = group.send(group.get(0), 0);
    group.deliverAndAccept(List.of(message, message));
    assertViolation(NO_GAP_OR_DUPLICATE, "instead of " + (message.sequence() + 1));
  }

  @Test
  void messageThatOnlyACrashedMemberDeliveredViolatesUniformity() {
    group.deliver(group.send(group.get(4), 0), group.select(4));
    group.kill(4);
    assertViolation(NO_GAP_OR_DUPLICATE, "delivered index " + group.lastIndex);
    assertViolation(REFUSED_NEVER_DELIVERED, "has an unknown result and was delivered");
  }

  @Test
  void payloadThatIsCorruptOnAllMembersIsDetected() {
    Sent message = group.send(group.get(0), 0);
    message.payload().put(15, (byte) (message.payload().get(15) ^ 1));
    group.deliverAndAccept(List.of(message));
    group.runTraffic(100, 1);
    assertOnlyViolation(PAYLOAD_INTEGRITY, "differ from those sent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendDuringWhichTheSenderCrashedIsStillCompared(boolean corrupt) {
    ScriptedMember sender = group.get(4);
    ByteBuffer payload = group.createPayload(0);
    sender.duringOffer =
        () -> {
          throw new IllegalStateException("crash");
        };
    assertThatThrownBy(() -> sender.recorder.offer(payload)).hasMessage("crash");
    group.kill(4);
    group.deliver(
        new Sent(
            0, sender.getSelf(), sender.lastSequence, corrupt ? group.createPayload(0) : payload),
        group.active);
    assertThat(listViolatedInvariants())
        .isEqualTo(corrupt ? List.of(PAYLOAD_INTEGRITY) : List.of());
  }

  @Test
  void reversedMessagesOfOneSenderViolateFifo() {
    Sent first = group.send(group.get(0), 0);
    Sent second = group.send(group.get(0), 0);
    group.deliverAndAccept(List.of(second, first));
    assertViolation(SENDER_FIFO, "delivered sequence " + second.sequence());
  }

  @Test
  void sequenceNumbersAgainstTheSendOrderViolateFifo() {
    ScriptedMember sender = group.get(0);
    sender.lastSequence++;
    Sent first = group.send(sender, 0);
    sender.lastSequence -= 2;
    Sent second = group.send(sender, 0);
    sender.lastSequence++;
    group.deliverAndAccept(List.of(second, first));
    assertOnlyViolation(SENDER_FIFO, "on one thread");
  }

  @Test
  void acceptedMessageOfCrashedSenderMustBeDelivered() {
    Sent message = group.send(group.get(4), 0);
    group.get(4).acceptAll();
    group.kill(4);
    assertOnlyViolation(ACCEPTED_DELIVERED, "never delivered sequence " + message.sequence());
  }

  @Test
  void refusedMessageMustNotBeDelivered() {
    ScriptedMember sender = group.get(0);
    sender.refusal = Refusal.BACKPRESSURE;
    Sent refused = group.send(sender, 0);
    sender.refusal = null;
    group.deliverAndAccept(
        List.of(new Sent(0, refused.sender(), ++sender.lastSequence, refused.payload())));
    group.runTraffic(100, 1);
    assertViolation(REFUSED_NEVER_DELIVERED, "which no send returned");
  }

  @Test
  void wrongResolutionIsDetected() {
    group.get(0).resolution = Resolution.NEVER_DELIVERED;
    group.get(0).recorder.resolve(new MessageId(group.get(4).getSelf().id(), 1));
    assertOnlyViolation(REFUSED_NEVER_DELIVERED, "as NEVER_DELIVERED");
  }

  @Test
  void sendOfSurvivorNeedsAResult() {
    group.send(group.get(0), 0);
    assertOnlyViolation(NO_DEADLOCK, "has 1 sends without a result");
  }

  @Test
  void swapRequestOfSurvivorNeedsAResult() {
    group.requestSwap("stuck", group.get(0));
    assertOnlyViolation(NO_DEADLOCK, "requested swap stuck");
  }

  @Test
  void memberThatFailsByItselfIsReported() {
    group.active.removeLast().terminate(Termination.Cause.FAILED);
    assertOnlyViolation(NO_DEADLOCK, "failed at");
  }

  @Test
  void processThatDiesWithoutAFaultIsReported() {
    group.active.removeLast();
    group.installView(group.active);
    assertOnlyViolation(NO_DEADLOCK, "without a kill");
  }
}
