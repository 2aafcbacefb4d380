package org.baton.core.member.send;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.block.SealedRun;
import org.baton.core.memory.InProcessNode;
import org.baton.core.memory.InProcessNode.NodeThread;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.NodeMemory;
import org.baton.core.platform.Platform.ThreadRole;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunForwarderTest {
  private static final long SENDER_ID = 7;

  private final InProcessNode node = new InProcessNode(1024, null, () -> 0);
  private final NodeMemory delegate = node.attach(1, 1, NodeThread.NONE);
  private final NodeMemory memory = node.attach(1, SENDER_ID, NodeThread.NONE);
  private final SendQueue queue =
      new SendQueue(
          SENDER_ID, 1 << 24, () -> 0, Runnable::run, () -> ThreadRole.OTHER, this::forwardRuns);
  private final RunForwarder forwarder = new RunForwarder(queue, memory);
  private LogWriter writer = requireNonNull(delegate.tryTakeOver(0));
  private long firstSequence;

  /** A sampled message starts a run, and the samples become rare after the first messages. */
  @BeforeEach
  void passTheFirstSamples() {
    queue.open();
    while (firstSequence == 0) {
      long sequence = sendMessages(20);
      firstSequence = takeRuns().size() == 1 ? sequence + 1 : 0;
      queue.acceptUpTo(sequence, 0, 0);
    }
    writer.pollSignal();
    delegate.awaitRunSignal();
  }

  @Test
  void runGrowsUntilTheDelegateTakesIt() {
    sendMessages(3);
    assertThat(takeRuns()).containsExactly("0-2");
    sendMessages(2);
    assertThat(takeRuns()).containsExactly("3-4");
  }

  @Test
  void signalsOnlyADelegateThatAwaitsIt() {
    sendMessages(1);
    assertThat(writer.pollSignal()).isTrue();
    takeRuns();
    sendMessages(1);
    assertThat(writer.pollSignal()).isFalse();
  }

  @Test
  void repeatsUnacceptedRunsInANewTermWithTheSameBoundaries() {
    long acceptedSequence = sendMessages(1);
    takeRuns();
    sendMessages(2);
    takeRuns();
    sendMessages(2);
    queue.acceptUpTo(acceptedSequence, 0, 0);

    writer.close();
    writer = requireNonNull(delegate.tryTakeOver(1));
    assertThat(forwarder.isRetryDue()).isTrue();
    forwardRuns();
    sendMessages(1);

    assertThat(takeRuns()).containsExactly("3-4", "1-2", "3-4", "5-5");
  }

  @Test
  void retriesARunThatTheRingRefused() {
    MemberSlot slot = memory.getOwnSlot();
    for (int byteCount = 1 << 20; byteCount > 0; ) {
      byteCount /= slot.getRunRing().offer(byteCount, false, _ -> {}) ? 1 : 2;
    }
    sendMessages(2);
    assertThat(forwarder.forwardRuns()).isFalse();
    writer.drainRing(slot, slot.getRunRing(), UnpooledByteBufAllocator.DEFAULT, it -> it.release());

    assertThat(forwarder.isRetryDue()).isTrue();
    assertThat(forwarder.forwardRuns()).isTrue();
    assertThat(takeRuns()).containsExactly("0-0", "1-1");
  }

  @Test
  void delegateDoesNotExtendTheRunInItsRing() {
    sendMessages(1);
    forwarder.setSuspended(true);
    long sequence = sendMessages(1);

    assertThat(takeRuns()).containsExactly("0-0");
    assertThat(requireNonNull(queue.pollRun()).getFirstSequence()).isEqualTo(sequence);
  }

  private void forwardRuns() {
    forwarder.forwardRuns();
  }

  private long sendMessages(int count) {
    long sequence = 0;
    for (int index = 0; index < count; index++) {
      sequence = queue.offer(ByteBuffer.allocate(index));
    }
    return sequence;
  }

  /** Returns the range of each run, relative to {@link #firstSequence}. */
  private List<String> takeRuns() {
    List<String> ranges = new ArrayList<>();
    MemberSlot sender = requireNonNull(delegate.findMember(SENDER_ID));
    writer.drainRing(
        sender,
        sender.getRunRing(),
        UnpooledByteBufAllocator.DEFAULT,
        message -> {
          SealedRun run = SealedRun.readFrom(SENDER_ID, message);
          run.release();
          return ranges.add(
              (run.getFirstSequence() - firstSequence)
                  + "-"
                  + (run.getLastSequence() - firstSequence));
        });
    return ranges;
  }
}
