package org.baton.core.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.baton.core.state.Command;
import org.baton.core.state.RankSet;
import org.baton.spi.Listener;
import org.baton.spi.service.Clock;
import org.junit.jupiter.api.Test;

final class CommandPoolTest {
  private final CommandPool pool =
      new CommandPool(
          new Clock() {
            @Override
            public long getNanos() {
              return 0;
            }

            @Override
            public void schedule(long deadlineNanos, Listener<Alarm> listener) {
              throw new UnsupportedOperationException();
            }
          });

  @Test
  void keepsARepeatedApprovalOnce() {
    Command approval = createApproval(RankSet.of(IntStream.range(0, 1024).toArray()));

    pool.add(approval);
    pool.add(approval);

    assertThat(pool.toList())
        .containsExactly(createApproval(new RankSet(Collections.nCopies(16, -1L))));
  }

  @Test
  void keepsApprovalsOfAnotherSwapPhaseOrEpochSeparate() {
    List<Command> approvals =
        List.of(
            createApproval(RankSet.of(0)),
            new Command.ApproveSwap("b", 0, 1, RankSet.of(1)),
            new Command.ApproveSwap("a", 1, 1, RankSet.of(2)),
            new Command.ApproveSwap("a", 0, 2, RankSet.of(3)));

    approvals.forEach(pool::add);

    assertThat(pool.toList()).isEqualTo(approvals);
  }

  @Test
  void approvalWithAFurtherRankIsNoRepetition() {
    Command first = createApproval(RankSet.of(1, 70));
    Command second = createApproval(RankSet.of(1, 2, 70));
    pool.add(first);
    pool.add(second);

    assertThat(second.repeats(first)).isFalse();
    assertThat(pool.toList()).contains(second);
  }

  private static Command createApproval(RankSet ranks) {
    return new Command.ApproveSwap("a", 0, 1, ranks);
  }
}
