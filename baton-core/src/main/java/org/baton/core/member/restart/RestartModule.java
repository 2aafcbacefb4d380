package org.baton.core.member.restart;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.baton.api.ArchiveStatus;
import org.baton.api.Member;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.core.member.archive.ArchiveModule;
import org.baton.core.member.archive.RecordKeeper;
import org.baton.core.member.join.Admission;
import org.baton.core.member.join.PollTiming;
import org.baton.core.member.join.RequestThrottle;
import org.baton.core.member.join.SeedAddresses;
import org.baton.core.member.join.StartMode;
import org.baton.core.member.restart.RestartStatus.Phase;
import org.baton.core.member.service.OwnNode;
import org.baton.core.member.transfer.StateTransfer;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
import org.baton.core.state.GroupState;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.MemberRecord;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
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
public final class RestartModule implements ProtocolModule, OwnNode.Events {
  private static final Logger LOG = PlainTextLogger.getLogger(RestartModule.class);
  private static final long ROUND_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();
  private static final long ENTERED_ROUND_NANOS = SECONDS.toNanos(1);
  private static final int ROUNDS_PER_WARNING = 100;
  private static final int ROUNDS_PER_READ_ATTEMPT = 300;

  private record ForceRequest(
      long reportedIndex, Runnable onFounding, Consumer<String> onRefused) {}

  /** The parts of an inquiry that its receiver must learn without delay. */
  private record InquiryVersion(RestartStatus status, Optional<MemberRecord.Ballot> ballot) {}

  private final Peer self;
  private final Startup startup;
  private final Admission admission;
  private final OwnNode node;
  private final ArchiveModule archive;
  private final StateTransfer stateTransfer;
  private final RecordKeeper records;
  private final Clock clock;
  private final Channel<RestartMessage> channel;
  private final Timer roundTimer;
  private final Contacts contacts;
  private final Candidacy candidacy;
  private final HistoryCopier copier;
  private final RequestThrottle<InquiryVersion> throttle = new RequestThrottle<>();
  private List<Peer> voters = List.of();
  private boolean isAttemptAlive = true;
  private @Nullable RestartStatusTable statuses;
  private @Nullable Durability durability;
  private @Nullable ForceRequest forceRequest;
  private @Nullable FounderWatchdog watchdog;
  private Optional<Peer> candidate = Optional.empty();
  private Optional<MemberRecord.ForcedRestart> unusedForcedRestart = Optional.empty();
  private boolean participating;
  private boolean readFailed;
  private boolean replaying;
  private boolean entered;
  private boolean resigned;
  private boolean wasRecordSlow;
  private int unsyncedRoundCount;
  private int roundCount;
  private int resignationCount;

  public RestartModule(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      Startup startup,
      Admission admission,
      ArchiveModule archive,
      StateTransfer stateTransfer) {
    this.self = local.self();
    this.startup = startup;
    this.admission = admission;
    this.node = context.require(OwnNode.SERVICE);
    this.archive = archive;
    this.stateTransfer = stateTransfer;
    this.records = archive.getRecords();
    this.clock = context.require(Clock.SERVICE);
    this.channel =
        new Channel<>(context, ChannelIds.RESTART, RestartMessage.class, this::onMessage);
    this.roundTimer = new Timer(context, this::runRound);
    this.contacts = new Contacts(local);
    this.copier = new HistoryCopier(context, local, protocolExecutor, startup::terminateToRejoin);
    this.candidacy = new Candidacy(self, records, copier, channel);
    context.subscribe(OwnNode.SERVICE, this);
  }

  /** Founds or joins a group, or waits for a restart, as the data directory permits. */
  public void startMember(StartMode mode) {
    startup.start(
        mode,
        found -> {
          participating = true;
          readFailed = found.readFailed();
          unusedForcedRestart = found.unusedForcedRestart();
          copier.setInventory(found.inventory());
          found.record().ifPresent(records::adopt);
          found.markedVersion().ifPresent(records::adoptMarker);
          roundTimer.schedule(0);
        },
        () -> {
          participating = true;
          readFailed = true;
          roundTimer.schedule(0);
        });
  }

  /** Deletes the temporary files of transfers. Called when the member terminates. */
  public void close() {
    copier.close();
  }

  /** See {@link Member#forceRestart}. One of the callbacks is called. */
  public void forceRestart(Runnable onFounding, Consumer<String> onRefused) {
    if (entered || replaying) {
      onRefused.accept(
          node.hasMajority() || replaying
              ? self + " is in a running group"
              : self + " has not started from disk; stop it, and start it with its data directory");
    } else if (statuses == null) {
      onRefused.accept(self + " has no used data directory, or is still reading it");
    } else if (statuses.findHistory().isEmpty()) {
      onRefused.accept("no data directory that has answered holds an intact snapshot");
    } else if (forceRequest != null) {
      onRefused.accept("a forced restart is already in progress on " + self);
    } else {
      forceRequest = new ForceRequest(statuses.getLastIndex(), onFounding, onRefused);
      candidacy.force(clock.getNanos());
    }
  }

  /** {@code source} may be of a later generation, which sends no removal notice to this one. */
  public void recordPoll(Peer source) {
    if (getPhase() == Phase.STALLED) {
      contacts.setPollSource(source);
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
          node.getStatus().archiveMembers());
    }
    Optional<PendingRestart> pending =
        Optional.ofNullable(statuses).filter(it -> it.findActive().isEmpty()).map(this::summarize);
    return new ArchiveStatus(
        entered ? 1 : 0, List.of(), 0, startup.getReplayedRestart(), pending, List.of());
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    durability = state.durability().orElse(null);
    voters = state.membership().voters();
    if (!entered && durability != null) {
      withdraw("it has joined a running group");
      copier.close();
      roundTimer.schedule(0);
    }
    entered = true;
  }

  private Phase getPhase() {
    if (entered) {
      boolean isProvisional = durability != null && !durability.established();
      return node.hasMajority() || (isProvisional && isAttemptAlive)
          ? Phase.RUNNING
          : Phase.STALLED;
    }
    return replaying ? Phase.REPLAYING : Phase.WAITING;
  }

  /**
   * Tells whether a provisional generation without a lease is only slow. Its founder asks everyone,
   * and so decides for the others.
   */
  private boolean hasLiveAttempt(Durability provisional, RestartStatusTable table) {
    Set<Long> enteredIds =
        DurableView.collectIds(table.listMembers(it -> it.phase() != Phase.WAITING));
    long founderId = provisional.identifyGeneration().founderId();
    return founderId == self.id()
        ? DurableView.hasMajority(voters, enteredIds)
        : enteredIds.contains(founderId);
  }

  private PendingRestart summarize(RestartStatusTable table) {
    return createQuorum(table).summarize(contacts.asksEveryone());
  }

  /** The record of an abandoned forced restart would outrank those of the other members. */
  private Optional<MemberRecord> findValidRecord() {
    return records.getSynced().filter(_ -> !startup.isDirectoryBusy());
  }

  /** Returns null unless this member has a valid record on disk. */
  private @Nullable RestartStatusTable updateStatuses() {
    MemberRecord record = findValidRecord().orElse(null);
    if (record == null) {
      return null;
    }
    if (statuses == null) {
      statuses = new RestartStatusTable(record.view());
    }
    statuses.addRecord(record.view());
    return statuses;
  }

  private RestartStatus createStatus() {
    RestartStatus status = describeDirectory();
    return resigned ? requireNonNull(watchdog).createResignedStatus(status.known()) : status;
  }

  private RestartStatus describeDirectory() {
    return new RestartStatus(
        getPhase(),
        findValidRecord()
            .map(
                it ->
                    new RestartStatus.Known(
                        it.view().groupId(),
                        records.getKnownVersion(it.view().version()),
                        it.findOwner(),
                        it.findHasState(),
                        it.view().findCommittedHead(),
                        it.level())),
        findValidRecord()
            .filter(_ -> !records.hasFailed())
            .map(
                it ->
                    new RestartStatus.Recorded(it.memberIds(), it.promise(), it.view().version())),
        entered ? Inventory.EMPTY : copier.getInventory(),
        copier.hasFailed() || startup.isReplayAbandoned(),
        entered ? Optional.empty() : candidate,
        candidacy.getUnmetRequirement(),
        readFailed,
        resignationCount,
        // An operator has chosen the forced member.
        forceRequest == null && (wasRecordSlow || copier.wasDiskSlow()));
  }

  /** A hung disk may have the only copy of the last messages, so its member stays silent. */
  private boolean isDiskHung() {
    return getPhase() == Phase.WAITING && copier.isDiskHung();
  }

  private RestartQuorum createQuorum(RestartStatusTable table) {
    return new RestartQuorum(table, _ -> true, contacts.listSilentSeeds(table));
  }

  private void runRound() {
    if (!participating) {
      return;
    }
    roundTimer.schedule(entered ? ENTERED_ROUND_NANOS : ROUND_NANOS);
    unsyncedRoundCount =
        entered || records.getSynced().equals(records.getLatest()) ? 0 : unsyncedRoundCount + 1;
    wasRecordSlow |= unsyncedRoundCount * ROUND_NANOS > SECONDS.toNanos(DiskWatchdog.SLOW_SECONDS);
    if (isDiskHung()) {
      withdraw("its data directory hangs");
      return;
    }
    RestartStatusTable table = updateStatuses();
    if (table == null) {
      reportToSeeds();
      return;
    }
    table.removeExpired(clock.getNanos(), records.getSynced().orElseThrow().view());
    table.addStatus(self, createStatus(), clock.getNanos());
    if (durability != null && !durability.established()) {
      isAttemptAlive = hasLiveAttempt(durability, table);
    }
    candidate = table.findCandidate().map(RestartStatusTable.Entry::member);
    boolean isCandidate = table.findActive().isEmpty() && candidate.equals(Optional.of(self));
    if (resigned) {
      runResigned(requireNonNull(watchdog), table);
      return;
    }
    switch (getPhase()) {
      case WAITING -> runWaiting(table, isCandidate);
      case STALLED -> runStalled(table, isCandidate);
      case REPLAYING, RUNNING -> runActive(table);
    }
  }

  private void runWaiting(RestartStatusTable table, boolean isCandidate) {
    Peer active = table.findActive().orElse(null);
    admission.getJoinClient().setTiming(table.computeTiming());
    if (active == null && forceRequest != null) {
      // A forced restart would continue the highest record, which may be the abandoned history's.
      createQuorum(table).findDivergence().ifPresent(this::withdraw);
    }
    if (active != null) {
      withdraw(active + " is in a running group");
      if (!startup.isReplayAbandoned()
          && table.listMembers(it -> it.phase() == Phase.RUNNING).contains(active)) {
        admission.getJoinClient().applyIfDue(active);
      }
    } else if (forceRequest != null && table.getLastIndex() < forceRequest.reportedIndex()) {
      withdraw("the archive with index " + forceRequest.reportedIndex() + " no longer answers");
    } else if (isCandidate && !startup.isReplayAbandoned()) {
      candidacy
          .advance(createQuorum(table), clock.getNanos())
          .ifPresent(decision -> startGeneration(decision, table));
    } else {
      withdraw(
          candidate
              .map(
                  it ->
                      "%s at %s has the longest archive; force the restart there"
                          .formatted(it, it.address()))
              .orElse("no member that has answered holds an archive"));
    }
    if (active == null && ++roundCount % ROUNDS_PER_WARNING == 0) {
      LOG.warn("{} waits to restart the group: {}", self, summarize(table).unmetRequirement());
      if (readFailed
          && forceRequest == null
          && roundCount >= ROUNDS_PER_READ_ATTEMPT
          && createQuorum(table).findUnmetRequirement().isPresent()) {
        startup.terminateToRejoin("the restart may need the files that it could not read");
      }
    }
    inquire(table, isCandidate);
  }

  private void startGeneration(Candidacy.Decision decision, RestartStatusTable table) {
    replaying = true;
    if (!decision.restart().forced() && table.selectCandidates().count() > 1) {

      watchdog = new FounderWatchdog(decision.replay(), resignationCount);
    }
    if (forceRequest != null) {
      forceRequest.onFounding().run();
      forceRequest = null;
    }
    candidacy.withdraw();
    startup.restartGroup(decision.replay(), decision.restart(), decision.record());
  }

  private void runStalled(RestartStatusTable table, boolean isCandidate) {
    Durability own = requireNonNull(durability);
    long generation = table.getRecord().version().generation();
    if (generation > own.getGeneration() && !own.record().divergesFrom(table.getRecord())) {
      startup.terminateToRejoin("the group has restarted as generation " + generation);
    } else if (!own.established()) {
      startup.terminateToRejoin(
          "the restart as generation " + own.getGeneration() + " lost its majority");
    } else if (!isCandidate) {
      candidacy.withdraw();
    } else if (candidacy.isRestartDue(createQuorum(table), clock.getNanos())) {
      startup.terminateToRejoin(
          "the group has lost its majority, and restarts from this member's archive");
    }
    inquire(table, isCandidate);
  }

  /**
   * Until a generation is established, any later one ends it. Its founder asks everyone. The other
   * members ask too, because the founder may crash.
   */
  private void runActive(RestartStatusTable table) {
    candidacy.withdraw();
    if (durability != null && durability.established()) {
      resignationCount = 0;
      inquireFormerIdentities(durability.record());
      return;
    }
    long generation =
        durability != null
            ? durability.getGeneration()
            : records.getSynced().orElseThrow().promise().generation();
    if (table.getFencedGeneration() > generation) {
      startup.terminateToRejoin(
          "the restart as generation "
              + generation
              + " was superseded by generation "
              + table.getFencedGeneration());
    } else if (durability != null && hasLostIdentities(durability, table)) {
      startup.terminateToRejoin(
          "the restart as generation "
              + generation
              + " needs a data directory that has lost its view record");
    } else if (durability != null && hasFounderResigned(durability, table)) {
      startup.terminateToRejoin("the founder of generation " + generation + " has resigned");
    } else {
      boolean isFounder = replaying;
      if (watchdog != null) {
        resignIfStalled(watchdog);
      }
      inquire(table, isFounder);
    }
  }

  /** An answer proves that this directory was copied from that of a running member. */
  private void inquireFormerIdentities(ViewRecord record) {
    List<Long> formerIds = archive.getDiskStatus().formerIds();
    if (!formerIds.isEmpty()) {
      channel.send(
          record.listVoters().stream().filter(it -> formerIds.contains(it.id())).toList(),
          new RestartMessage.Inquiry(
              createStatus(), Optional.of(record.version()), Optional.empty(), Optional.empty()));
    }
  }

  private void resignIfStalled(FounderWatchdog own) {
    if (entered && own.isStalled(stateTransfer.getFirstDonationProgress(), clock.getNanos())) {
      resigned = true;
      admission.stopAdmitting();
    } else if (!entered && own.isReplayStalled(clock.getNanos())) {
      replaying = false;
      startup.abandonReplay(own.describeStall());
    } else {
      return;
    }
    resignationCount = own.getResignationCount();
    LOG.error("{}: {}", self, own.describeStall());
  }

  private void runResigned(FounderWatchdog own, RestartStatusTable table) {
    long generation = requireNonNull(durability).getGeneration();
    if (own.hasAnswerPeriodEnded(clock.getNanos())
        || !table
            .listMembers(it -> it.isActive() && it.getFencedGeneration() > generation)
            .isEmpty()) {
      startup.terminateToRejoin(own.describeStall());
    } else {
      inquire(table, true);
    }
  }

  private static boolean hasFounderResigned(Durability provisional, RestartStatusTable table) {
    return table
        .listMembers(
            it ->
                it.phase() == Phase.WAITING
                    && it.recorded().isEmpty()
                    && it.getFencedGeneration() == provisional.getGeneration())
        .stream()
        .anyMatch(it -> it.id() == provisional.identifyGeneration().founderId());
  }

  /** Only another restart can give such a directory its former identity again. */
  private static boolean hasLostIdentities(Durability provisional, RestartStatusTable table) {
    DirectoryMatching matching = new DirectoryMatching(table);
    return provisional.getBaseViews().stream()
        .anyMatch(
            view ->
                Tally.countAnswers(
                        view.voters(), matching.matchMembers(view.voters()), _ -> true, _ -> true)
                    .hasLostMajority());
  }

  private void inquire(RestartStatusTable table, boolean everyone) {
    RestartStatus status = createStatus();
    var version = new InquiryVersion(status.withoutConclusions(), candidacy.getBallot());
    PollTiming timing = table.computeTiming();
    long nowNanos = clock.getNanos();
    throttle.removeExpired(timing, nowNanos);
    Set<String> addresses = contacts.selectNext(table, everyone, nowNanos);
    List<String> silentSeeds = contacts.listSilentAddresses(table);
    for (String address : addresses) {
      // A member that was heard is addressed by its id, which reuses its connection.
      Peer destination = table.findMember(address).orElse(SeedAddresses.createDestination(address));
      if (!throttle.tryAcquire(destination, version, timing, nowNanos)) {
        continue;
      }
      channel.send(
          destination,
          new RestartMessage.Inquiry(
              status,
              Optional.of(table.getRecord().version()),
              candidacy.getBallot(),
              Optional.of(address).filter(silentSeeds::contains)));
    }
  }

  /** A restart may wait for this member's name, although it now has another address. */
  private void reportToSeeds() {
    if (!entered) {
      channel.send(
          contacts.selectSeeds(candidate).stream().map(SeedAddresses::createDestination).toList(),
          new RestartMessage.Inquiry(
              createStatus(), Optional.empty(), Optional.empty(), Optional.empty()));
    }
  }

  private void onMessage(Peer source, RestartMessage message) {
    RestartStatusTable table = updateStatuses();
    if (!participating
        || isDiskHung()
        || (entered && table == null)
        || !admission.getJoinClient().acceptRestart(source, message.getGroupId())) {
      return;
    }
    switch (message) {
      case RestartMessage.Inquiry inquiry -> answerInquiry(source, inquiry, table);
      case RestartMessage.Answer answer -> {
        throttle.recordAnswer(source, clock.getNanos());
        records.dropCopiedIds(source);
        if (table != null && addStatus(table, source, answer.status())) {
          answer.record().ifPresent(table::addRecord);
          answer.seedAddress().ifPresent(address -> contacts.recordSeedAnswer(address, source));
        }
      }
      case RestartMessage.Proposal proposal -> {
        if (getPhase() == Phase.WAITING && !startup.isDirectoryBusy()) {
          candidacy.acceptProposal(proposal);
        }
      }
      case RestartMessage.Stop _ -> {
        if (getPhase() == Phase.STALLED) {
          startup.terminateToRejoin(
              "the group has lost its majority, and " + source + " restarts it from disk");
        }
      }
    }
  }

  /** A directory without a record answers too, and from then on waits for the group. */
  private void answerInquiry(
      Peer source, RestartMessage.Inquiry inquiry, @Nullable RestartStatusTable table) {
    ViewRecord.Version highest = inquiry.highestVersion().orElse(null);
    if ((table != null && !addStatus(table, source, inquiry.status())) || highest == null) {
      return;
    }
    if (table == null) {
      if (!suitsGroup(source, inquiry.status())) {
        return;
      }
      candidate = inquiry.status().candidate().or(() -> candidate);
    }
    if (getPhase() == Phase.WAITING) {
      startup.awaitGroup(OptionalLong.empty());
      inquiry.ballot().filter(_ -> !startup.isDirectoryBusy()).ifPresent(records::promise);
    }
    Optional<ViewRecord> record =
        findValidRecord().map(MemberRecord::view).filter(it -> it.version().isAfter(highest));
    channel.send(source, new RestartMessage.Answer(createStatus(), record, inquiry.seedAddress()));
  }

  private boolean addStatus(RestartStatusTable table, Peer source, RestartStatus status) {
    if (!table.addStatus(source, status, clock.getNanos())) {
      return false;
    }
    candidacy.recordStatus(source, clock.getNanos());
    resignationCount = Math.max(resignationCount, status.resignationCount());
    return suitsGroup(source, status) && !yieldsTo(source, status);
  }

  /**
   * A directory that has lost its record must not store the {@code hasState} of a wrong
   * application. Nor may a release take part that cannot read the history.
   */
  private boolean suitsGroup(Peer source, RestartStatus other) {
    if (getPhase() == Phase.WAITING
        && !startup.verifyLevel(source, other.known().map(RestartStatus.Known::level).orElse(0))) {
      participating = false;
      return false;
    }
    if (getPhase() == Phase.WAITING
        && records.getLatest().flatMap(MemberRecord::findHasState).isEmpty()) {
      participating =
          other
              .known()
              .flatMap(RestartStatus.Known::hasState)
              .map(startup::verifyHasState)
              .orElse(true);
    }
    return participating;
  }

  private void withdraw(String reason) {
    candidacy.withdraw();
    if (forceRequest != null) {
      forceRequest.onRefused().accept(self + " cannot force a restart: " + reason);
      forceRequest = null;
    }
  }

  /** The other members' generation may have accepted messages, and the forced one has none. */
  private boolean yieldsTo(Peer source, RestartStatus status) {
    MemberRecord.ForcedRestart forced = unusedForcedRestart.orElse(null);
    if (forced == null
        || getPhase() != Phase.WAITING
        || status.known().filter(it -> forced.conflictsWith(it.version())).isEmpty()
        || records.getLatest().flatMap(MemberRecord::forcedRestart).isEmpty()) {
      return false;
    }
    participating = false;
    String reason =
        "%s has restarted without the unused forced generation %d"
            .formatted(source, forced.generation());
    startup.abandonForcedRestart(forced.generation(), copier.getInventory(), reason);
    withdraw(reason);
    statuses = null;
    candidate = Optional.empty();
    copier.setInventory(Inventory.EMPTY);
    return true;
  }
}
