package org.baton.core.service;

import java.util.function.Consumer;
import org.baton.core.state.Command;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;

/** Submits a command that its sender derives again and again, no more often than is useful. */
public final class RepeatedCommand {
  private static final long INTERVAL_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  private final Clock clock;
  private final Consumer<Command> submitter;
  private long nextSubmissionNanos;

  public RepeatedCommand(ModuleContext context) {
    this(context.require(Clock.SERVICE), context.require(GroupLog.SERVICE)::submit);
  }

  public RepeatedCommand(Clock clock, Consumer<Command> submitter) {
    this.clock = clock;
    this.submitter = submitter;
  }

  public void submit(Command command) {
    if (clock.getNanos() >= nextSubmissionNanos) {
      nextSubmissionNanos = clock.getNanos() + INTERVAL_NANOS;
      submitter.accept(command);
    }
  }

  /** The last command has taken effect, so the next one need not wait. */
  public void reset() {
    nextSubmissionNanos = 0;
  }
}
