package org.baton.core.member.join;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.baton.api.MemberConfig.PreviousMembership;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.member.service.OwnNode;
import org.baton.core.platform.Network;
import org.baton.core.service.NodeChoice;
import org.baton.core.system.GroupFilter;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** The joiner's side of admission: asks its seeds until it is admitted, or may found the group. */
public final class JoinClient {
  private static final Logger LOG = PlainTextLogger.getLogger(JoinClient.class);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final long SEARCH_DELAY_NANOS = TimingConfig.DEFAULT.toleratedPauseNanos();
  private static final long TIMEOUT_SECONDS = 30;
  private static final int RETRIES_PER_WARNING = 50;
  private static final int MAX_DESCRIBED_ADDRESSES = 8;

  /** The leader admits only the joiners that have applied within the last second. */
  private static final long MAX_APPLICATION_INTERVAL_NANOS = 4 * RETRY_NANOS;

  /** Covers a handshake and the transport's backoff, after which a seed repeats its refusal. */
  private static final long REFUSAL_DELAY_NANOS = SECONDS.toNanos(2);

  private final LocalMember local;
  private final Peer self;
  private final Clock clock;
  private final OwnNode node;
  private final Channel<AdmissionMessage> channel;
  private final Timer retryTimer;
  private final Consumer<Termination> terminator;
  private final SeedAddresses seeds;
  private final GroupSelection group;
  private final FoundingAcceptor acceptor;
  private final RequestThrottle<NodeChoice> throttle = new RequestThrottle<>();
  private final SequencedSet<String> untriedAddresses = new LinkedHashSet<>();
  private final Set<String> skippedAddresses = new HashSet<>();

  /** Where a group without a view has answered. Only its own founder may found it again. */
  private final Set<String> founderAddresses = new HashSet<>();

  private final Map<String, String> refusalsByAddress = new LinkedHashMap<>();
  private final Map<String, Long> refusalNanosByAddress = new HashMap<>();
  private final Map<String, Long> downNanosByAddress = new HashMap<>();

  /** True from the consumption of an authorization until this member founds, or finds a group. */
  private final AtomicBoolean hasAuthorization = new AtomicBoolean();

  private AdmissionMessage.@Nullable Redirect redirect;
  private @Nullable Founder founder;
  private long lastAnswerNanos;
  private long groupAnswerNanos = Long.MIN_VALUE;
  private PollTiming timing = PollTiming.compute(0, 0);
  private long leaderAnswerNanos = Long.MIN_VALUE / 2;
  private long seedNanos = Long.MIN_VALUE / 2;
  private long selectionEpoch;
  private long minCreationNanos = Long.MIN_VALUE;
  private int retryCount;
  private int seedIndex;
  private boolean applying;
  private boolean knowsOfGroup;
  private boolean hasUsedDirectory;

  JoinClient(
      ModuleContext context,
      LocalMember local,
      GroupFilter filter,
      Channel<AdmissionMessage> channel,
      Consumer<Termination> terminator) {
    this.local = local;
    this.self = local.self();
    this.clock = context.require(Clock.SERVICE);
    this.node = context.require(OwnNode.SERVICE);
    this.channel = channel;
    this.retryTimer = new Timer(context, this::retry);
    this.terminator = terminator;
    this.seeds = new SeedAddresses(local, local.config().seeds());
    this.group = new GroupSelection(filter, clock);
    this.acceptor = new FoundingAcceptor(local, clock, channel, this::failJoin);
  }

  /** Asks for admission, and terminates this member if no member answers for 30 s. */
  public void join() {
    if (seeds.getSeeds().isEmpty()) {
      failJoin("joining needs a seed other than this member's advertisedAddress " + self.address());
    } else {
      startApplying();
    }
  }

  /**
   * Runs {@code foundGroup} once every seed has consented, however long that takes. Joins instead
   * if a seed knows of a group or of another founder. It never founds a group without {@link
   * #grantAuthorization}.
   */
  public void joinOrFound(Runnable foundGroup) {
    boolean isAuthorized = hasAuthorization.get();
    if (isAuthorized && local.config().seeds().isEmpty()) {
      if (takeAuthorization()) {
        foundGroup.run();
      }
      return;
    }
    Runnable onConsent =
        () -> {
          if (takeAuthorization()) {
            stopApplying();
            foundGroup.run();
          }
        };
    founder =
        new Founder(
            local,
            isAuthorized,
            seeds,
            channel,
            onConsent,
            this::joinInsteadOfFounding,
            this::failJoin);
    startApplying();
  }

  /** Records that this start has consumed an operator's authorization. Thread-safe. */
  public void grantAuthorization() {
    hasAuthorization.set(true);
  }

  /** Returns true at most once, and only if the authorization is unused. Thread-safe. */
  public boolean takeAuthorization() {
    return hasAuthorization.getAndSet(false);
  }

  private void stopFounding() {
    founder = null;
    hasAuthorization.set(false);
  }

  /**
   * Asks for admission without a timeout, because a restart from disk may need this member.
   *
   * @param directoryGroupId empty if the directory is too damaged to name its group
   */
  public void joinFromUsedDirectory(OptionalLong directoryGroupId) {
    hasUsedDirectory = true;
    stopFounding();
    directoryGroupId.ifPresent(group::adoptGroup);
    startApplying();
  }

  /**
   * Tells whether this member may take part in a restart of the group {@code groupId}, which is 0
   * if {@code source} names none. An empty directory does only if a seed has named that group.
   */
  public boolean acceptRestart(Peer source, long groupId) {
    return group.acceptRestart(source, groupId, applying && !hasUsedDirectory);
  }

  /** Slows the applications down, because a whole group of the size of {@code next} may apply. */
  public void setTiming(PollTiming next) {
    timing = next;
  }

  /** Asks {@code member}, unless an application to it is outstanding or was just answered. */
  public void applyIfDue(Peer member) {
    var capped =
        new PollTiming(
            Math.min(timing.intervalNanos(), MAX_APPLICATION_INTERVAL_NANOS), timing.expiryNanos());
    throttle.removeExpired(capped, clock.getNanos());
    if (throttle.tryAcquire(member, node.getChoice(), capped, clock.getNanos())) {
      applyTo(member);
    }
  }

  /** No leader admits a joiner that names no node. */
  private void applyTo(Peer member) {
    NodeChoice choice = node.getChoice();
    channel.send(
        member,
        new AdmissionMessage.Apply(
            member.address(),
            local.hasState(),
            group.findGroupId(),
            group.isSelected(member) ? choice : new NodeChoice(0, choice.unusableNodeIds()),
            FoundingSettings.readFrom(local.config()),
            local.platform().getRelease(),
            local.config().previousMembership().map(PreviousMembership::memberId).orElse(0L)));
  }

  /** Ignores any admission from now on. */
  public void stopApplying() {
    applying = false;
    stopFounding();
    node.selectNode(0);
  }

  /** The leader does not answer a learner, which must leave a failed node before its eviction. */
  void onChoiceChanged() {
    if (applying && redirect != null) {
      throttle.recordAnswer(redirect.leader(), clock.getNanos());
      applyIfDue(redirect.leader());
    }
  }

  public void onPeerDown(Peer peer) {
    if (peer.id() == Network.ANY_ID) {
      downNanosByAddress.put(peer.address(), clock.getNanos());
      refusalNanosByAddress.remove(peer.address());
      skipAddress(peer.address());
    }
  }

  public void onHandshakeRefused(Peer peer, String reason) {
    if (peer.id() == Network.ANY_ID) {
      recordRefusal(peer.address(), "refused the connection: " + reason);
    }
  }

  boolean isApplying() {
    return applying;
  }

  void onMessage(Peer source, AdmissionMessage message) {
    if (source.equals(self)) {
      // The next connection to the same address may reach another member.
      local.platform().getNetwork().disconnect(self);
    }
    switch (message) {
      case AdmissionMessage.Apply apply -> {
        if (source.equals(self)) {
          skipAddress(apply.address());
        } else if (hasUsedDirectory) {
          channel.send(source, new AdmissionMessage.Defer());
        }
      }
      case AdmissionMessage.Redirect next -> {
        if (!group.acceptRedirect(source, next)) {
          return;
        }
        recordAnswer(!next.isFounding());
        if (next.isFounding()) {
          founderAddresses.add(next.leader().address());
        }
        throttle.recordAnswer(source, clock.getNanos());
        if (source.equals(next.leader())) {
          leaderAnswerNanos = clock.getNanos();
        }
        if (redirect == null || !redirect.leader().equals(next.leader())) {
          // The new leader may belong to a generation that restarted at a lower epoch.
          selectionEpoch = 0;
        }
        redirect = next;
        if (applying) {
          applyIfDue(next.leader());
        }
      }
      case AdmissionMessage.SelectNode(long epoch, long nodeId, long rejectedNodeId) -> {
        // An answer to an earlier application must not undo a choice that may be admitted already.
        if (applying
            && group.isSelected(source)
            && epoch >= selectionEpoch
            && rejectedNodeId == node.getChoice().nodeId()) {
          selectionEpoch = epoch;
          selectNode(nodeId);
        }
      }
      case AdmissionMessage.Defer _ -> {
        if (group.acceptDeferral(source)) {
          recordAnswer(true);
        }
      }
      case AdmissionMessage.OtherGroup(String address) ->
          recordRefusal(
              address,
              "is in a group of the same name that was founded separately; "
                  + (hasUsedDirectory
                      ? "keep this member's data directory, which holds the history of its own group"
                      : "this member keeps the group that it has joined or applied to before"));
      case AdmissionMessage.Refuse(boolean evicted, String reason) ->
          terminate(evicted ? Termination.Cause.EVICTED : Termination.Cause.FAILED, reason);
      case AdmissionMessage.CheckAddress _ -> {
        if (source.equals(self)) {
          skipAddress(self.address());
        } else {
          channel.send(source, new AdmissionMessage.AddressInUse());
        }
      }
      case AdmissionMessage.AddressInUse _ ->
          failJoin(
              "advertisedAddress (--advertise) %s leads to %s; set an address that leads to this member"
                  .formatted(self.address(), source));
      case AdmissionMessage.FoundingRequest request -> answerFounder(source, request);
      case AdmissionMessage.FoundingReply reply -> {
        if (founder != null) {
          founder.onReply(source, reply);
        }
      }
    }
  }

  /**
   * {@code nodeId} is 0 while another joiner creates this host's node. A new leader does not know
   * of that joiner, and any leader forgets it during a pause, so this member remembers it.
   */
  private void selectNode(long nodeId) {
    if (nodeId == 0) {
      minCreationNanos = clock.getNanos() + TimingConfig.DEFAULT.getMaxHealthySilenceNanos();
    }
    if (nodeId != self.id() || clock.getNanos() >= minCreationNanos) {
      node.selectNode(nodeId);
    }
  }

  /** The address check gets one retry interval, because not every member can reach itself. */
  private void startApplying() {
    if (group.findGroupId().isEmpty()) {
      local.config().previousMembership().ifPresent(it -> group.adoptGroup(it.groupId()));
    }
    applying = true;
    lastAnswerNanos = clock.getNanos();
    channel.send(
        SeedAddresses.createDestination(self.address()), new AdmissionMessage.CheckAddress());
    retryTimer.schedule(RETRY_NANOS);
  }

  private void retry() {
    if (!applying) {
      return;
    }
    long unansweredNanos = clock.getNanos() - lastAnswerNanos;
    if (founder == null
        && !hasUsedDirectory
        && unansweredNanos > SECONDS.toNanos(TIMEOUT_SECONDS)) {
      terminateAfterTimeout();
      return;
    }
    retryTimer.schedule(RETRY_NANOS);
    if (isSeedDue()) {
      seedNanos = clock.getNanos();
      applyToNextSeed();
    }
    if (redirect != null) {
      applyIfDue(redirect.leader());
      if (unansweredNanos > SEARCH_DELAY_NANOS && !redirect.voters().isEmpty()) {
        applyIfDue(redirect.voters().get(retryCount % redirect.voters().size()));
      }
    }
    if (++retryCount % RETRIES_PER_WARNING == 0) {
      logDelay();
    }
    if (founder != null) {
      founder.runRound();
    }
  }

  private void logDelay() {
    if (founder == null
        || (!hasAuthorization.get() && group.describeIgnoredRestart().isPresent())) {
      LOG.warn(
          "{} is still waiting for admission through {}: {}",
          self,
          seeds.getSeeds(),
          describeDelay());
    } else {
      LOG.warn(
          "{} founds a group only once every seed runs and reports no history; waiting for {}",
          self,
          founder.listMissingSeeds());
    }
  }

  private String describeDelay() {
    long sinceNanos = clock.getNanos() - RETRIES_PER_WARNING * RETRY_NANOS;
    if (groupAnswerNanos > sinceNanos) {
      return redirect == null
          ? "a seed has a data directory of the group, and waits for its restart or for admission"
          : "the group answers, but its leader %s has not admitted this member"
              .formatted(redirect.leader());
    }
    Optional<String> ignoredRestart = group.describeIgnoredRestart();
    if (ignoredRestart.isPresent()) {
      return ignoredRestart.get();
    }
    List<String> causes = new ArrayList<>(refusalsByAddress.values());
    seeds.listUnresolved().forEach(seed -> causes.add(seed + " does not resolve"));
    seeds.listAddresses().stream()
        .filter(address -> !refusalsByAddress.containsKey(address))
        .limit(MAX_DESCRIBED_ADDRESSES)
        .map(
            address ->
                seeds.describeAddress(address)
                    + (downNanosByAddress.getOrDefault(address, Long.MIN_VALUE) > sinceNanos
                        ? " is unreachable"
                        : " does not answer, so it is in no group itself, or is paused"))
        .forEach(causes::add);
    causes.add(
        hasUsedDirectory
            ? "the group may need a restart from disk"
            : "set a member of the group as a seed, or found a new group with 'baton authorize-founding' and --found");
    return String.join("; ", causes);
  }

  /** A leader that answers may have been deposed, so the search continues, but slowly. */
  private boolean isSeedDue() {
    long nowNanos = clock.getNanos();
    long intervalNanos =
        nowNanos - leaderAnswerNanos < timing.expiryNanos()
            ? Math.max(timing.intervalNanos(), SEARCH_DELAY_NANOS)
            : timing.intervalNanos();
    return intervalNanos <= RETRY_NANOS || nowNanos - seedNanos >= intervalNanos;
  }

  /** Asks one address, so that a name for all members does not connect each to every other. */
  private void applyToNextSeed() {
    List<String> names = seeds.getSeeds();
    if (!untriedAddresses.isEmpty() || names.isEmpty()) {
      applyToUntriedAddress();
      return;
    }
    String seed = names.get(seedIndex++ % names.size());
    seeds.resolveSeed(
        seed,
        () -> {
          untriedAddresses.addAll(seeds.listAddresses(seed));
          applyToUntriedAddress();
        });
  }

  private void applyToUntriedAddress() {
    if (applying && !untriedAddresses.isEmpty()) {
      applyTo(SeedAddresses.createDestination(untriedAddresses.removeFirst()));
    }
  }

  /** Moves on at once when {@code address} first turns out to be of no use. */
  private void skipAddress(String address) {
    if (applying && skippedAddresses.add(address)) {
      seedNanos = Long.MIN_VALUE / 2;
      retryTimer.schedule(0);
    }
  }

  /** A founder needs every seed, and a joiner only one. */
  private void recordRefusal(String address, String reason) {
    if (!applying || !seeds.listAddresses().contains(address)) {
      return;
    }
    String refusal = "the seed " + seeds.describeAddress(address) + " " + reason;
    if (refusalsByAddress.put(address, refusal) == null) {
      LOG.warn("{}: {}", self, refusal);
    }
    refusalNanosByAddress.put(address, clock.getNanos());
    // A seed that has not repeated its refusal in two cycles through the seeds may have been
    // repaired.
    long intervalNanos = Math.max(RETRY_NANOS, timing.intervalNanos());
    long expiryNanos = REFUSAL_DELAY_NANOS + 2 * intervalNanos * seeds.listAddresses().size();
    refusalNanosByAddress.values().removeIf(nanos -> clock.getNanos() - nanos > expiryNanos);
    boolean haveAllRefused =
        seeds.listUnresolved().isEmpty()
            && refusalNanosByAddress.keySet().containsAll(seeds.listAddresses());
    if (founder != null || haveAllRefused) {
      failJoin(refusal);
    } else {
      skipAddress(address);
    }
  }

  private void answerFounder(Peer source, AdmissionMessage.FoundingRequest request) {
    if (hasUsedDirectory
        || knowsOfGroup
        || !founderAddresses.stream().allMatch(source.address()::equals)) {
      channel.send(source, new AdmissionMessage.Defer());
    } else if (applying) {
      // A record in memory ends with the timeout, in case its founder has crashed.
      if (!acceptor.hasRecordedFounder()) {
        lastAnswerNanos = clock.getNanos();
      }
      if (request.founder().isPresent() && !source.equals(self)) {
        redirect = new AdmissionMessage.Redirect(source, List.of(), true);
      }
      acceptor.answerFounder(source, request);
    }
  }

  private void joinInsteadOfFounding(String reason) {
    LOG.warn(
        "{} joins instead of founding a group: {}",
        self,
        group.describeIgnoredRestart().orElse(reason));
    refusalsByAddress.put(self.address(), reason);
    lastAnswerNanos = clock.getNanos();
    stopFounding();
  }

  private void recordAnswer(boolean showsGroup) {
    lastAnswerNanos = clock.getNanos();
    groupAnswerNanos = lastAnswerNanos;
    refusalNanosByAddress.clear();
    knowsOfGroup |= showsGroup;
    stopFounding();
  }

  private void terminateAfterTimeout() {
    terminate(
        Termination.Cause.JOIN_TIMED_OUT,
        "no member has answered for %d s through the seeds %s; %s"
            .formatted(TIMEOUT_SECONDS, seeds.getSeeds(), describeDelay()));
  }

  private void failJoin(String detail) {
    terminate(Termination.Cause.FAILED, detail);
  }

  private void terminate(Termination.Cause cause, String detail) {
    stopApplying();
    terminator.accept(new Termination(cause, detail));
  }
}
