package org.baton.core.node.swap;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.jspecify.annotations.Nullable;

/** Gives a module on trial its work, and judges the result on this member. */
interface TrialDriver extends ProtocolModule {
  long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** Returns what the module has yet to show, or null if it has passed. */
  @Nullable String findShortfall();

  /**
   * Returns for how long the module has worked. A view change gives the trial new instances, which
   * continue from there, so that frequent views cannot keep it from passing.
   */
  default long getProvenNanos() {
    return 0;
  }

  /** A detector runs for long enough to time out once, and its suspicions are counted. */
  final class Detector implements TrialDriver, FailureDetector.Events {
    private static final long OBSERVATION_NANOS = MILLISECONDS.toNanos(250);

    private final Roster roster;
    private final Clock clock;
    private final Set<Peer> suspects = new HashSet<>();
    private final long startNanos;

    Detector(ModuleContext context, Roster roster, FailureDetector.Events meter, long provenNanos) {
      this.roster = roster;
      this.clock = context.require(Clock.SERVICE);
      this.startNanos = clock.getNanos() - provenNanos;
      context.subscribe(FailureDetector.SERVICE, meter);
      context.subscribe(FailureDetector.SERVICE, this);
    }

    @Override
    public @Nullable String findShortfall() {
      if (clock.getNanos() - startNanos < OBSERVATION_NANOS) {
        return "is still under observation";
      }
      return suspectsRunningVoters()
          ? "suspects " + suspects.size() + " of " + roster.getVoters().size() + " voters"
          : null;
    }

    @Override
    public long getProvenNanos() {
      return suspectsRunningVoters() ? 0 : clock.getNanos() - startNanos;
    }

    /** The log is live, so a majority of the voters is running. */
    private boolean suspectsRunningVoters() {
      return suspects.size() > roster.getVoters().size() - roster.getMajority();
    }

    @Override
    public void onSuspect(Peer member) {
      if (roster.isVoter(member.id())) {
        suspects.add(member);
      }
    }

    @Override
    public void onTrust(Peer member) {
      suspects.remove(member);
    }
  }
}
