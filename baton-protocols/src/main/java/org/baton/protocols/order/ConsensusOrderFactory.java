package org.baton.protocols.order;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicReference;
import org.baton.api.ModuleKind;
import org.baton.consensus.AtomicBroadcast;
import org.baton.consensus.CommitteeConsensus;
import org.baton.consensus.PaxosConsensus;
import org.baton.consensus.RaftConsensus;
import org.baton.protocols.BuiltInFactory;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;

/** Joins the atomic broadcast of examples/atomic-broadcast and one consensus into one module. */
public abstract class ConsensusOrderFactory extends BuiltInFactory {
  private final CommitteeConsensus.Constructor constructor;

  private ConsensusOrderFactory(String name, CommitteeConsensus.Constructor constructor) {
    super(ModuleKind.TOTAL_ORDER, name, MAX_GROUP_SIZE);
    this.constructor = constructor;
  }

  /** Returns the consensus, which is the half that needs a start. */
  @Override
  public final ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    var consensus = new AtomicReference<CommitteeConsensus>();
    var _ =
        new AtomicBroadcast(
            context,
            events ->
                consensus.updateAndGet(
                    _ -> constructor.create(context, roster, parameters, events)));
    return requireNonNull(consensus.get());
  }

  /** Creates the {@code multi-paxos} module. */
  public static final class MultiPaxos extends ConsensusOrderFactory {
    public MultiPaxos() {
      super("multi-paxos", PaxosConsensus::new);
    }
  }

  /** Creates the {@code raft} module. */
  public static final class Raft extends ConsensusOrderFactory {
    public Raft() {
      super("raft", RaftConsensus::new);
    }
  }
}
