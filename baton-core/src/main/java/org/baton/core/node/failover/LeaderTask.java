package org.baton.core.node.failover;

import java.util.function.BiConsumer;
import org.baton.core.state.GroupState;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/** Runs an action once per tick while this node leads. */
public final class LeaderTask {
  private record Leadership(GroupState state, Roster roster) {}

  private final BiConsumer<GroupState, Roster> periodicAction;
  private final Clock clock;
  private final Timer timer;
  private @Nullable Leadership leadership;

  public LeaderTask(ModuleContext context, BiConsumer<GroupState, Roster> periodicAction) {
    this.periodicAction = periodicAction;
    this.clock = context.require(Clock.SERVICE);
    this.timer = new Timer(context, this::runTick);
  }

  public void updateState(GroupState state, Roster roster) {
    if (roster.getLeader().equals(roster.getSelf())) {
      leadership = new Leadership(state, roster);
      timer.scheduleIfIdle(0);
    } else {
      stop();
    }
  }

  public void stop() {
    leadership = null;
    timer.cancel();
  }

  public boolean isLeader() {
    return leadership != null;
  }

  void runIfLeader(BiConsumer<GroupState, Roster> action) {
    if (leadership != null) {
      action.accept(leadership.state(), leadership.roster());
    }
  }

  private void runTick() {
    timer.schedule(TimingConfig.DEFAULT.getNanosUntilTick(clock.getNanos()));
    runIfLeader(periodicAction);
  }
}
