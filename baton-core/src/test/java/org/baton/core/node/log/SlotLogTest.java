package org.baton.core.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.baton.core.slot.Position;
import org.baton.core.slot.RunSequence;
import org.baton.core.slot.Slot;
import org.baton.spi.service.Round;
import org.junit.jupiter.api.Test;

class SlotLogTest {
  private static final Round BASE = Round.firstOf(0);
  private static final Round FIRST = Round.firstOf(1);
  private static final Round SECOND = new Round(1, 1, 0, 7);
  private static final Round THIRD = new Round(1, 2, 0, 8);

  private final SlotLog log = new SlotLog(new Position(BASE, 0));

  @Test
  void chainOfALaterRoundReplacesAConflictingSuffix() {
    merge(createChain(FIRST, FIRST, FIRST), 0);

    merge(createChain(FIRST, SECOND), 0);

    assertThat(log.getLast()).isEqualTo(new Position(SECOND, 2));
  }

  @Test
  void chainOfAnEarlierRoundIsIgnoredHoweverLong() {
    merge(createChain(FIRST, SECOND), 0);

    assertThat(merge(createChain(FIRST, FIRST, FIRST, FIRST), 0)).isEmpty();
  }

  @Test
  void decidedSlotsOfAnEarlierRoundReplaceUndecidedOnes() {
    merge(createChain(FIRST, SECOND), 0);

    merge(createChain(FIRST, FIRST), 2);

    assertThat(log.getLast()).isEqualTo(new Position(FIRST, 2));
  }

  @Test
  void slotWithoutItsPredecessorIsNotAppended() {
    merge(createChain(FIRST), 0);

    assertThat(merge(createChain(SECOND, SECOND).subList(1, 2), 0)).isEmpty();
  }

  @Test
  void decisionAppliesOnlyToTheSameChain() {
    merge(createChain(FIRST, FIRST), 0);

    assertThat(log.decide(new Position(SECOND, 2), 0)).isFalse();
    assertThat(log.decide(new Position(THIRD, 9), 0)).isFalse();
    assertThat(log.decide(new Position(FIRST, 9), 0)).isTrue();
    assertThat(log.getDecidedIndex()).isEqualTo(2);
  }

  @Test
  void truncationWithdrawsHeldSlots() {
    merge(createChain(FIRST, FIRST, FIRST), 0);
    log.holdNextSlot(_ -> true);
    log.holdNextSlot(_ -> true);

    merge(createChain(FIRST, SECOND), 0);

    assertThat(log.getHeld()).isEqualTo(new Position(FIRST, 1));
  }

  @Test
  void chainForAnEarlierEpochEndsAtItsBoundary() {
    merge(createChain(FIRST, FIRST, Round.firstOf(2)), 0);
    log.decide(log.getLast(), 0);

    LogMessage.Chain chain = log.readChain(1, 1);

    assertThat(chain.slots()).extracting(Slot::index).containsExactly(1L, 2L);
    assertThat(chain.decision()).isEqualTo(new Position(FIRST, 2));
  }

  @Test
  void skipKeepsTheSlotsThatFollowItsTarget() {
    merge(createChain(FIRST, FIRST, SECOND), 0);

    log.skipTo(new Position(FIRST, 2));

    assertThat(log.getDecided()).isEqualTo(new Position(FIRST, 2));
    assertThat(log.getHeld()).isEqualTo(new Position(FIRST, 2));
    assertThat(log.takeFirstUnsavedIndex(true)).isEqualTo(3);
    assertThat(log.getLast()).isEqualTo(new Position(SECOND, 3));
  }

  @Test
  void compactedSlotsStillRepairAnotherLog() {
    List<Slot> chain = createChain(FIRST, FIRST, SECOND);
    merge(chain, 0);

    chain.forEach(slot -> log.compact(slot.index()));

    assertThat(log.readChain(FIRST.epoch(), 1).slots()).isEqualTo(chain);
    assertThat(log.contains(new Position(SECOND, 2))).isFalse();
  }

  @Test
  void skipDiscardsAConflictingChain() {
    merge(createChain(FIRST, FIRST, FIRST), 0);

    log.skipTo(new Position(SECOND, 2));

    assertThat(log.getLast()).isEqualTo(new Position(SECOND, 2));
    assertThat(log.find(3)).isNull();
  }

  private List<Slot> merge(List<Slot> chain, long decidedIndex) {
    return log.merge(chain, chain.getLast().getPosition(), decidedIndex);
  }

  private static List<Slot> createChain(Round... rounds) {
    List<Slot> slots = new ArrayList<>();
    for (int i = 0; i < rounds.length; i++) {
      slots.add(
          new Slot(
              rounds[i],
              i + 1,
              i == 0 ? BASE : rounds[i - 1],
              1,
              RunSequence.EMPTY,
              List.of(),
              1,
              0,
              0));
    }
    return slots;
  }
}
