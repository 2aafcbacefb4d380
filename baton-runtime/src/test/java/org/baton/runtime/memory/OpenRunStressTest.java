package org.baton.runtime.memory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.baton.core.block.SealedRun;
import org.baton.core.credit.SendCredit;
import org.baton.core.member.send.RunForwarder;
import org.baton.core.member.send.SendQueue;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.NodeMemory;
import org.baton.core.platform.Platform.ThreadRole;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Threads extend a follower's runs in a mapped ring, while two delegates depose each other. */
@EnabledOnOs(OS.LINUX)
class OpenRunStressTest {
  private static final long SENDER_ID = 3;
  private static final int THREAD_COUNT = 2;
  private static final UnpooledByteBufAllocator HEAP_ALLOCATOR =
      new UnpooledByteBufAllocator(false);
  private static final int MESSAGES_PER_THREAD = 200_000;

  /** A message that waits for credit extends no run. */
  private static final int MAX_UNACCEPTED_COUNT = 64;

  private final List<NodeDirectory> members = new ArrayList<>();
  private final SendQueue queue =
      new SendQueue(
          SENDER_ID, 1 << 22, () -> 0, Runnable::run, () -> ThreadRole.OTHER, this::forwardRuns);
  private @Nullable RunForwarder forwarder;
  private volatile boolean isDone;
  @TempDir Path directory;

  // Guarded by this object.
  private final Map<Long, Long> lastSequencesByFirst = new HashMap<>();
  private final Map<Long, SealedRun> heldRuns = new HashMap<>();
  private final int[] deliveredCounts = new int[THREAD_COUNT];
  private long deliveredSequence;

  @AfterEach
  void closeMembers() {
    members.forEach(NodeDirectory::close);
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void everyCopyOfARunHasTheSameMessages() throws Exception {
    NodeMemory first = addMember().createNode();
    NodeMemory second = addMember().attachToNode(1).orElseThrow();
    NodeMemory sender = addMember().attachToNode(1).orElseThrow();
    forwarder = new RunForwarder(queue, sender);
    queue.open();
    sender.setNodeThreadTask(
        () -> {
          if (requireNonNull(forwarder).isRetryDue()) {
            forwardRuns();
          }
          return MILLISECONDS.toNanos(1);
        });

    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      var delegates = new ExecutorCompletionService<Boolean>(threads);
      for (int index = 0; index < THREAD_COUNT; index++) {
        int threadIndex = index;
        threads.execute(() -> sendMessages(threadIndex));
      }
      var firstResult = delegates.submit(() -> runTerms(first), true);
      var secondResult = delegates.submit(() -> runTerms(second), true);
      try {
        delegates.take().get();
      } finally {
        isDone = true;
      }
      firstResult.get();
      secondResult.get();
    }

    assertThat(deliveredCounts).containsOnly(MESSAGES_PER_THREAD);
    assertThat(first.getState().term()).isGreaterThan(2);
    assertThat(lastSequencesByFirst).hasSizeLessThan(THREAD_COUNT * MESSAGES_PER_THREAD);
  }

  private void forwardRuns() {
    requireNonNull(forwarder).forwardRuns();
  }

  private void sendMessages(int threadIndex) {
    for (int count = 0; count < MESSAGES_PER_THREAD && !isDone; ) {
      if (queue.peekLastSequence() - queue.getAcceptedSequence() < MAX_UNACCEPTED_COUNT
          && queue.offer(createPayload(threadIndex, count)) > 0) {
        count++;
      } else {
        LockSupport.parkNanos(1);
      }
    }
  }

  private static ByteBuffer createPayload(int threadIndex, int count) {
    ByteBuffer payload = ByteBuffer.allocate(5 + count % 300).put((byte) threadIndex).putInt(count);
    while (payload.hasRemaining()) {
      payload.put((byte) count);
    }
    return payload.flip();
  }

  private void runTerms(NodeMemory memory) {
    while (!isDone) {
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MILLISECONDS.toNanos(4)));
      try (LogWriter writer = memory.tryTakeOver(memory.getState().term())) {
        while (writer != null && !writer.isDeposed() && !isDone) {
          takeRuns(writer, requireNonNull(memory.findMember(SENDER_ID)));
        }
      }
    }
  }

  private void takeRuns(LogWriter writer, MemberSlot sender) {
    writer.drainRing(
        sender,
        sender.getRunRing(),
        HEAP_ALLOCATOR,
        message -> {
          acceptRun(SealedRun.readFrom(SENDER_ID, message), writer.isDeposed());
          return true;
        });
  }

  /** Acts as the delivery filter, and grants the credit again. */
  private synchronized void acceptRun(SealedRun run, boolean isLost) {
    long lastSequence = run.getLastSequence();
    assertThat(lastSequencesByFirst.computeIfAbsent(run.getFirstSequence(), _ -> lastSequence))
        .isEqualTo(lastSequence);
    if (isLost || lastSequence <= deliveredSequence) {
      return;
    }
    heldRuns.put(run.getFirstSequence(), run);
    for (SealedRun next; (next = heldRuns.remove(deliveredSequence + 1)) != null; ) {
      verifyMessages(next);
      deliveredSequence = next.getLastSequence();
      queue.acceptUpTo(deliveredSequence, 0, 0);
      queue.applyCredit(SendCredit.INITIAL_CREDIT, deliveredSequence);
    }
    if (deliveredSequence == THREAD_COUNT * MESSAGES_PER_THREAD) {
      isDone = true;
    }
  }

  private void verifyMessages(SealedRun run) {
    ByteBuffer messages = ByteBuffer.allocate(run.getEncodedByteCount());
    run.writeTo(messages);
    messages.position(messages.limit() - run.getByteCount());
    while (messages.hasRemaining()) {
      int length = messages.getInt();
      ByteBuffer payload = messages.slice(messages.position(), length);
      int threadIndex = payload.get(0);
      assertThat(payload).isEqualTo(createPayload(threadIndex, deliveredCounts[threadIndex]++));
      messages.position(messages.position() + length);
    }
  }

  private NodeDirectory addMember() {
    members.add(
        new NodeDirectory(
            Optional.of(directory),
            64 << 20,
            members.size() + 1L,
            Thread.ofPlatform().daemon().factory(),
            new DeliveryThread(Thread.ofPlatform().daemon().factory())));
    return members.getLast();
  }
}
