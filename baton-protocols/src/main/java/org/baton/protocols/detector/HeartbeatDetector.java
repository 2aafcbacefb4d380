package org.baton.protocols.detector;

import java.util.List;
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

/** Each member sends heartbeats to its observers, which suspect it after a period of silence. */
public final class HeartbeatDetector implements ProtocolModule {
  private static final int CHANNEL_ID = 1;

  /** An observer requests the heartbeats of a subject that it has adopted. */
  record Heartbeat(boolean requestsReply) {}

  /** A condition for suspicion in addition to the timeout. */
  interface ArrivalModel {
    default void recordHeartbeat(Peer source, long nowNanos) {}

    boolean isOverdue(Peer subject, long silenceNanos);
  }

  private final Watchlist watchlist;
  private final List<Peer> observers;
  private final ArrivalModel arrivals;
  private final Clock clock;
  private final Channel<Heartbeat> channel;
  private final Timer periodTimer;

  HeartbeatDetector(ModuleContext context, Watchlist watchlist, ArrivalModel arrivals) {
    this.watchlist = watchlist;
    this.observers = watchlist.getObservers();
    this.arrivals = arrivals;
    this.clock = context.require(Clock.SERVICE);
    this.channel = new Channel<>(context, CHANNEL_ID, Heartbeat.class, this::onHeartbeat);
    this.periodTimer = new Timer(context, this::runPeriod);
  }

  @Override
  public void start() {
    watchlist.start();
    runPeriod();
  }

  private void runPeriod() {
    channel.send(observers, new Heartbeat(false));
    long timeoutNanos = watchlist.getTimeoutNanos();
    for (Watchlist.Subject subject : watchlist.updateSubjects()) {
      long silenceNanos = subject.getSilenceNanos();
      if (silenceNanos >= timeoutNanos && arrivals.isOverdue(subject.getPeer(), silenceNanos)) {
        watchlist.suspect(subject.getPeer());
      }
      if (subject.isAdopted()) {
        channel.send(subject.getPeer(), new Heartbeat(true));
      }
    }
    periodTimer.schedule(watchlist.getPeriodNanos());
  }

  private void onHeartbeat(Peer source, Heartbeat heartbeat) {
    watchlist.confirm(source);
    if (heartbeat.requestsReply()) {
      channel.send(source, new Heartbeat(false));
    } else {
      arrivals.recordHeartbeat(source, clock.getNanos());
    }
  }

  /** Creates the {@code heartbeat} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.FAILURE_DETECTOR, "heartbeat", MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new HeartbeatDetector(
          context, new Watchlist(context, roster, parameters), (_, _) -> true);
    }
  }
}
