package org.baton.core.member.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Compression;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.platform.Network;
import org.baton.core.platform.Platform;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;
import org.baton.core.state.GroupState;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.service.BlockId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each slot has ten messages, and a fifth of {@code retentionBytes}. */
class MemoryHistoryTest {
  private static final Peer SELF = new Peer(1, "self", "host", "host:1");
  private static final int SLOT_BYTES = 1 << 20;
  private static final MemberConfig CONFIG =
      MemberConfig.builder("group", SELF.address())
          .memoryOnly()
          .disableSecurity()
          .sendBufferBytes(2 * SLOT_BYTES)
          .retentionBytes(5L * SLOT_BYTES)
          .build();
  private static final GroupState STATE = GroupState.found(SELF, CONFIG.modules());
  private static final ByteBufAllocator ALLOCATOR = UnpooledByteBufAllocator.DEFAULT;

  private final MemoryHistory history =
      new MemoryHistory(
          new LocalMember(SELF, CONFIG, false, createPlatform(), new Counters()), () -> true);

  @AfterEach
  void closeHistory() {
    history.close();
  }

  @Test
  void readStartsAtTheSlotWithTheIndexAndEndsAtTheLastSlot() throws IOException {
    appendSlots(1, 2, 3, 4);

    assertThat(readSlots(HistoryStart.atIndex(20), 3)).containsExactly(2L, 3L);
    assertThat(readSlots(HistoryStart.atIndex(21), 3)).containsExactly(3L);
    assertThat(readSlots(HistoryStart.atIndex(41), 9)).isEmpty();
  }

  @Test
  void readNeverCrossesSlotsThatTheKeeperHasSkipped() throws IOException {
    appendSlots(1, 2, 4);

    assertThat(readSlots(HistoryStart.after(ArchivePosition.ORIGIN), 4)).containsExactly(1L, 2L);
    assertThat(readSlots(HistoryStart.after(new ArchivePosition(2, 20)), 4)).isEmpty();
    assertThat(readSlots(HistoryStart.after(new ArchivePosition(3, 30)), 4)).containsExactly(4L);
  }

  @Test
  void oldestSlotsGiveWayAtRetentionBytes() throws IOException {
    appendSlots(1, 2, 3, 4, 5, 6);

    assertThat(history.getKeptBytes()).isBetween(4L * SLOT_BYTES, CONFIG.retentionBytes());
    assertThat(readSlots(HistoryStart.atIndex(20), 6)).isEmpty();
    assertThat(readSlots(HistoryStart.atIndex(21), 6)).containsExactly(3L, 4L, 5L, 6L);
  }

  @Test
  void slotsThatEveryMemberHasConsumedAreFreed() throws IOException {
    appendSlots(1, 2, 3);

    history.releaseEntries(2);

    assertThat(history.getKeptBytes()).isLessThan(2L * SLOT_BYTES);
    assertThat(readSlots(HistoryStart.atIndex(21), 3)).containsExactly(3L);
  }

  private void appendSlots(long... slotIndexes) {
    for (long slotIndex : slotIndexes) {
      long lastIndex = 10 * slotIndex;
      var run = new Block.RunHeader(SELF.id(), lastIndex - 9, 10, SLOT_BYTES, 0);
      Block block =
          Block.assemble(
              new BlockId(1, slotIndex),
              List.of(run),
              Compression.NONE,
              ByteBuffer.allocate(SLOT_BYTES));
      var slot =
          new ExecutedSlot(
              slotIndex,
              lastIndex - 9,
              lastIndex,
              0,
              List.of(),
              List.of(new ExecutedSlot.DeliveredRun(SELF, block, 0)),
              List.of(),
              List.of(),
              false);
      history.append(new ArchivePosition(slotIndex - 1, lastIndex - 10), new LogEntry(slot, STATE));
    }
  }

  private List<Long> readSlots(HistoryStart start, long lastSlot) throws IOException {
    var reply = new ByteArrayOutputStream();
    var request =
        new HistoryRequest.Entries(new Generation(0, 0), start, lastSlot, Integer.MAX_VALUE);
    List<HistoryEntry> entries = new ArrayList<>();
    if (history.exportEntries(request, new DataOutputStream(reply))) {
      try (var batch =
          new EntryBatch(new ByteArrayInputStream(reply.toByteArray(), 1, reply.size()), start)) {
        batch.readEntries(entries, ALLOCATOR, 0);
      }
    }
    entries.forEach(HistoryEntry::release);
    return entries.stream().map(it -> it.position().slotIndex()).toList();
  }

  /** Returns a platform that has only a stopped clock and an allocator. */
  private static Platform createPlatform() {
    ClassLoader loader = Platform.class.getClassLoader();
    Object network =
        Proxy.newProxyInstance(loader, new Class<?>[] {Network.class}, (_, _, _) -> ALLOCATOR);
    return (Platform)
        Proxy.newProxyInstance(
            loader,
            new Class<?>[] {Platform.class},
            (_, method, _) -> method.getReturnType() == long.class ? 0L : network);
  }
}
