package org.baton.protocols.order;

import java.util.List;
import org.baton.api.ModuleKind;
import org.baton.protocols.BuiltInFactory;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.RunRange;

/**
 * Orders blocks as they reach the leader, and sends no message. Each standby outputs its own
 * arrival order, from which it continues if it becomes the leader.
 */
public final class Sequencer implements ProtocolModule, Agreement {
  private final Agreement.Events output;

  private Sequencer(ModuleContext context) {
    this.output = context.getNotifier(Agreement.SERVICE);
    context.provide(Agreement.SERVICE, this);
  }

  @Override
  public void offerBlock(BlockHeader block) {
    output.onAgreed(List.of(RunRange.ofBlock(block.getId())));
  }

  /** Creates the {@code sequencer} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.TOTAL_ORDER, "sequencer", MAX_GROUP_SIZE);
    }

    @Override
    public boolean promisesAgreement() {
      return false;
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new Sequencer(context);
    }
  }
}
