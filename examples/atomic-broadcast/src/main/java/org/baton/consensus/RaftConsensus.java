package org.baton.consensus;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.jspecify.annotations.Nullable;

/**
 * Raft, without storage or reconfiguration, because participants fail only by stopping. Section
 * numbers refer to Ongaro and Ousterhout, "In Search of an Understandable Consensus Algorithm".
 */
public final class RaftConsensus extends CommitteeConsensus {
  sealed interface Message {
    long term();
  }

  record RequestVote(long term, long lastIndex, long lastTerm) implements Message {}

  record Vote(long term) implements Message {}

  /**
   * Also the leader's heartbeat.
   *
   * @param followsDiscarded the leader retains no earlier entry, as after a snapshot (section 7)
   */
  record Append(
      long term,
      long previousIndex,
      long previousTerm,
      boolean followsDiscarded,
      List<RaftLog.Entry> entries,
      long commitIndex)
      implements Message {}

  /** If the entries did not fit, {@code matchIndex} is the sender's commit index. */
  record Appended(long term, long matchIndex) implements Message {}

  /** Tells the sender of a lower term that {@code term} has begun. */
  record Reject(long term) implements Message {}

  private final Channel<Message> channel;
  private final RaftLog log;
  private final Set<Peer> votes = new HashSet<>();
  private long term;
  private Peer leader;
  private @Nullable Peer votedFor;

  public RaftConsensus(
      ModuleContext context, Roster roster, Parameters parameters, Consensus.Events events) {
    super(context, roster, parameters, events);
    this.channel = new Channel<>(context, PROTOCOL_CHANNEL_ID, Message.class, this::onMessage);
    this.log = new RaftLog(events::onDecided);
    this.leader = committee.getFirst();
  }

  @Override
  Peer getLeader() {
    return leader;
  }

  @Override
  long getLastIndex() {
    return log.getLastIndex();
  }

  @Override
  long getDecidedIndex() {
    return log.getCommitIndex();
  }

  @Override
  void requestVotes() {
    term++;
    leader = self;
    votedFor = self;
    votes.clear();
    channel.send(committee, new RequestVote(term, log.getLastIndex(), log.getLastTerm()));
  }

  @Override
  void appendValue(List<BlockId> blocks) {
    log.append(new RaftLog.Entry(term, blocks));
  }

  @Override
  void sendEntriesAfter(long index, List<Peer> destinations) {
    long previousIndex = Math.max(index, log.getDiscardedIndex());
    channel.send(
        destinations,
        new Append(
            term,
            previousIndex,
            log.getTerm(previousIndex),
            previousIndex == log.getDiscardedIndex(),
            log.listEntriesAfter(previousIndex),
            log.getCommitIndex()));
  }

  /** Only an entry of the current term commits by its replicas (section 5.4.2). */
  @Override
  void decideUpTo(long index) {
    if (index > log.getCommitIndex() && log.getTerm(index) == term) {
      log.commitUpTo(index);
    }
  }

  private void onMessage(Peer source, Message message) {
    if (message.term() < term) {
      if (message instanceof RequestVote || message instanceof Append) {
        channel.send(source, new Reject(term));
      }
      return;
    }
    if (message.term() > term) {
      term = message.term();
      votedFor = null;
      stepDown();
    }
    switch (message) {
      case RequestVote request -> onRequestVote(source, request);
      case Vote _ -> onVote(source);
      case Append append -> onAppend(source, append);
      case Appended appended -> recordMatch(source, appended.matchIndex());
      case Reject _ -> {}
    }
  }

  /** A leader must hold every committed entry (section 5.4.1). */
  private void onRequestVote(Peer candidate, RequestVote request) {
    boolean isUpToDate =
        request.lastTerm() == log.getLastTerm()
            ? request.lastIndex() >= log.getLastIndex()
            : request.lastTerm() > log.getLastTerm();
    if (isUpToDate && (votedFor == null || votedFor.equals(candidate))) {
      votedFor = candidate;
      leader = candidate;
      if (!candidate.equals(self)) {
        becomeFollower();
      }
      channel.send(candidate, new Vote(term));
    }
  }

  private void onVote(Peer voter) {
    votes.add(voter);
    if (isCandidate() && isQuorum(votes.size())) {
      // The empty value commits the entries of earlier terms (section 8).
      appendValue(List.of());
      becomeLeader();
    }
  }

  private void onAppend(Peer source, Append append) {
    leader = source;
    followLeader();
    if (append.followsDiscarded() && !log.matches(append.previousIndex(), append.previousTerm())) {
      log.restartAfter(append.previousIndex(), append.previousTerm());
    }
    long matchIndex = log.getCommitIndex();
    if (log.matches(append.previousIndex(), append.previousTerm())) {
      log.mergeEntries(append.previousIndex(), append.entries());
      matchIndex = append.previousIndex() + append.entries().size();
      log.commitUpTo(Math.min(append.commitIndex(), matchIndex));
    }
    channel.send(source, new Appended(term, matchIndex));
  }

  /** Creates the provider {@code raft-consensus}. */
  public static final class Factory extends ProviderFactory {
    public Factory() {
      super("raft-consensus", RaftConsensus::new);
    }
  }
}
