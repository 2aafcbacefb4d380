package org.baton.consensus;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayList;
import java.util.List;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ModuleServices;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/** An interceptor that merges the proposals of each {@code delay_us}, to save messages. */
public final class ProposalBatcher implements ProtocolModule, Consensus {
  private final List<BlockId> batch = new ArrayList<>();
  private final long delayNanos;
  private final Timer timer;
  private @Nullable Consensus next;

  private ProposalBatcher(ModuleContext context, Parameters parameters) {
    this.delayNanos = MICROSECONDS.toNanos(parameters.getInt("delay_us", 1000, 0, 50_000));
    this.timer = new Timer(context, this::proposeBatch);
    context.interceptRequests(
        Consensus.SERVICE,
        successor -> {
          next = successor;
          return this;
        });
  }

  @Override
  public void propose(List<BlockId> blocks) {
    batch.addAll(blocks);
    timer.scheduleIfIdle(delayNanos);
  }

  @Override
  public void updateRoles(Roster roster) {
    requireNonNull(next).updateRoles(roster);
  }

  private void proposeBatch() {
    requireNonNull(next).propose(batch);
    batch.clear();
  }

  /** Creates the interceptor {@code proposal-batcher}. */
  public static final class Factory implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return new ModuleDescription(
          ModuleKind.TOTAL_ORDER, "proposal-batcher", AtomicBroadcast.MAX_GROUP_SIZE);
    }

    @Override
    public ModuleServices describeServices() {
      return ModuleServices.ofInterceptor(Consensus.SERVICE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new ProposalBatcher(context, parameters);
    }
  }
}
