package org.baton.core.member.diagnostics;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.member.diagnostics.Diagnostics.Coverage;
import org.baton.core.node.health.GroupHealth;
import org.baton.core.node.health.HealthInspector;
import org.baton.core.system.ChannelIds;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/** Fetches the members' health from a coordinator, and answers such queries on a coordinator. */
final class HealthQueries {
  /** The leader has this long to answer before the standbys are asked. */
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(250);

  private static final long TIMEOUT_NANOS = TimingConfig.DEFAULT.toleratedPauseNanos();

  sealed interface HealthQueryMessage {}

  record Query(long queryId, Coverage coverage) implements HealthQueryMessage {}

  record Answer(long queryId, GroupHealth health) implements HealthQueryMessage {}

  private record PendingQuery(
      Query query, long deadlineNanos, Consumer<Optional<GroupHealth>> callback) {}

  private final Peer self;
  private final Clock clock;
  private final Supplier<Optional<HealthInspector>> inspector;
  private final Channel<HealthQueryMessage> channel;
  private final Timer retryTimer;
  private final Map<Long, PendingQuery> pendingQueries = new LinkedHashMap<>();
  private List<Peer> coordinators = List.of();
  private long lastQueryId;

  HealthQueries(ModuleContext context, Peer self, Supplier<Optional<HealthInspector>> inspector) {
    this.self = self;
    this.clock = context.require(Clock.SERVICE);
    this.inspector = inspector;
    this.channel =
        new Channel<>(
            context, ChannelIds.HEALTH_QUERIES, HealthQueryMessage.class, this::onMessage);
    this.retryTimer = new Timer(context, this::retryQueries);
  }

  void setCoordinators(List<Peer> coordinators) {
    this.coordinators = coordinators;
  }

  /** {@code callback} gets an empty result if no coordinator answers within about 1 s. */
  void startQuery(Coverage coverage, Consumer<Optional<GroupHealth>> callback) {
    if (coverage == Coverage.NONE || coordinators.isEmpty()) {
      callback.accept(Optional.empty());
      return;
    }
    Query query = new Query(++lastQueryId, coverage);
    long deadlineNanos = clock.getNanos() + TIMEOUT_NANOS;
    pendingQueries.put(query.queryId(), new PendingQuery(query, deadlineNanos, callback));
    channel.send(coordinators.getFirst(), query);
    retryTimer.scheduleIfIdle(RETRY_NANOS);
  }

  private void retryQueries() {
    for (PendingQuery pending : List.copyOf(pendingQueries.values())) {
      if (clock.getNanos() >= pending.deadlineNanos()) {
        finishQuery(pending.query().queryId(), Optional.empty());
      } else {
        channel.send(coordinators, pending.query());
        retryTimer.scheduleIfIdle(RETRY_NANOS);
      }
    }
  }

  private void onMessage(Peer source, HealthQueryMessage message) {
    switch (message) {
      case Query(long queryId, Coverage coverage) -> {
        if (coordinators.contains(self)) {
          inspector
              .get()
              .map(
                  it ->
                      coverage == Coverage.GROUP
                          ? it.inspectGroup()
                          : it.inspectMember(source.id()))
              .ifPresent(health -> channel.send(source, new Answer(queryId, health)));
        }
      }
      case Answer(long queryId, GroupHealth health) -> finishQuery(queryId, Optional.of(health));
    }
  }

  private void finishQuery(long queryId, Optional<GroupHealth> health) {
    PendingQuery pending = pendingQueries.remove(queryId);
    if (pending != null) {
      pending.callback().accept(health);
    }
  }
}
