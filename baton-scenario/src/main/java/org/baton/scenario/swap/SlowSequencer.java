package org.baton.scenario.swap;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.List;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.Clock;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Timer;

/**
 * A sequencer that holds each block for {@code delay_ms} without declaring it, once its instance is
 * {@code onset_ms} old. An onset after the end of the trial leaves it to the probation.
 */
final class SlowSequencer implements ProtocolModule, Agreement {
  private record HeldBlock(RunRange runs, long dueNanos) {}

  private final long delayNanos;
  private final Clock clock;
  private final Timer timer;
  private final Agreement.Events output;
  private final ArrayDeque<HeldBlock> heldBlocks = new ArrayDeque<>();
  private long onsetNanos;

  SlowSequencer(ModuleContext context, Parameters parameters) {
    this.delayNanos = MILLISECONDS.toNanos(parameters.getInt("delay_ms", 50, 0, 1000));
    this.onsetNanos = MILLISECONDS.toNanos(parameters.getInt("onset_ms", 0, 0, 600_000));
    this.clock = context.require(Clock.SERVICE);
    this.timer = new Timer(context, this::outputDueBlocks);
    this.output = context.getNotifier(Agreement.SERVICE);
    context.provide(Agreement.SERVICE, this);
  }

  @Override
  public void start() {
    onsetNanos += clock.getNanos();
  }

  @Override
  public void offerBlock(BlockHeader block) {
    long nowNanos = clock.getNanos();
    long dueNanos = nowNanos < onsetNanos ? nowNanos : nowNanos + delayNanos;
    heldBlocks.add(new HeldBlock(RunRange.ofBlock(block.getId()), dueNanos));
    outputDueBlocks();
  }

  private void outputDueBlocks() {
    while (!heldBlocks.isEmpty() && heldBlocks.element().dueNanos() <= clock.getNanos()) {
      output.onAgreed(List.of(heldBlocks.remove().runs()));
    }
    if (!heldBlocks.isEmpty()) {
      timer.schedule(heldBlocks.element().dueNanos() - clock.getNanos());
    }
  }
}
