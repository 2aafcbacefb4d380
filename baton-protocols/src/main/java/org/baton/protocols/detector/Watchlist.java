package org.baton.protocols.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Transport;

/**
 * The members that one detector instance monitors, and which of them it suspects. It provides the
 * {@link FailureDetector} service; a detector decides only when to call {@link #suspect}.
 *
 * <p>The list holds this member's subjects on the {@link ObserverRing}, and adopts the subjects of
 * each suspect. A member that stops together with all its observers is therefore still suspected.
 */
final class Watchlist implements FailureDetector {
  private static final int MAX_SUBJECT_COUNT = 2 * ObserverRing.MAX_DISTANCE;
  private static final long TIMEOUT_MILLIS_PER_COLOCATED_MEMBER = 10;
  private static final int DEFAULT_EVICTION_MILLIS = 2000;
  private static final long MAX_PERIOD_NANOS = SECONDS.toNanos(1);

  /** Extra time for a subject that has never been heard, whose link needs a handshake. */
  private static final long CONNECT_NANOS = MILLISECONDS.toNanos(400);

  /** One monitored member. */
  final class Subject {
    private final Peer peer;
    private long confirmedNanos;
    private boolean isSuspected;
    private long suspectedNanos;

    private Subject(Peer peer) {
      this.peer = peer;
      boolean isConnected = transport.getLastHeardNanos(peer) >= 0;
      this.confirmedNanos = clock.getNanos() + (isConnected ? 0 : CONNECT_NANOS);
    }

    Peer getPeer() {
      return peer;
    }

    boolean isSuspected() {
      return isSuspected;
    }

    /** Tells whether the ring assigns this subject to other observers. */
    boolean isAdopted() {
      return !ownSubjects.contains(peer);
    }

    /** Returns the time since the last sign of life, which is any frame or {@link #confirm}. */
    long getSilenceNanos() {
      return clock.getNanos() - Math.max(confirmedNanos, transport.getLastHeardNanos(peer));
    }
  }

  private final Peer self;
  private final ObserverRing ring;
  private final List<Peer> ownSubjects;
  private final SuspicionTimeout timeout;
  private final long evictionNanos;
  private final Clock clock;
  private final Transport transport;
  private final FailureDetector.Events events;

  /** Those whose {@link #reportSilence} has reached the timeout. They need not be subjects. */
  private final Set<Peer> silentMembers = new HashSet<>();

  private Map<Peer, Subject> subjects = new LinkedHashMap<>();
  private boolean isStale = true;

  Watchlist(ModuleContext context, Roster roster, Parameters parameters) {
    this.self = roster.getSelf();
    this.ring = new ObserverRing(roster.getMembers(), parameters.getInt("observers", 2, 1, 8));
    this.ownSubjects = ring.getSubjects(self);
    int timeoutMillis =
        parameters.getInt("timeout_ms", getDefaultTimeoutMillis(roster), 20, 600_000);
    this.timeout = new SuspicionTimeout(MILLISECONDS.toNanos(timeoutMillis));
    this.clock = context.require(Clock.SERVICE);
    this.transport = context.require(Transport.SERVICE);
    this.events = context.getNotifier(FailureDetector.SERVICE);
    context.subscribe(Transport.SERVICE, this::suspect);
    context.provide(FailureDetector.SERVICE, this);
    int defaultMillis =
        parameters.getString("timeout_ms", "").isEmpty() ? DEFAULT_EVICTION_MILLIS : 0;
    this.evictionNanos =
        MILLISECONDS.toNanos(parameters.getInt("eviction_ms", defaultMillis, 0, 600_000));
  }

  /** Members of one host share its cores, so the default bounds the heartbeats per host. */
  private static int getDefaultTimeoutMillis(Roster roster) {
    Map<String, Integer> memberCounts = new HashMap<>();
    roster.getMembers().forEach(member -> memberCounts.merge(member.host(), 1, Integer::sum));
    return Math.clamp(
        TIMEOUT_MILLIS_PER_COLOCATED_MEMBER * Collections.max(memberCounts.values()), 100, 1000);
  }

  void start() {
    events.onEvictionTimeoutDeclared(evictionNanos);
  }

  /** Returns the members that monitor this one. */
  List<Peer> getObservers() {
    return ring.getObservers(self);
  }

  /** Returns the time between two calls of {@link #updateSubjects}. */
  long getPeriodNanos() {
    return Math.min(timeout.getBaseNanos() / 3, MAX_PERIOD_NANOS);
  }

  long getTimeoutNanos() {
    return timeout.getNanos(clock.getNanos());
  }

  /** Records evidence that this member, rather than its subjects, is slow. */
  void extendTimeout() {
    timeout.extend(clock.getNanos());
  }

  /** Trusts the suspects that were heard again, and returns the current subjects. */
  Collection<Subject> updateSubjects() {
    for (Subject subject : subjects.values()) {
      if (subject.isSuspected
          && transport.getLastHeardNanos(subject.peer) > subject.suspectedNanos) {
        confirm(subject.peer);
      }
    }
    if (isStale) {
      isStale = false;
      selectSubjects();
    }
    return subjects.values();
  }

  void suspect(Peer member) {
    Subject subject = subjects.get(member);
    if (subject != null && !subject.isSuspected) {
      subject.isSuspected = true;
      subject.suspectedNanos = clock.getNanos();
      isStale = true;
      events.onSuspect(member);
    }
  }

  /** Records that {@code member} is alive. */
  void confirm(Peer member) {
    Subject subject = subjects.get(member);
    if (subject == null) {
      return;
    }
    subject.confirmedNanos = clock.getNanos();
    if (subject.isSuspected) {
      subject.isSuspected = false;
      isStale = true;
      silentMembers.remove(member);
      events.onTrust(member);
    }
  }

  @Override
  public void refute(Peer suspect) {
    extendTimeout();
    confirm(suspect);
  }

  @Override
  public void reportSilence(Peer member, long silenceNanos) {
    if (silenceNanos >= getTimeoutNanos()) {
      if (silentMembers.add(member)) {
        events.onSuspect(member);
      }
    } else if (silentMembers.remove(member)
        && !(subjects.containsKey(member) && subjects.get(member).isSuspected)) {
      events.onTrust(member);
    }
  }

  private void selectSubjects() {
    Deque<Peer> candidates = new ArrayDeque<>(ownSubjects);
    // A suspect stays until it is trusted again, so that every suspicion can be withdrawn.
    subjects.values().stream()
        .filter(Subject::isSuspected)
        .map(Subject::getPeer)
        .forEach(candidates::add);
    Map<Peer, Subject> selected = new LinkedHashMap<>();
    while (!candidates.isEmpty() && selected.size() < MAX_SUBJECT_COUNT) {
      Peer peer = candidates.remove();
      if (!peer.equals(self) && !selected.containsKey(peer)) {
        Subject subject = subjects.containsKey(peer) ? subjects.get(peer) : new Subject(peer);
        selected.put(peer, subject);
        if (subject.isSuspected) {
          candidates.addAll(ring.getSubjects(peer));
          candidates.add(ring.getSuccessor(peer));
        }
      }
    }
    subjects = selected;
  }
}
