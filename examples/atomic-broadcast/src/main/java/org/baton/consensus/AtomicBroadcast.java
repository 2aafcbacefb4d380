package org.baton.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ModuleServices;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Cut;
import org.baton.spi.service.RunRange;

/**
 * Orders blocks as {@link Consensus} decides them.
 *
 * <p>It needs no code for a swap of the provider: the new one elects a leader, which proposes all
 * unreleased blocks again. The stack skips those that it has already ordered.
 */
public final class AtomicBroadcast implements ProtocolModule, Agreement, Consensus.Events {
  static final int MAX_GROUP_SIZE = 1000;

  private final List<BlockId> unreleasedBlocks = new ArrayList<>();
  private final Agreement.Events output;
  private final Consensus consensus;

  /** {@code connector} returns the consensus that notifies its argument. */
  public AtomicBroadcast(ModuleContext context, Function<Consensus.Events, Consensus> connector) {
    this.output = context.getNotifier(Agreement.SERVICE);
    this.consensus = connector.apply(this);
    context.provide(Agreement.SERVICE, this);
  }

  @Override
  public void offerBlock(BlockHeader block) {
    unreleasedBlocks.add(block.getId());
    consensus.propose(List.of(block.getId()));
  }

  @Override
  public void releaseBlocks(Cut cut) {
    unreleasedBlocks.removeIf(cut::contains);
  }

  @Override
  public void updateRoles(Roster roster) {
    consensus.updateRoles(roster);
  }

  @Override
  public void onDecided(List<BlockId> blocks) {
    output.onAgreed(blocks.stream().map(RunRange::ofBlock).toList());
  }

  @Override
  public void onElected() {
    consensus.propose(List.copyOf(unreleasedBlocks));
  }

  @Override
  public void onCommitteeLost() {
    output.onRestartRequired();
  }

  /** Creates the main module {@code atomic-broadcast}. */
  public static final class Factory implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return new ModuleDescription(ModuleKind.TOTAL_ORDER, "atomic-broadcast", MAX_GROUP_SIZE);
    }

    @Override
    public ModuleServices describeServices() {
      return ModuleServices.ofMainModule(Consensus.SERVICE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new AtomicBroadcast(
          context,
          events -> {
            context.subscribe(Consensus.SERVICE, events);
            return context.require(Consensus.SERVICE);
          });
    }
  }
}
