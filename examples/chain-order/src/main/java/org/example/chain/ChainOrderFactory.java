package org.example.chain;

import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;

/** The entry point of the jar, which {@code META-INF/services} names. */
public final class ChainOrderFactory implements ModuleFactory {
  /** The leader sends to the head of every chain, which limits the size of the group. */
  private static final int MAX_GROUP_SIZE = 400;

  @Override
  public ModuleDescription describe() {
    return new ModuleDescription(ModuleKind.TOTAL_ORDER, "chain", MAX_GROUP_SIZE);
  }

  @Override
  public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    int chainLength = parameters.getInt("chain_length", 4, 1, 64);
    return new ChainOrder(context, roster, new Chains(roster, chainLength));
  }
}
