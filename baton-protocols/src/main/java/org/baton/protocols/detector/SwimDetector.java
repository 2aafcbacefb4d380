package org.baton.protocols.detector;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.protocols.BuiltInFactory;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * SWIM's probes (Das et al.) with Lifeguard's local health (Dadgar et al.). A silent subject is
 * probed directly, then also through helpers, so one bad link causes no suspicion.
 *
 * <p>Targets and helpers are ring neighbors rather than random members, which bounds the number of
 * links. Nothing is gossiped, because the stack reports suspicions to the coordinators.
 */
public final class SwimDetector implements ProtocolModule {
  private static final int CHANNEL_ID = 1;
  private static final int HELPER_COUNT = 3;

  sealed interface Message {}

  /** {@code isSuspected} tells the target that its {@link Ack} refutes a suspicion. */
  record Ping(long proberId, boolean isSuspected) implements Message {}

  /** Returns to the prober on the path of the {@link Ping}. */
  record Ack(long proberId, long targetId) implements Message {}

  record PingRequest(long targetId) implements Message {}

  /** Lifeguard's nack: the helper is reachable, whether or not the target answers. */
  record PingForwarded() implements Message {}

  private final Roster roster;
  private final Watchlist watchlist;
  private final List<Peer> observers;
  private final Clock clock;
  private final Channel<Message> channel;
  private final Timer periodTimer;
  private long helperHeardNanos;
  private long healthLoweredNanos = Long.MIN_VALUE / 2;

  private SwimDetector(ModuleContext context, Roster roster, Parameters parameters) {
    this.roster = roster;
    this.watchlist = new Watchlist(context, roster, parameters);
    this.observers = watchlist.getObservers();
    this.clock = context.require(Clock.SERVICE);
    this.channel = new Channel<>(context, CHANNEL_ID, Message.class, this::onMessage);
    this.periodTimer = new Timer(context, this::runPeriod);
  }

  @Override
  public void start() {
    watchlist.start();
    runPeriod();
  }

  private void runPeriod() {
    Collection<Watchlist.Subject> subjects = watchlist.updateSubjects();
    subjects.forEach(subject -> probeSubject(subject, subjects));
    periodTimer.schedule(watchlist.getPeriodNanos());
  }

  /** Escalates with the subject's silence, so a subject that sends other frames costs nothing. */
  private void probeSubject(Watchlist.Subject subject, Collection<Watchlist.Subject> subjects) {
    Peer target = subject.getPeer();
    long silenceNanos = subject.getSilenceNanos();
    long periodNanos = watchlist.getPeriodNanos();
    // The silence is negative while a new link gets time for its handshake.
    if (silenceNanos > 0 && silenceNanos < periodNanos) {
      return;
    }
    channel.send(target, new Ping(roster.getSelf().id(), subject.isSuspected()));
    if (subject.isSuspected() || silenceNanos < 2 * periodNanos) {
      return;
    }
    List<Peer> helpers = selectHelpers(target, subjects);
    if (silenceNanos >= watchlist.getTimeoutNanos()
        && !helpers.isEmpty()
        && clock.getNanos() - helperHeardNanos > silenceNanos) {
      lowerLocalHealth();
    }
    if (silenceNanos >= watchlist.getTimeoutNanos()) {
      watchlist.suspect(target);
    } else {
      channel.send(helpers, new PingRequest(target.id()));
    }
  }

  private List<Peer> selectHelpers(Peer target, Collection<Watchlist.Subject> subjects) {
    Stream<Peer> trustedSubjects =
        subjects.stream().filter(subject -> !subject.isSuspected()).map(Watchlist.Subject::getPeer);
    return Stream.concat(trustedSubjects, observers.stream())
        .filter(helper -> !helper.equals(target))
        .distinct()
        .limit(HELPER_COUNT)
        .toList();
  }

  /** Extends the timeout at most once a second, because one incident yields many symptoms. */
  private void lowerLocalHealth() {
    if (clock.getNanos() - healthLoweredNanos >= SECONDS.toNanos(1)) {
      healthLoweredNanos = clock.getNanos();
      watchlist.extendTimeout();
    }
  }

  private void onMessage(Peer source, Message message) {
    long selfId = roster.getSelf().id();
    switch (message) {
      case Ping(long proberId, boolean isSuspected) -> {
        channel.send(source, new Ack(proberId, selfId));
        if (isSuspected) {
          lowerLocalHealth();
        }
      }
      case Ack ack when ack.proberId() == selfId -> watchlist.confirm(getMember(ack.targetId()));
      case Ack ack -> channel.send(getMember(ack.proberId()), ack);
      case PingRequest(long targetId) -> {
        channel.send(getMember(targetId), new Ping(source.id(), false));
        channel.send(source, new PingForwarded());
      }
      case PingForwarded() -> helperHeardNanos = clock.getNanos();
    }
  }

  private Peer getMember(long memberId) {
    return requireNonNull(roster.findMember(memberId), "memberId is not in the roster");
  }

  /** Creates the {@code swim} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.FAILURE_DETECTOR, "swim", MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new SwimDetector(context, roster, parameters);
    }
  }
}
