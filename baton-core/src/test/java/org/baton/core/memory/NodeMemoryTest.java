package org.baton.core.memory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.UncheckedIOException;
import java.nio.BufferOverflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.baton.core.memory.InProcessNode.NodeThread;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeMemoryTest {
  private static final int CHUNK_BYTES = 1024;

  private final AtomicLong hostNanos = new AtomicLong(1);
  private final InProcessNode node = new InProcessNode(CHUNK_BYTES, null, hostNanos::get);
  private final NodeMemory first = attach(1);
  private final NodeMemory second = attach(2);
  private final LogWriter writer = requireNonNull(first.tryTakeOver(0));
  private final LogReader reader = requireNonNull(second.openReader());

  @Test
  void commitPublishesRecordsOfEverySizeAtOnce() {
    List<Integer> sizes = List.of(0, 1, 8, 1000, 1001, 5000, 3, 1000, 0);
    sizes.forEach(size -> appendRecord(writer, size, size));
    assertThat(readTypes(writer)).isEqualTo(sizes);
    assertThat(reader.refresh(Long.MAX_VALUE)).isTrue();
    assertThat(readTypes(reader)).isEmpty();

    assertThat(writer.commit()).isTrue();

    assertThat(reader.refresh(Long.MAX_VALUE)).isTrue();
    assertThat(readTypes(reader)).isEqualTo(sizes);
  }

  @Test
  void deposedWriterPublishesNothingAndDamagesNothing() {
    writer.setCheckpoint(appendRecord(writer, 1, 100));
    writer.commit();
    appendRecord(writer, 2, 100);

    LogWriter successor = requireNonNull(second.tryTakeOver(1));
    appendRecord(successor, 3, 200);
    appendRecord(writer, 4, 3000);
    appendRecord(successor, 5, 3000);

    assertThat(writer.commit()).isFalse();
    assertThat(successor.commit()).isTrue();
    assertThat(attach(3).tryTakeOver(1)).isNull();
    assertThat(first.getState()).isEqualTo(new NodeState(2, 2, 0, 0, 0, successor.getEnd()));
    reader.refresh(Long.MAX_VALUE);
    assertThat(readTypes(reader)).containsExactly(1, 3, 5);
    reader.close();
    appendAndTruncate(successor, 1000);
    assertThat(readTypes(writer)).containsExactly(2, 4);
  }

  @Test
  void promptAnswersDuringCallbacksOnASharedCoreLowerTheWakeUpDelayGradually() {
    answerWakeUpAfter(16_000, 16);
    second.setDelivering(true);

    assertThat(answerWakeUpAfter(100, 16)).isEqualTo(15_000);
    assertThat(answerWakeUpAfter(20_000, 16)).isEqualTo(20_000);
    assertThat(answerWakeUpAfter(5000, 1)).isEqualTo(5000);
    second.setDelivering(false);
    assertThat(answerWakeUpAfter(100, 16)).isEqualTo(100);
  }

  private long answerWakeUpAfter(long delayNanos, int membersPerCore) {
    writer.wakeFollowers();
    hostNanos.addAndGet(delayNanos);
    second.answerWakeUp(membersPerCore);
    return second.getOwnSlot().getWakeUpDelayNanos();
  }

  @Test
  void lateFillOfADeposedWriterDamagesNothing() {
    List<Runnable> worker = new ArrayList<>();
    long position = writer.append(1, 900, _ -> {});
    CompletableFuture<?> fill = writer.fillAsync(position, body -> body.put((byte) 7), worker::add);
    appendRecord(writer, 2, 3000);
    writer.commit();
    reader.close();
    LogWriter successor = requireNonNull(second.tryTakeOver(1));
    appendAndTruncate(successor, 1000);
    List<Integer> types = Collections.nCopies(50, 3);
    types.forEach(type -> appendRecord(successor, type, 500));

    worker.forEach(Runnable::run);

    assertThat(fill).isCompleted();
    assertThat(writer.read(position).get(0)).isEqualTo((byte) 7);
    assertThat(readTypes(successor)).isEqualTo(types);
  }

  /** A freezer can leave a thread in the futex's queue after its timeout. */
  @Test
  void waitingThreadCountsOnlyUntilItsHeartbeatIsOverdue() {
    var clock = new AtomicLong();
    var task = new AtomicReference<LongSupplier>(() -> 0);
    var host = new InProcessNode(CHUNK_BYTES, null, clock::get);
    NodeMemory delegate = host.attach(1, 1, InProcessNode.NodeThread.NONE);
    NodeMemory follower =
        host.attach(
            1,
            2,
            new InProcessNode.NodeThread() {
              @Override
              public void start(LongSupplier nodeThreadTask) {
                task.set(nodeThreadTask);
              }

              @Override
              public boolean isWaiting() {
                return true;
              }
            });
    MemberSlot slot = requireNonNull(delegate.findMember(2));

    clock.set(MILLISECONDS.toNanos(100));
    assertThat(slot.isWaitingWithHeartbeat()).isTrue();
    clock.set(MILLISECONDS.toNanos(121));
    assertThat(slot.isWaitingWithHeartbeat()).as("frozen").isFalse();

    follower.setHeartbeatEnabled(false);
    var _ = requireNonNull(task.get()).getAsLong();
    assertThat(slot.isWaitingWithHeartbeat()).as("with a stuck protocol thread").isFalse();

    follower.setHeartbeatEnabled(true);
    var _ = requireNonNull(task.get()).getAsLong();
    assertThat(slot.isWaitingWithHeartbeat()).isTrue();
  }

  @Test
  void closeCancelsAFillThatHasNotStarted() {
    List<Runnable> worker = new ArrayList<>();
    List<ByteBuffer> bodies = new ArrayList<>();
    CompletableFuture<?> fill =
        writer.fillAsync(writer.append(1, 900, _ -> {}), bodies::add, worker::add);

    writer.close();
    worker.forEach(Runnable::run);

    assertThat(fill).isCompleted();
    assertThat(bodies).isEmpty();
  }

  /** The simulator ends a process at a step, which closes its memory on the calling thread. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void takeoverEndsIfItsMemoryClosesDuringALostRace() {
    var action = new AtomicReference<Runnable>(() -> {});
    NodeMemory third =
        node.attach(
            1,
            3,
            new InProcessNode.NodeThread() {
              @Override
              public void onStep() {
                action.getAndSet(() -> {}).run();
              }
            });
    action.set(
        () -> {
          appendRecord(writer, 1, 100);
          writer.commit();
          third.close();
        });

    assertThat(third.tryTakeOver(1)).isNull();
    assertThat(writer.isDeposed()).isFalse();
  }

  @Test
  void stoppedReaderKeepsItsRecordsAndPinsNoOthers() {
    appendRecord(writer, 1, 3000);
    writer.commit();
    reader.refresh(Long.MAX_VALUE);
    second.close();

    appendAndTruncate(writer, 1000);

    assertThat(reader.refresh(Long.MAX_VALUE)).isFalse();
    assertThat(readTypes(reader)).containsExactly(1);
    assertThat(node.countStoredBytes()).isLessThan(8 * CHUNK_BYTES);
    assertThat(first.tryPinRecords(0, reader.getEnd())).isNull();
  }

  @Test
  void logIsAllocatedForTheSecondMemberOnly() {
    var lone = new InProcessNode(CHUNK_BYTES, null, () -> 0);
    lone.setLogCapacityBytes(0);
    NodeMemory creator = lone.attach(1, 1, NodeThread.NONE);
    assertThatThrownBy(() -> lone.attach(1, 2, NodeThread.NONE))
        .hasMessageContaining("no memory for a log");
    lone.setLogCapacityBytes(20 * CHUNK_BYTES);
    assertThat(creator.getLogCapacityBytes()).isZero();

    lone.attach(1, 3, NodeThread.NONE);

    assertThat(creator.getLogCapacityBytes()).isEqualTo(20 * CHUNK_BYTES);
  }

  @Test
  void laggingReaderPinsOnlyTheRecordsThatItHasAskedFor() {
    node.setLogCapacityBytes(40 * CHUNK_BYTES);
    fillChunks(Reserve.NONE);
    writer.commit();

    assertThat(reader.refresh(2 * CHUNK_BYTES - 100)).isTrue();
    writer.truncate(writer.getEnd());
    writer.commit();

    assertThat(fillChunks(Reserve.NONE)).isBetween(29, 30);
    assertThat(readTypes(reader)).containsExactly(1, 1);
    assertThat(reader.refresh(Long.MAX_VALUE)).isFalse();
  }

  @Test
  void overrunReaderContinuesAtTheFloor() {
    appendAndTruncate(writer, 100);
    appendRecord(writer, 1, 700);
    writer.setFloor(appendRecord(writer, 2, 700));
    writer.commit();
    assertThat(reader.refresh(Long.MAX_VALUE)).isFalse();

    reader.skipToEnd();
    appendRecord(writer, 3, 700);
    writer.commit();

    assertThat(reader.refresh(Long.MAX_VALUE)).isTrue();
    assertThat(readTypes(reader)).containsExactly(2, 3);
  }

  @Test
  void pinnedRecordOutlastsManyPassesOfTheLog() {
    node.setLogCapacityBytes(16 * CHUNK_BYTES);
    long position = appendRecord(writer, 7, 700);
    writer.commit();
    reader.refresh(Long.MAX_VALUE);
    ByteBuffer body = reader.read(position);
    assertThat(second.tryPinRecords(position, reader.getEnd())).isNotNull();
    reader.close();

    appendAndTruncate(writer, 100);

    assertThat(body).isEqualTo(ByteBuffer.wrap(createBody(7, 700)));
  }

  @Test
  void stoppedWriterPinsOnlyItsLastChunk() {
    node.setLogCapacityBytes(40 * CHUNK_BYTES);
    for (int i = 0; i < 30; i++) {
      appendRecord(writer, i, 900);
    }
    writer.commit();

    LogWriter successor = requireNonNull(second.tryTakeOver(1));
    successor.truncate(appendRecord(successor, 1, 900));
    appendAndTruncate(successor, 10);

    assertThat(successor.measureSpace().usableBytes())
        .isBetween(30L * CHUNK_BYTES, 31L * CHUNK_BYTES);
  }

  @Test
  void exhaustedMemoryRefusesOptionalRecordsFirst() {
    reader.close();
    node.setLogCapacityBytes(40 * CHUNK_BYTES);
    node.setSpareBytes(0);

    assertThat(Stream.of(Reserve.values()).map(this::fillChunks)).containsExactly(32, 0, 8);
    assertThatThrownBy(() -> appendRecord(writer, 5, 8))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("no space for a record of 8 bytes");

    writer.truncate(writer.getEnd());
    writer.commit();
    assertThat(writer.tryAppend(6, 8, Reserve.NONE, _ -> {})).isPositive();
  }

  @Test
  void requiredRecordExtendsAnExhaustedLogButRaisesNoLimit() {
    node.setLogCapacityBytes(40 * CHUNK_BYTES);
    Stream.of(Reserve.values()).forEach(this::fillChunks);

    long position = appendRecord(writer, 5, 8);
    writer.commit();

    assertThat(reader.refresh(Long.MAX_VALUE)).isTrue();
    assertThat(reader.getType(position)).isEqualTo(5);
    LogSpace space = requireNonNull(second.tryTakeOver(1)).measureSpace();
    assertThat(space.extensionBytes()).isPositive();
    assertThat(space.usableBytes()).isEqualTo(32L * CHUNK_BYTES);
  }

  @Test
  void optionalRecordDoesNotShareAReservedChunk() {
    node.setLogCapacityBytes(40 * CHUNK_BYTES);
    fillChunks(Reserve.NONE);
    appendRecord(writer, 3, 8);

    assertThat(writer.tryAppend(4, 8, Reserve.NONE, _ -> {})).isEqualTo(NodeMemory.NO_POSITION);
  }

  @Test
  void usableSpaceExcludesThePinsOfOverrunMembers() {
    node.setLogCapacityBytes(108 * CHUNK_BYTES);
    for (int i = 0; i < 30; i++) {
      appendRecord(writer, i, 1000);
    }
    writer.commit();
    reader.refresh(Long.MAX_VALUE);
    assertThat(writer.measureSpace().usableBytes()).isEqualTo(100 * CHUNK_BYTES);

    appendAndTruncate(writer, 10);

    assertThat(writer.measureSpace().usableBytes()).isBetween(69L * CHUNK_BYTES, 70L * CHUNK_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1001, 2008, 2009, 3024, 3025, 5000})
  void recordIsSplitOverFreeChunksThatAreNotConsecutive(int byteCount) {
    pinEveryOtherChunk();
    byte[] body = new byte[byteCount];
    new Random(1).nextBytes(body);

    long position = writer.tryAppend(7, byteCount, Reserve.NONE, buffer -> buffer.put(body));
    long nextPosition = appendRecord(writer, 8, 10);
    writer.commit();

    assertThat(position).isPositive();
    LogReader splitReader = requireNonNull(attach(20).openReader());
    splitReader.skipToEnd();
    appendAndTruncate(writer, 100);
    assertThat(splitReader.getType(position)).isEqualTo(7);
    assertThat(splitReader.read(position)).isEqualTo(ByteBuffer.wrap(body));
    assertThat(splitReader.getNextPosition(position)).isEqualTo(nextPosition);
    assertThat(splitReader.read(nextPosition)).isEqualTo(ByteBuffer.wrap(createBody(8, 10)));
  }

  @Test
  void splitRecordCanBeFilledLater() {
    pinEveryOtherChunk();
    long position = writer.tryAppend(7, 3000, Reserve.NONE, _ -> {});

    writer.fillAsync(position, body -> body.put(createBody(7, 3000)), Runnable::run).join();

    assertThat(writer.read(position)).isEqualTo(ByteBuffer.wrap(createBody(7, 3000)));
  }

  /** Leaves eight free chunks beyond the reserve. */
  private void pinEveryOtherChunk() {
    reader.close();
    node.setLogCapacityBytes(24 * CHUNK_BYTES);
    for (int index = 0; index < 8; index++) {
      appendRecord(writer, 1, 1000);
      long position = appendRecord(writer, 1, 1000);
      writer.commit();
      assertThat(attach(3 + index).tryPinRecords(position + 500, position + 508)).isNotNull();
    }
    writer.truncate(writer.getEnd());
    writer.commit();
  }

  private int fillChunks(Reserve reserve) {
    int chunkCount = 0;
    while (writer.tryAppend(1, 1000, reserve, body -> body.put(createBody(1, 1000)))
        != NodeMemory.NO_POSITION) {
      chunkCount++;
    }
    return chunkCount;
  }

  @Test
  void recordWhoseBodyThrowsIsNotAppended() {
    appendRecord(writer, 1, 10);
    assertThatThrownBy(() -> writer.append(2, 2000, body -> body.put(new byte[2001])))
        .isInstanceOf(BufferOverflowException.class);
    appendRecord(writer, 3, 10);
    appendRecord(writer, 4, 2000);
    writer.commit();

    reader.refresh(Long.MAX_VALUE);
    assertThat(readTypes(reader)).containsExactly(1, 3, 4);
  }

  @Test
  void ringKeepsOrderAcrossWrapsAndServesOnlyTheCurrentTerm() {
    MemberSlot sender = requireNonNull(first.findMember(2));
    int offeredCount = 0;
    for (int polledCount = 0; polledCount < 20; polledCount++) {
      while (offerMessage(createBody(offeredCount, 900_001))) {
        offeredCount++;
      }
      assertThat(pollMessage(writer, sender)).isEqualTo(createBody(polledCount, 900_001));
    }

    LogWriter successor = requireNonNull(attach(3).tryTakeOver(1));

    assertThat(pollMessage(writer, sender)).isNull();
    assertThat(pollMessage(successor, sender)).isEqualTo(createBody(20, 900_001));
  }

  @Test
  void sealBetweenTheCopyAndTheCommitOfAnExtensionExcludesIt() {
    List<Runnable> steps = new ArrayList<>();
    NodeThread thread =
        new NodeThread() {
          @Override
          public void onWritten(int byteCount) {
            steps.forEach(Runnable::run);
          }
        };
    MessageRing ring = node.attach(1, 3, thread).getOwnSlot().getRunRing();
    MemberSlot sender = requireNonNull(first.findMember(3));
    ring.offer(1, true, body -> body.put((byte) 1));
    assertThat(ring.tryExtend(new byte[] {0, 2}, 1, 1)).isTrue();

    steps.add(sender.getRunRing()::seal);
    assertThat(ring.tryExtend(new byte[] {3}, 0, 1)).isFalse();
    steps.clear();
    ring.offer(1, false, body -> body.put((byte) 3));

    assertThat(ring.tryExtend(new byte[] {4}, 0, 1)).isFalse();
    assertThat(pollMessage(writer, sender)).containsExactly(1, 2);
    assertThat(pollMessage(writer, sender)).containsExactly(3);
  }

  @Test
  void terminatingMemberAcknowledgesNothingAlthoughItsThreadWaits() {
    NodeThread waitingThread =
        new NodeThread() {
          @Override
          public boolean isWaiting() {
            return true;
          }
        };
    NodeMemory third = node.attach(1, 3, waitingThread);
    MemberSlot slot = requireNonNull(first.findMember(3));
    assertThat(slot.isWaiting()).isTrue();

    third.stopAcknowledging();

    assertThat(slot.isWaiting()).isFalse();
    assertThat(slot.hasRunSince(-1)).isFalse();
  }

  @Test
  void nextOwnerOfASlotIsNotMistakenForThePreviousOne() {
    MemberSlot previous = requireNonNull(first.findMember(2));
    second.publishReport(new byte[] {1});
    offerMessage(new byte[] {2});
    assertThat(previous.hasRunSince(-1)).isTrue();
    assertThat(previous.readReport()).containsExactly(1);
    second.close();
    reader.close();
    assertThat(first.hasOtherMembers()).isFalse();

    NodeMemory third = attach(3);
    second.publishReport(new byte[] {4});

    MemberSlot next = requireNonNull(first.findMember(3));
    assertThat(first.findMember(2)).isNull();
    assertThat(next.readReport()).isNull();
    assertThat(pollMessage(writer, next)).isNull();
    third.publishReport(new byte[] {3});
    third.getOwnSlot().getRunRing().offer(0, false, _ -> {});
    assertThat(previous.isAlive()).isFalse();
    assertThat(previous.hasRunSince(-1)).isFalse();
    assertThat(previous.readReport()).isNull();
    assertThat(pollMessage(writer, previous)).isNull();
  }

  private NodeMemory attach(long memberId) {
    return node.attach(1, memberId, NodeThread.NONE);
  }

  private boolean offerMessage(byte[] message) {
    return second.getOwnSlot().getRunRing().offer(message.length, true, body -> body.put(message));
  }

  private static byte @Nullable [] pollMessage(LogWriter consumer, MemberSlot sender) {
    List<byte[]> messages = new ArrayList<>();
    consumer.drainRing(
        sender,
        sender.getRunRing(),
        UnpooledByteBufAllocator.DEFAULT,
        message -> {
          messages.add(ByteBufUtil.getBytes(message));
          message.release();
          return false;
        });
    return messages.isEmpty() ? null : messages.getFirst();
  }

  private static void appendAndTruncate(LogWriter target, int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      target.truncate(appendRecord(target, 100 + i, 700));
      assertThat(target.commit()).isTrue();
    }
  }

  private static long appendRecord(LogWriter target, int type, int byteCount) {
    return target.append(type, createBody(type, byteCount));
  }

  private static byte[] createBody(int type, int byteCount) {
    byte[] body = new byte[byteCount];
    Arrays.fill(body, (byte) type);
    return body;
  }

  /** Also checks each body. */
  private static List<Integer> readTypes(LogView view) {
    List<Integer> types = new ArrayList<>();
    for (long position = view.getStart();
        position < view.getEnd();
        position = view.getNextPosition(position)) {
      types.add(view.getType(position));
      ByteBuffer body = view.read(position);
      assertThat(body).isEqualTo(ByteBuffer.wrap(createBody(types.getLast(), body.remaining())));
    }
    return types;
  }
}
