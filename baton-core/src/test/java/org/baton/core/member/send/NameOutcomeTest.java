package org.baton.core.member.send;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.NameException;
import org.baton.core.platform.Platform.ThreadRole;
import org.baton.core.slot.NameTable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The reason of a closure that the member infers from a later state of the table. */
class NameOutcomeTest {
  private static final String NAME = "gateway";
  private static final long MEMBER_ID = 7;
  private static final long OTHER_MEMBER_ID = 8;

  private final SendQueue queue =
      new SendQueue(MEMBER_ID, 1 << 20, () -> 0, Runnable::run, () -> ThreadRole.OTHER, () -> {});
  private final OwnedNames names = queue.getNames();
  private final NameTable table = new NameTable();
  private final List<String> reasons = new ArrayList<>();
  private final OwnedName name;

  NameOutcomeTest() {
    queue.open();
    names.setLevel(2);
    name =
        names.createName(
            NAME,
            new OwnedName.Listener() {
              @Override
              public void onClosed(OwnedName closed, @Nullable NameException failure) {
                reasons.add(failure == null ? "RETIRED" : failure.getReason().name());
              }
            });
    names.enqueueOpening(name, null);
  }

  /** In the gap, each of two later owners opens the name, and the first may send a number. */
  @ParameterizedTest
  @CsvSource({
    "true, 0, RETIRED",
    "true, 5, RETIRED",
    "true, 6, UNKNOWN",
    "false, 6, UNKNOWN",
    "false, 0, FENCED"
  })
  void retirementInAGapReportsOnlyWhatTheTableProves(
      boolean isRetired, long laterNumber, String expectedReason) {
    long id = openInTable(MEMBER_ID);
    names.applyOwners(table, false);
    name.offer(5, ByteBuffer.allocate(1));
    table.tryAdvance(id, 5);
    names.applyAcceptance(table, 2);
    name.enqueueRetirement(null);

    if (isRetired) {
      table.tryRetire(id);
    }
    long laterId = openInTable(OTHER_MEMBER_ID);
    if (laterNumber > 0) {
      table.tryAdvance(laterId, laterNumber);
    }
    openInTable(OTHER_MEMBER_ID);
    names.applyOwners(table, true);

    assertThat(reasons).containsExactly(expectedReason);
  }

  @Test
  void openingWhoseSuccessorRetiresBeforeTheAcceptanceIsFenced() {
    openInTable(MEMBER_ID);
    long laterId = openInTable(OTHER_MEMBER_ID);
    names.applyOwners(table, false);
    table.tryRetire(laterId);
    names.applyOwners(table, false);

    names.applyAcceptance(table, 1);

    assertThat(reasons).containsExactly("FENCED");
  }

  private long openInTable(long memberId) {
    return requireNonNull(table.tryOpen(NAME, memberId, 1)).id();
  }
}
