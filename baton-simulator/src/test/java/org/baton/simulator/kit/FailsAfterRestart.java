package org.baton.simulator.kit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;

/** An order module whose instance throws once its member has started one with another leader. */
final class FailsAfterRestart implements ModuleFactory {
  private final Map<Peer, Peer> latestLeadersByMember = new HashMap<>();
  private final Set<Peer> failedMembers = new HashSet<>();
  private int handlerCountAfterFault;

  private final class Instance implements ProtocolModule {
    private final Roster roster;
    private final ProtocolModule sequencer;
    private final Timer timer;

    Instance(ModuleContext context, Roster roster, Parameters parameters) {
      this.roster = roster;
      this.sequencer = TurnPassingOrder.FACTORY.create(context, roster, parameters);
      this.timer = new Timer(context, this::checkLeader);
    }

    @Override
    public void start() {
      sequencer.start();
      checkLeader();
    }

    private void checkLeader() {
      if (failedMembers.contains(roster.getSelf())) {
        handlerCountAfterFault++;
      }
      if (!roster.getLeader().equals(latestLeadersByMember.get(roster.getSelf()))) {
        failedMembers.add(roster.getSelf());
        throw new IllegalStateException("planted exception");
      }
      timer.schedule(MILLISECONDS.toNanos(1));
    }
  }

  /** Counts the timer handlers that ran on a member after any of its instances had thrown. */
  int getHandlerCountAfterFault() {
    return handlerCountAfterFault;
  }

  @Override
  public ModuleDescription describe() {
    return new ModuleDescription(ModuleKind.TOTAL_ORDER, "fails-after-restart", 32);
  }

  @Override
  public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    latestLeadersByMember.put(roster.getSelf(), roster.getLeader());
    return new Instance(context, roster, parameters);
  }
}
