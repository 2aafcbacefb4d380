package org.baton.protocols.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.protocols.BuiltInFactory;
import org.baton.protocols.Rosters;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Cut;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Timer;

/**
 * The coordinators take turns at ordering the blocks that have reached them, so that no single
 * member's position in the network decides the order.
 *
 * <p>A coordinator whose blocks have waited too long skips to its own next turn. The outputs can
 * then differ, in which case the leader's prevails.
 */
public final class RotatingSequencer implements ProtocolModule, Agreement {
  private static final int CHANNEL_ID = 1;

  /** How long a coordinator waits for each turn before its own. */
  private static final long TURN_TIMEOUT_NANOS = MILLISECONDS.toNanos(15);

  record Batch(long turn, List<BlockId> blocks) {}

  private final Peer self;
  private final Agreement.Events output;
  private final Channel<Batch> channel;
  private final Timer turnTimer;
  private final List<BlockId> unorderedBlocks = new ArrayList<>();
  private List<Peer> coordinators;
  private long nextTurn;

  private RotatingSequencer(ModuleContext context, Roster roster) {
    this.self = roster.getSelf();
    this.coordinators = roster.getCoordinators();
    this.output = context.getNotifier(Agreement.SERVICE);
    this.channel =
        new Channel<>(context, CHANNEL_ID, Batch.class, (_, batch) -> appendBatch(batch));
    this.turnTimer = new Timer(context, this::takeTurn);
    context.provide(Agreement.SERVICE, this);
  }

  /** A coordinator may wait for the turns of both others. */
  @Override
  public void start() {
    output.onLatencyDeclared((coordinators.size() - 1) * TURN_TIMEOUT_NANOS);
  }

  @Override
  public void offerBlock(BlockHeader block) {
    unorderedBlocks.add(block.getId());
    if (!turnTimer.isScheduled()) {
      scheduleTurn();
    }
  }

  @Override
  public void releaseBlocks(Cut cut) {
    unorderedBlocks.removeIf(cut::contains);
  }

  @Override
  public void updateRoles(Roster roster) {
    coordinators = roster.getCoordinators();
    scheduleTurn();
  }

  private void takeTurn() {
    if (needsTurn()) {
      Batch batch = new Batch(nextTurn + countPrecedingTurns(), List.copyOf(unorderedBlocks));
      channel.send(Rosters.exclude(coordinators, self.id()), batch);
      appendBatch(batch);
    }
  }

  private void appendBatch(Batch batch) {
    if (batch.turn() >= nextTurn) {
      nextTurn = batch.turn() + 1;
      unorderedBlocks.removeAll(new HashSet<>(batch.blocks()));
      output.onAgreed(batch.blocks().stream().map(RunRange::ofBlock).toList());
      scheduleTurn();
    }
  }

  private void scheduleTurn() {
    if (needsTurn()) {
      turnTimer.schedule(countPrecedingTurns() * TURN_TIMEOUT_NANOS);
    } else {
      turnTimer.cancel();
    }
  }

  private boolean needsTurn() {
    return !unorderedBlocks.isEmpty() && coordinators.contains(self);
  }

  private int countPrecedingTurns() {
    return Math.floorMod(coordinators.indexOf(self) - nextTurn, coordinators.size());
  }

  /** Creates the {@code rotating-sequencer} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.TOTAL_ORDER, "rotating-sequencer", MAX_GROUP_SIZE);
    }

    @Override
    public boolean promisesAgreement() {
      return false;
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new RotatingSequencer(context, roster);
    }
  }
}
