package org.baton.core.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.core.log.GroupLog;
import org.baton.core.platform.Platform;
import org.baton.core.system.AdaptiveTimeout;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * What this member has observed of the others. On a coordinator it covers the whole group.
 *
 * <p>A suspicion, from any member's detector, is only a reason to ping. A member is
 * <b>unresponsive</b> from an unanswered ping, or a long silence, until it is heard again.
 */
final class HealthTable {
  /** A member whose report is this late is pinged, even if no detector suspects it. */
  private static final long REPORT_SLACK_NANOS = MILLISECONDS.toNanos(250);

  private static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final int RESPONSE_TIME_FACTOR = 6;

  /** An answer within this time shows a slow member or network, rather than a paused member. */
  private static final long LATE_ANSWER_NANOS = MILLISECONDS.toNanos(700);

  /** Longer than a tolerated pause, and shorter than any silence that evicts. */
  static final long CONTACT_NANOS = MILLISECONDS.toNanos(1500);

  /** How much of each own stall counts toward a silence that may still be a tolerated pause. */
  private static final long MAX_COUNTED_STALL_NANOS = MILLISECONDS.toNanos(60);

  /** Stays short of an eviction even if a tolerated pause follows a lost request. */
  private static final long MAX_ELECTION_SILENCE_NANOS = MILLISECONDS.toNanos(900);

  private static final long CONGESTED_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);
  private static final int CONGESTED_PINGS_PER_REFRESH = 4;
  private static final long NONE = Long.MIN_VALUE / 2;

  /** The observations of one member. */
  static final class Entry {
    final Peer peer;
    @Nullable Status status;
    long statusNanos;
    long lastHeardNanos;
    long observedSinceNanos;

    /** The part of the current silence that other members observed, or that running time omits. */
    long unobservedNanos;

    /** When a report last showed that the member receives the group's decisions. */
    long receivingNanos;

    long readySinceNanos;
    long responsiveSinceNanos;
    long firstUnansweredPingNanos = NONE;
    long lastPingNanos = NONE;
    long answerNanos = NONE;
    boolean unresponsive;
    boolean down;
    final Set<Peer> accusers = new LinkedHashSet<>();

    Entry(Peer peer, long nowNanos) {
      this.peer = peer;
      this.observedSinceNanos = nowNanos;
      this.responsiveSinceNanos = nowNanos;
    }

    long getSilenceNanos(long nowNanos) {
      return getObservedSilenceNanos(nowNanos) + unobservedNanos;
    }

    private long getObservedSilenceNanos(long nowNanos) {
      return nowNanos - Math.max(lastHeardNanos, observedSinceNanos);
    }

    /** Tells whether the member is silent, or is heard but cannot receive. */
    boolean isDisconnected(long nowNanos) {
      return getSilenceNanos(nowNanos) >= CONTACT_NANOS
          || nowNanos - Math.max(receivingNanos, observedSinceNanos) >= CONTACT_NANOS;
    }

    private boolean isUnreachableBefore(long timeNanos) {
      return down || firstUnansweredPingNanos < timeNanos;
    }

    /** Returns the last status of a responsive member, if it is recent. */
    @Nullable Status getFreshStatus(long nowNanos) {
      return unresponsive || nowNanos - statusNanos > CONTACT_NANOS ? null : status;
    }
  }

  private final Clock clock;
  private final Platform platform;
  private final Transport transport;
  private final GroupLog log;
  private final Channel<HealthMessage> channel;
  private final InheritedSilences inheritedSilences;
  private final AdaptiveTimeout pingTimeout;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private long clockOffsetNanos;
  private long overdueNanos;
  private long lastSampleNanos;
  private int sampledRank;
  private int remainingPingCount = Integer.MAX_VALUE;
  private long startNanos;
  private long observingSinceNanos;
  private boolean hasMajorityContact;

  HealthTable(
      ModuleContext context,
      Platform platform,
      Channel<HealthMessage> channel,
      InheritedSilences inheritedSilences) {
    this.platform = platform;
    this.inheritedSilences = inheritedSilences;
    this.clock = context.require(Clock.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.channel = channel;
    this.pingTimeout = new AdaptiveTimeout(clock, 40, 100, 1000);
  }

  void updateMembers(Roster roster) {
    entries.keySet().removeIf(memberId -> roster.getRank(memberId) < 0);
    for (Peer member : roster.getMembers()) {
      entries.computeIfAbsent(member.id(), _ -> new Entry(member, clock.getNanos()));
    }
    pingTimeout.setMemberCount(entries.size());
    overdueNanos = StatusReporter.getIntervalNanos(roster) + REPORT_SLACK_NANOS;
  }

  /**
   * Members start to report to this one only now, so their earlier silence counts only if it is
   * inherited, or if they did not answer this member's election.
   */
  void startObserving() {
    restartSilences();
    startNanos = clock.getNanos();
    clockOffsetNanos = platform.nanoTime() - startNanos;
    for (Entry entry : entries.values()) {
      entry.observedSinceNanos -=
          Math.min(log.getElectionSilenceNanos(entry.peer), MAX_ELECTION_SILENCE_NANOS);
      entry.firstUnansweredPingNanos = NONE;
      entry.down &= transport.getLastHeardNanos(entry.peer) <= entry.lastHeardNanos;
      entry.lastHeardNanos = transport.getLastHeardNanos(entry.peer);
      entry.unresponsive = entry.down;
      entry.responsiveSinceNanos = clock.getNanos();
    }
    adoptInheritedSilences();
  }

  Collection<Entry> getEntries() {
    return entries.values();
  }

  @Nullable Entry find(long memberId) {
    return entries.get(memberId);
  }

  boolean isUnresponsive(long memberId) {
    Entry entry = entries.get(memberId);
    return entry != null && entry.unresponsive;
  }

  boolean isDown(Peer member) {
    Entry entry = entries.get(member.id());
    return entry != null && entry.down;
  }

  long getPingTimeoutNanos() {
    return pingTimeout.getNanos();
  }

  boolean hasMajorityContact() {
    return hasMajorityContact;
  }

  /** Tells whether every running member has had time to answer since the observation started. */
  boolean hasObservedLongEnough() {
    long answerNanos = PING_INTERVAL_NANOS + 2 * pingTimeout.getNanos();
    return clock.getNanos() - observingSinceNanos >= Math.min(answerNanos, CONTACT_NANOS);
  }

  /** Returns the disconnected members, if this member has observed for long enough to tell. */
  Optional<List<Long>> listSilentIds() {
    long nowNanos = clock.getNanos();
    if (!hasObservedLongEnough()) {
      return Optional.empty();
    }
    return Optional.of(
        listIds(entry -> entry.isDisconnected(nowNanos) || isSilenceUnrefuted(entry)));
  }

  /** Any frame shows that a member sends, but only a report shows that it also receives. */
  private boolean isSilenceUnrefuted(Entry entry) {
    return inheritedSilences.contains(entry.peer.id()) && entry.receivingNanos < startNanos;
  }

  /**
   * Returns the eligible members that are unresponsive or disconnected. If those are half of the
   * voters, nothing is ordered until most of them return, and demoting them then would only do
   * harm.
   */
  List<Long> listDemotionCandidates(Roster roster) {
    long nowNanos = clock.getNanos();
    Predicate<Entry> isUnreachable = e -> e.unresponsive || e.isDisconnected(nowNanos);
    return lacksMajorityWithout(isUnreachable, roster)
        ? List.of()
        : listIds(isUnreachable.and(e -> roster.isEligible(e.peer)));
  }

  /**
   * Returns the demotion candidates whose unanswered ping precedes this member's last contact with
   * a majority. A later ping may be unanswered because this member cannot receive.
   */
  List<Long> listVerifiedDemotions(Roster roster) {
    List<Long> candidateIds = listDemotionCandidates(roster);
    if (candidateIds.isEmpty()) {
      return candidateIds;
    }
    long[] heardNanos =
        roster.getVoters().stream().mapToLong(transport::getLastHeardNanos).sorted().toArray();
    long contactNanos =
        Math.max(
            heardNanos[heardNanos.length - roster.getMajority()],
            log.getProgress().lastProgressNanos());
    return candidateIds.stream()
        .filter(id -> requireNonNull(entries.get(id)).isUnreachableBefore(contactNanos))
        .toList();
  }

  /**
   * Returns the silences that are longer than usual, in milliseconds by member id. A checkpoint
   * that lacks a majority is decided after the partition, so it adds no member.
   */
  Map<Long, Long> listSilences(Roster roster) {
    long nowNanos = clock.getNanos();
    Predicate<Entry> isSilent = e -> e.unresponsive || e.getSilenceNanos(nowNanos) > overdueNanos;
    boolean lacksMajority = lacksMajorityWithout(isSilent, roster);
    Map<Long, Long> silenceMillis = new LinkedHashMap<>();
    for (Entry entry : entries.values()) {
      if (isSilent.test(entry) && (!lacksMajority || inheritedSilences.contains(entry.peer.id()))) {
        silenceMillis.put(entry.peer.id(), NANOSECONDS.toMillis(entry.getSilenceNanos(nowNanos)));
      }
    }
    return silenceMillis;
  }

  /** Extends each silence to its length in the last checkpoint. */
  void adoptInheritedSilences() {
    for (Entry entry : entries.values()) {
      long observedNanos = entry.getObservedSilenceNanos(clock.getNanos());
      entry.unobservedNanos = Math.max(inheritedSilences.getNanos(entry.peer) - observedNanos, 0);
    }
  }

  private boolean lacksMajorityWithout(Predicate<Entry> condition, Roster roster) {
    int excludedCount = listIds(condition.and(entry -> roster.isVoter(entry.peer.id()))).size();
    return roster.getVoters().size() - excludedCount < roster.getMajority();
  }

  /** Returns the members that refused a connection, and have not been heard from since. */
  List<Long> listDownIds() {
    return listIds(
        entry -> entry.down && transport.getLastHeardNanos(entry.peer) <= entry.lastHeardNanos);
  }

  List<Long> listIds(Predicate<Entry> condition) {
    List<Long> ids = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (condition.test(entry)) {
        ids.add(entry.peer.id());
      }
    }
    return ids;
  }

  void recordStatus(Peer source, Status status, long ownExecutedSlot) {
    Entry entry = entries.get(source.id());
    if (entry != null
        && (entry.status == null || entry.status.executedSlot() <= status.executedSlot())) {

      if (entry.status == null || !entry.status.ready()) {
        entry.readySinceNanos = clock.getNanos();
      }
      if (!status.stalled() || status.executedSlot() >= ownExecutedSlot) {
        entry.receivingNanos = clock.getNanos();
      }
      entry.status = status;
      entry.statusNanos = clock.getNanos();
      if (entry.answerNanos < entry.firstUnansweredPingNanos) {
        entry.answerNanos = entry.statusNanos;
      }
    }
  }

  /** Verifies a suspicion by ping. If the suspect answers, {@code accuser} is told. */
  void recordSuspicion(long suspectId, Peer accuser) {
    Entry entry = entries.get(suspectId);
    if (entry != null && !entry.unresponsive) {
      entry.accusers.add(accuser);
      ping(entry);
    }
  }

  /** Pings a silent member that the group is waiting for, before any detector suspects it. */
  void verifyResponsive(long memberId) {
    Entry entry = entries.get(memberId);
    if (entry != null
        && entry.firstUnansweredPingNanos == NONE
        && clock.getNanos() - entry.lastHeardNanos > pingTimeout.getNanos()) {
      entry.lastPingNanos = NONE;
      ping(entry);
    }
  }

  /** Returns true if the member was not yet known to be down. */
  boolean recordDown(long memberId) {
    Entry entry = entries.get(memberId);
    if (entry == null || entry.down) {
      return false;
    }
    entry.lastHeardNanos = transport.getLastHeardNanos(entry.peer);
    entry.down = true;
    entry.unresponsive = true;
    return true;
  }

  /** Updates every entry from the transport's last-heard times. Coordinators call this often. */
  void refresh(Roster roster) {
    long nowNanos = clock.getNanos();
    remainingPingCount =
        pingTimeout.getNanos() < CONGESTED_TIMEOUT_NANOS
            ? Integer.MAX_VALUE
            : CONGESTED_PINGS_PER_REFRESH;
    long omittedNanos = platform.nanoTime() - nowNanos - clockOffsetNanos;
    clockOffsetNanos += omittedNanos;
    int contactCount = 0;
    for (Entry entry : entries.values()) {
      if (entry.firstUnansweredPingNanos != NONE) {
        boolean exceedsPause = entry.getSilenceNanos(nowNanos) >= CONTACT_NANOS;
        entry.unobservedNanos +=
            exceedsPause ? omittedNanos : Math.min(omittedNanos, MAX_COUNTED_STALL_NANOS);
      }
      refresh(entry, nowNanos);
      if (nowNanos - entry.lastHeardNanos < CONTACT_NANOS && roster.isVoter(entry.peer.id())) {
        contactCount++;
      }
    }
    sampleResponseTime(roster, nowNanos);
    hasMajorityContact = contactCount >= roster.getMajority();
    if (!hasMajorityContact && nowNanos - startNanos > overdueNanos) {
      // Otherwise the first side of a partition to heal would evict the other.
      restartSilences();
    }
  }

  private void refresh(Entry entry, long nowNanos) {
    long lastHeardNanos = transport.getLastHeardNanos(entry.peer);
    if (lastHeardNanos > entry.lastHeardNanos) {
      entry.unobservedNanos = 0;
    }
    boolean pinged = entry.firstUnansweredPingNanos != NONE;
    if (lastHeardNanos > entry.lastHeardNanos && lastHeardNanos > entry.firstUnansweredPingNanos) {
      recordAnswer(entry, lastHeardNanos);
    } else if ((pinged && nowNanos - entry.firstUnansweredPingNanos > getTimeoutNanos(entry))
        || entry.getSilenceNanos(nowNanos) > CONTACT_NANOS) {
      entry.unresponsive = true;
      entry.accusers.clear();
    }
    entry.lastHeardNanos = lastHeardNanos;
    if (entry.firstUnansweredPingNanos != NONE
        || entry.getSilenceNanos(nowNanos) > overdueNanos + pingTimeout.getNanos()) {
      ping(entry);
    }
  }

  /** A member that has never reached this one may still be opening its connection. */
  private long getTimeoutNanos(Entry entry) {
    boolean isConnecting = entry.lastHeardNanos < 0 && entry.accusers.isEmpty();
    return isConnecting ? CONTACT_NANOS : pingTimeout.getNanos();
  }

  /** Pings one member after another, so that the timeout follows the group's response time. */
  private void sampleResponseTime(Roster roster, long nowNanos) {
    if (nowNanos - lastSampleNanos >= SAMPLE_INTERVAL_NANOS) {
      lastSampleNanos = nowNanos;
      sampledRank = (sampledRank + 1) % roster.getVoters().size();
      ping(requireNonNull(entries.get(roster.getVoters().get(sampledRank).id())));
    }
  }

  private void recordAnswer(Entry entry, long heardNanos) {
    if (!entry.unresponsive
        && entry.firstUnansweredPingNanos != NONE
        && entry.lastHeardNanos >= 0) {
      // A busy member's last frame is up to a whole refresh interval later than its answer.
      long answerNanos =
          entry.answerNanos >= entry.firstUnansweredPingNanos ? entry.answerNanos : heardNanos;
      pingTimeout.raiseTo(RESPONSE_TIME_FACTOR * (answerNanos - entry.firstUnansweredPingNanos));
    }
    if (entry.unresponsive) {
      entry.responsiveSinceNanos = heardNanos;
      if (heardNanos - entry.firstUnansweredPingNanos < LATE_ANSWER_NANOS) {
        pingTimeout.recordSpuriousExpiry();
      }
    }
    entry.unresponsive = false;
    entry.down = false;
    entry.firstUnansweredPingNanos = NONE;
    if (!entry.accusers.isEmpty()) {
      channel.send(List.copyOf(entry.accusers), new HealthMessage.Refutation(entry.peer.id()));
      entry.accusers.clear();
    }
  }

  /** A starved coordinator sees everyone as late. Pinging them all would starve it further. */
  private void ping(Entry entry) {
    long nowNanos = clock.getNanos();
    long intervalNanos = Math.max(PING_INTERVAL_NANOS, pingTimeout.getNanos());
    if (nowNanos - entry.lastPingNanos >= intervalNanos && remainingPingCount > 0) {
      remainingPingCount--;
      entry.lastPingNanos = nowNanos;
      if (entry.firstUnansweredPingNanos == NONE) {
        entry.firstUnansweredPingNanos = nowNanos;
      }
      channel.send(entry.peer, new HealthMessage.Ping());
    }
  }

  private void restartSilences() {
    observingSinceNanos = clock.getNanos();
    entries.values().forEach(entry -> entry.observedSinceNanos = observingSinceNanos);
    adoptInheritedSilences();
  }
}
