package org.baton.core.restart;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.ArchiveStatus;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.api.Restart;
import org.baton.api.Termination;
import org.baton.core.archive.ArchiveCatalog;
import org.baton.core.archive.ArchiveModule;
import org.baton.core.archive.MemberRecord;
import org.baton.core.archive.RecordKeeper;
import org.baton.core.delivery.Group;
import org.baton.core.membership.MembershipModule;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.ViewRecord;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Looks for a running group while this member has started from disk or has lost its majority, and
 * restarts the group if there is none.
 *
 * <p>Only a member that has started from disk can promise a new generation. The identities that it
 * speaks for have stopped, so they can never vote or sync again. A survivor therefore terminates
 * first, and takes part through its successor.
 */
public final class RestartModule implements ProtocolModule, Group.Events {
  private static final Logger LOG = PlainTextLogger.getLogger(RestartModule.class);
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(100);
  private static final long ENTERED_ROUND_NANOS = SECONDS.toNanos(1);
  private static final int ROUNDS_PER_WARNING = 100;

  private record ForceRequest(Runnable onFounding, Consumer<String> onRefused) {}

  private final Peer self;
  private final Startup startup;
  private final MembershipModule membership;
  private final ArchiveModule archive;
  private final RecordKeeper records;
  private final Clock clock;
  private final Channel<RestartMessage> channel;
  private final Timer roundTimer;
  private final Contacts contacts;
  private final Candidacy candidacy;
  private DirectoryContents contents = new DirectoryContents(Optional.empty(), Optional.empty());
  private @Nullable Census census;
  private @Nullable Durability durability;
  private @Nullable ForceRequest forceRequest;
  private boolean replaying;
  private boolean entered;
  private int roundCount;

  public RestartModule(
      ModuleContext context,
      LocalMember local,
      Startup startup,
      MembershipModule membership,
      ArchiveModule archive) {
    this.self = local.self();
    this.startup = startup;
    this.membership = membership;
    this.archive = archive;
    this.records = archive.getRecords();
    this.clock = context.require(Clock.SERVICE);
    this.channel = new Channel<>(context, RestartMessage.class, this::onMessage);
    this.roundTimer = new Timer(context, this::runRound);
    this.contacts = new Contacts(local);
    this.candidacy = new Candidacy(self, records);
    context.subscribe(Group.SERVICE, this);
  }

  /** Founds or joins a group, or waits for a restart, as the data directory permits. */
  public void startMember(boolean founder) {
    startup.start(
        founder,
        found -> {
          contents = found;
          records.adopt(found.record().orElseThrow());
          roundTimer.schedule(0);
        });
  }

  /** See {@link Member#forceRestart}. One of the callbacks is called. */
  public void forceRestart(Runnable onFounding, Consumer<String> onRefused) {
    if (entered || replaying) {
      onRefused.accept(
          membership.hasMajority() || replaying
              ? self + " is in a running group"
              : self + " has not started from disk; stop it, and start it with its data directory");
    } else if (census == null) {
      onRefused.accept(self + " has no used data directory, or is still reading it");
    } else if (forceRequest != null) {
      onRefused.accept("a forced restart is already in progress on " + self);
    } else {
      forceRequest = new ForceRequest(onFounding, onRefused);
      candidacy.force(clock.getNanos());
    }
  }

  public ArchiveStatus getStatus() {
    if (durability != null) {
      return new ArchiveStatus(
          durability.getGeneration(),
          durability.getArchiveMembers(),
          archive.getDurableIndex(),
          durability.restart(),
          Optional.empty(),
          archive.describeArchiveMembers());
    }
    Optional<PendingRestart> pending =
        Optional.ofNullable(census).filter(it -> it.findActive().isEmpty()).map(Census::summarize);
    return new ArchiveStatus(entered ? 1 : 0, List.of(), 0, Optional.empty(), pending, List.of());
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    durability = state.durability().orElse(null);
    if (!entered && durability != null) {
      durability.restart().ifPresent(startup::announceRestart);
      withdraw("it has joined a running group");
      roundTimer.schedule(0);
    }
    entered = true;
  }

  private Standing.Phase getPhase() {
    if (entered) {
      return membership.hasMajority() ? Standing.Phase.RUNNING : Standing.Phase.STALLED;
    }
    return replaying ? Standing.Phase.REPLAYING : Standing.Phase.WAITING;
  }

  /** Returns null until this member has a record on disk. */
  private @Nullable Census updateCensus() {
    MemberRecord record = records.getSynced().orElse(null);
    if (record == null) {
      return null;
    }
    if (census == null) {
      census = new Census(record.view());
    }
    census.addRecord(record.view());
    return census;
  }

  private Standing createStanding(Census current) {
    MemberRecord record = records.getSynced().orElseThrow();
    Optional<Standing.ArchiveEnd> end =
        archive.describeArchiveMembers().stream()
            .filter(it -> it.member().equals(self))
            .findAny()
            .map(
                it ->
                    new Standing.ArchiveEnd(
                        archive.getDurablePoint().generation(), it.syncedIndex(), 0, true))
            .or(contents::getArchiveEnd);
    // A directory that cannot sync a promise counts as missing, so that nobody defers to it.
    boolean usable = !records.hasFailed();
    return new Standing(
        record.view().groupId(),
        getPhase(),
        usable ? record.memberIds() : List.of(),
        record.promise(),
        current.getRecord().version(),
        end.filter(_ -> usable),
        entered ? Optional.empty() : current.findLongestArchive().map(Census.Entry::member));
  }

  private void runRound() {
    roundTimer.schedule(entered ? ENTERED_ROUND_NANOS : ROUND_NANOS);
    Census current = updateCensus();
    if (current == null) {
      return;
    }
    current.removeExpired(clock.getNanos());
    current.addStanding(self, createStanding(current), clock.getNanos());
    boolean isCandidate =
        current.findActive().isEmpty()
            && current.findLongestArchive().filter(it -> it.member().equals(self)).isPresent();
    switch (getPhase()) {
      case WAITING -> runWaiting(current, isCandidate);
      case STALLED -> runStalled(current, isCandidate);
      case REPLAYING, RUNNING -> runActive(current);
    }
  }

  private void runWaiting(Census current, boolean isCandidate) {
    Census.Entry active = current.findActive().orElse(null);
    if (active != null) {
      withdraw(active.member() + " is in a running group");
      membership.getJoinClient().applyTo(active.member());
    } else if (isCandidate) {
      runCandidacy(current);
    } else {
      withdraw(
          current
              .findLongestArchive()
              .map(
                  it ->
                      it.member()
                          + " at "
                          + it.member().address()
                          + " has the longest archive; force the restart there")
              .orElse("no member that has answered holds an archive"));
    }
    if (active == null && ++roundCount % ROUNDS_PER_WARNING == 0) {
      PendingRestart pending = current.summarize();
      LOG.warn(
          "{} waits to restart the group; missing voters: {} of {}, missing archives: {}",
          self,
          pending.missingVoters().size(),
          pending.voters().size(),
          pending.missingArchives());
    }
    inquire(current, isCandidate);
  }

  private void runCandidacy(Census current) {
    Candidacy.Step step = candidacy.advance(current, clock.getNanos());
    if (step != Candidacy.Step.WAIT) {
      channel.send(
          current.listMembers(it -> it.phase() == Standing.Phase.STALLED),
          new RestartMessage.Stop());
    }
    if (step == Candidacy.Step.FOUND || step == Candidacy.Step.FOUND_BY_FORCE) {
      boolean forced = step == Candidacy.Step.FOUND_BY_FORCE;
      ArchiveCatalog.Restorable source = contents.archive().orElseThrow();
      Restart restart =
          new Restart(
              candidacy.getBallot().orElseThrow().generation(),
              source.state().end().lastIndex(),
              forced,
              forced ? current.summarize().missingArchives() : List.of());
      replaying = true;
      if (forceRequest != null) {
        forceRequest.onFounding().run();
        forceRequest = null;
      }
      candidacy.withdraw();
      startup.restartGroup(source, restart, current.getRecord());
    }
  }

  private void runStalled(Census current, boolean isCandidate) {
    Durability own = requireNonNull(durability);
    long generation = current.getRecord().version().generation();
    if (generation > own.getGeneration()) {
      terminate("the group has restarted as generation " + generation);
    } else if (!own.established()) {
      terminate("the restart as generation " + own.getGeneration() + " lost its majority");
    } else if (!isCandidate) {
      candidacy.withdraw();
    } else if (candidacy.isRestartDue(current, clock.getNanos())) {
      terminate("the group has lost its majority, and restarts from this member's archive");
    }
    inquire(current, isCandidate);
  }

  /**
   * Until a generation is established, any later one ends it. Its founder asks everyone. The other
   * members ask too, because the founder may crash.
   */
  private void runActive(Census current) {
    candidacy.withdraw();
    if (durability != null && durability.established()) {
      return;
    }
    long generation =
        durability != null
            ? durability.getGeneration()
            : records.getSynced().orElseThrow().promise().generation();
    if (current.getFencedGeneration() > generation) {
      terminate(
          "the restart as generation "
              + generation
              + " was superseded by generation "
              + current.getFencedGeneration());
    } else {
      inquire(current, replaying);
    }
  }

  private void inquire(Census current, boolean everyone) {
    channel.send(
        contacts.selectNext(current, everyone),
        new RestartMessage.Inquiry(createStanding(current), candidacy.getBallot()));
  }

  private void onMessage(Peer source, RestartMessage message) {
    Census current = updateCensus();
    if (current == null) {
      return;
    }
    switch (message) {
      case RestartMessage.Inquiry(Standing standing, Optional<MemberRecord.Ballot> ballot) -> {
        if (addStanding(current, source, standing)) {
          ballot.filter(_ -> getPhase() == Standing.Phase.WAITING).ifPresent(records::promise);
          Optional<ViewRecord> record =
              Optional.of(current.getRecord())
                  .filter(it -> it.version().isAfter(standing.knownVersion()));
          channel.send(source, new RestartMessage.Answer(createStanding(current), record));
        }
      }
      case RestartMessage.Answer(Standing standing, Optional<ViewRecord> record) -> {
        if (addStanding(current, source, standing)) {
          record.ifPresent(current::addRecord);
        }
      }
      case RestartMessage.Stop _ -> {
        if (getPhase() == Standing.Phase.STALLED) {
          terminate("the group has lost its majority, and " + source + " restarts it from disk");
        }
      }
    }
  }

  /** Returns false for a member of another group with the same name. */
  private boolean addStanding(Census current, Peer source, Standing standing) {
    boolean sameGroup = standing.groupId() == current.getRecord().groupId();
    if (sameGroup) {
      current.addStanding(source, standing, clock.getNanos());
    }
    return sameGroup;
  }

  private void withdraw(String reason) {
    candidacy.withdraw();
    if (forceRequest != null) {
      forceRequest.onRefused().accept(self + " cannot force a restart: " + reason);
      forceRequest = null;
    }
  }

  private void terminate(String detail) {
    membership.terminate(new Termination(Termination.Cause.RESTARTED, detail));
  }
}
