package org.baton.core.slot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Cut;
import org.baton.spi.service.RunRange;
import org.junit.jupiter.api.Test;

class RunSequenceTest {
  private static final int RUNS_PER_BLOCK = 20;

  private record RunId(BlockId block, int runIndex) {}

  @Test
  void slotsPreserveAnyOrderOfRuns() {
    Random random = new Random(1);
    for (int trial = 0; trial < 50; trial++) {
      List<RunId> runs =
          listRuns(random.longs(random.nextInt(1, 300)).toArray(), random.nextInt(1, 4));
      for (int swapCount = random.nextInt(runs.size()); swapCount > 0; swapCount--) {
        Collections.swap(runs, random.nextInt(runs.size()), random.nextInt(runs.size()));
      }
      Deque<EndorsedRuns> queue = endorseRuns(runs);

      List<RunId> decoded = new ArrayList<>();
      while (!queue.isEmpty()) {
        RunSequence sequence = RunSequence.takeFrom(queue);
        assertThat(sequence.spans())
            .hasSizeLessThanOrEqualTo(RunSequence.MAX_SPANS)
            .allMatch(span -> span.blockCount() <= span.blockOffset() + 1);
        assertThat(sequence.cut().lastBlocks()).hasSizeLessThanOrEqualTo(RunSequence.MAX_LANES);
        sequence.forEachRange(
            range ->
                IntStream.range(
                        range.firstRunIndex(), Math.min(range.endRunIndex(), RUNS_PER_BLOCK))
                    .forEach(runIndex -> decoded.add(new RunId(range.block(), runIndex))));
      }
      assertThat(decoded).isEqualTo(runs);
    }
  }

  @Test
  void consecutiveRunsOfALaneShareOneSpan() {
    assertThat(RunSequence.takeFrom(endorseRuns(listRuns(new long[] {7, 8}, 100))).spans())
        .hasSize(2);
  }

  /** At 300,000 messages/s, a slot has about two blocks from each of eight lanes. */
  @Test
  void interleavedBlocksAddAtMostEightBytesEachToTheCut() {
    List<RunId> runs = listRuns(new Random(1).longs(8).toArray(), 2);
    runs.sort(Comparator.comparingLong(run -> run.block().sequence()));
    RunSequence sequence = RunSequence.takeFrom(endorseRuns(runs));

    int cutByteCount = Codec.of(Cut.class).encode(sequence.cut()).length;
    assertThat(sequence.spans()).hasSize(16);
    assertThat(Codec.of(RunSequence.class).encode(sequence))
        .hasSizeLessThanOrEqualTo(cutByteCount + 16 * 8);
  }

  private static List<RunId> listRuns(long[] writerIds, int blocksPerLane) {
    List<RunId> runs = new ArrayList<>();
    for (long writerId : writerIds) {
      for (int index = 0; index < blocksPerLane * RUNS_PER_BLOCK; index++) {
        runs.add(
            new RunId(new BlockId(writerId, 1L + index / RUNS_PER_BLOCK), index % RUNS_PER_BLOCK));
      }
    }
    return runs;
  }

  private static Deque<EndorsedRuns> endorseRuns(List<RunId> runs) {
    return runs.stream()
        .map(
            run ->
                new EndorsedRuns(
                    RunRange.ofRun(run.block(), run.runIndex()),
                    run.runIndex() == RUNS_PER_BLOCK - 1))
        .collect(Collectors.toCollection(ArrayDeque::new));
  }
}
