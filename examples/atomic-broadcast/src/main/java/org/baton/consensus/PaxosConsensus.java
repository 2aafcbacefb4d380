package org.baton.consensus;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;

/**
 * Multi-Paxos. The committee's members are the acceptors, and all coordinators are learners.
 *
 * <p>Ballot b belongs to the acceptor at index b modulo the committee's size. Ballot 0 is the first
 * leader's, and needs no first phase.
 */
public final class PaxosConsensus extends CommitteeConsensus {
  sealed interface Message {
    long ballot();
  }

  record Prepare(long ballot, long chosenIndex) implements Message {}

  record Promise(long ballot, long discardedIndex, List<PaxosLog.Entry> entries)
      implements Message {}

  /** Also the leader's heartbeat, and its announcement of chosen entries. */
  record Accept(long ballot, long discardedIndex, long chosenIndex, List<PaxosLog.Entry> entries)
      implements Message {}

  record Accepted(long ballot, long matchIndex) implements Message {}

  /** Tells the owner of a lower ballot that the sender has promised {@code ballot}. */
  record Reject(long ballot) implements Message {}

  private final Channel<Message> channel;
  private final PaxosLog log;
  private final Map<Peer, Promise> promises = new LinkedHashMap<>();
  private long promisedBallot;

  public PaxosConsensus(
      ModuleContext context, Roster roster, Parameters parameters, Consensus.Events events) {
    super(context, roster, parameters, events);
    this.channel = new Channel<>(context, PROTOCOL_CHANNEL_ID, Message.class, this::onMessage);
    this.log = new PaxosLog(events::onDecided);
  }

  @Override
  Peer getLeader() {
    return committee.get(Math.floorMod(promisedBallot, committee.size()));
  }

  @Override
  long getLastIndex() {
    return log.getLastIndex();
  }

  @Override
  long getDecidedIndex() {
    return log.getChosenIndex();
  }

  @Override
  void requestVotes() {
    promisedBallot =
        (promisedBallot / committee.size() + 1) * committee.size() + committee.indexOf(self);
    promises.clear();
    channel.send(committee, new Prepare(promisedBallot, log.getChosenIndex()));
  }

  @Override
  void appendValue(List<BlockId> blocks) {
    log.accept(new PaxosLog.Entry(log.getLastIndex() + 1, promisedBallot, blocks));
  }

  @Override
  void sendEntriesAfter(long index, List<Peer> destinations) {
    channel.send(
        destinations,
        new Accept(
            promisedBallot,
            log.getDiscardedIndex(),
            log.getChosenIndex(),
            log.listEntriesAfter(index)));
  }

  @Override
  void decideUpTo(long index) {
    log.learnChosen(promisedBallot, index);
  }

  private void onMessage(Peer source, Message message) {
    if (message.ballot() < promisedBallot) {
      if (message instanceof Prepare || message instanceof Accept) {
        channel.send(source, new Reject(promisedBallot));
      }
      return;
    }
    if (message.ballot() > promisedBallot) {
      promisedBallot = message.ballot();
      becomeFollower();
    }
    switch (message) {
      case Prepare prepare ->
          channel.send(
              source,
              new Promise(
                  promisedBallot,
                  log.getDiscardedIndex(),
                  log.listEntriesAfter(prepare.chosenIndex())));
      case Promise promise -> onPromise(source, promise);
      case Accept accept -> onAccept(source, accept);
      case Accepted accepted -> recordMatch(source, accepted.matchIndex());
      case Reject _ -> {}
    }
  }

  private void onPromise(Peer acceptor, Promise promise) {
    promises.put(acceptor, promise);
    if (isCandidate() && isQuorum(promises.size())) {
      for (Promise received : promises.values()) {
        log.discardUpTo(received.discardedIndex());
        received.entries().forEach(log::accept);
      }
      log.adoptEntries(promisedBallot);
      becomeLeader();
    }
  }

  private void onAccept(Peer leader, Accept accept) {
    followLeader();
    log.discardUpTo(accept.discardedIndex());
    // The leader also resends chosen entries of earlier ballots, as proposals of its own.
    accept.entries().forEach(entry -> log.accept(entry.withBallot(promisedBallot)));
    log.learnChosen(promisedBallot, accept.chosenIndex());
    channel.send(leader, new Accepted(promisedBallot, log.getMatchIndex(promisedBallot)));
  }

  /** Creates the provider {@code paxos-consensus}. */
  public static final class Factory extends ProviderFactory {
    public Factory() {
      super("paxos-consensus", PaxosConsensus::new);
    }
  }
}
