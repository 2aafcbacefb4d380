package org.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRecord.State;
import org.baton.api.SwapRequest;
import org.baton.spi.codec.Codec;
import org.junit.jupiter.api.Test;

class SwapHistoryTest {
  private final List<SwapProposal> proposals = new ArrayList<>();
  private ModuleSpec module = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "order");
  private SwapHistory history = SwapHistory.EMPTY;

  @Test
  void noSignedRequestStartsTwiceInAnyOrderOfExpiries() {
    Random random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      addRequest(random.nextBoolean() ? State.COMPLETED : State.ABORTED, 1 + random.nextInt(500));
    }

    assertThat(history.entries()).hasSize(SwapHistory.MAX_CHANGES + SwapHistory.MAX_OTHER_ENTRIES);
    assertThat(proposals).allMatch(proposal -> history.findRecord(proposal, 0).isPresent());
  }

  @Test
  void signerWhoseClockIsAheadDoesNotBlockOthers() {
    addRequest(State.ABORTED, 1_000_000);
    for (int expiryMillis = 1; expiryMillis < 1000; expiryMillis++) {
      addRequest(State.ABORTED, expiryMillis);
    }

    assertThat(history.findRecord(createProposal(1000), 0)).isEmpty();
  }

  @Test
  void manyRequestsOfASignerWhoseClockIsAheadDoNotBlockOthers() {
    for (int i = 0; i <= SwapHistory.MAX_OTHER_ENTRIES; i++) {
      addRequest(State.ABORTED, 1_000_000);
    }

    assertThat(history.findRecord(createProposal(1000), 0)).isEmpty();
  }

  @Test
  void mergedExpiriesRejectEveryRepeatButNoOtherClock() {
    for (int i = 0; i < 2000; i++) {
      addRequest(State.ABORTED, (i < 200 ? 1 : 80_000_000) + 1000L * i);
    }

    assertThat(proposals).allMatch(proposal -> history.findRecord(proposal, 0).isPresent());
    assertThat(history.findRecord(createProposal(300_000), 0)).isEmpty();
    assertThat(Codec.of(SwapHistory.class).encode(history).length).isLessThan(16_000);
  }

  @Test
  void noUnsignedRequestStartsTwice() {
    for (int i = 0; i < 2 * SwapHistory.MAX_CHANGES; i++) {
      addRequest(State.COMPLETED, SwapProposal.UNSIGNED);
    }

    assertThat(proposals).allMatch(proposal -> history.findRecord(proposal, 0).isPresent());
    assertThat(history.findRecord(createProposal(SwapProposal.UNSIGNED), 0)).isEmpty();
  }

  @Test
  void onlySignedRequestsStartOnceNoDigestFits() {
    history = new SwapHistory(List.of(), 0, Collections.nCopies(SwapHistory.MAX_ID_DIGESTS, 0L));

    assertThat(history.findRecord(createProposal(SwapProposal.UNSIGNED), 0))
        .map(SwapRecord::state)
        .contains(State.REJECTED);
    assertThat(history.findRecord(createProposal(1), 0)).isEmpty();
  }

  @Test
  void automaticRollbackLeavesTheHistoryInItsTurn() {
    for (int i = 1; i <= 2 * SwapHistory.MAX_CHANGES; i++) {
      if (i % 100 == 0) {
        addRequest(State.ROLLED_BACK, SwapProposal.UNSIGNED);
      } else {
        addRequest(State.COMPLETED, i);
      }
    }

    assertThat(history.listRecords())
        .map(SwapRecord::id)
        .isEqualTo(proposals.stream().skip(SwapHistory.MAX_CHANGES).map(SwapProposal::id).toList());
  }

  @Test
  void pendingRequestIsNeverForgotten() {
    addRequest(State.PREPARING, 1);
    for (int i = 0; i < 2 * SwapHistory.MAX_OTHER_ENTRIES; i++) {
      addRequest(State.REJECTED, 2);
    }

    assertThat(history.listRecords().getFirst().state()).isEqualTo(State.PREPARING);
  }

  @Test
  void largeRequestsShortenTheHistory() {
    int parameterBytes = 12_000;
    module = module.withParameters(Map.of("name", "x".repeat(parameterBytes)));
    for (int i = 0; i < 200; i++) {
      addRequest(State.COMPLETED, 1);
    }

    assertThat(Codec.of(SwapHistory.class).encode(history).length)
        .isLessThan(SwapHistory.MAX_CATEGORY_BYTES + 2 * parameterBytes);
  }

  private SwapProposal createProposal(long expiryMillis) {
    String id = "swap-" + proposals.size();
    return new SwapProposal(id, SwapRequest.Mode.SWAP, List.of(module), "", "", 1, expiryMillis);
  }

  private void addRequest(State state, long expiryMillis) {
    SwapProposal proposal = createProposal(expiryMillis);
    proposals.add(proposal);
    SwapRecord swap = new SwapRecord(proposal.id(), "", proposal.modules(), state, 0, "");
    history = history.addEntry(new SwapHistory.Entry(swap, proposal.mode(), expiryMillis));
  }
}
