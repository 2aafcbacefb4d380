package org.baton.core.replacement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.system.ChannelIds;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Timer;

/**
 * Decides whether a learner's failure to load a module is local, by asking the voters in turn. It
 * is local once one of them has loaded that module. Until then the group may still roll it back.
 */
final class LoadFailureCheck {
  private static final long QUERY_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** A voter of a release without this channel never answers. The failure then counts as local. */
  private static final int MAX_UNANSWERED_QUERIES = 20;

  sealed interface LoadMessage {
    record Query(List<ModuleSpec> modules) implements LoadMessage {}

    /** {@code loadedModules} is the part of the query that the voter has loaded. */
    record Answer(List<ModuleSpec> loadedModules) implements LoadMessage {}
  }

  private final LoadedModules loaded;
  private final BiConsumer<ModuleSpec, String> onLocalFailure;
  private final Channel<LoadMessage> channel;
  private final Timer queryTimer;
  private final Map<ModuleSpec, String> failureReasons = new LinkedHashMap<>();
  private List<Peer> voters = List.of();
  private int nextVoterIndex;
  private int unansweredQueryCount;

  /** {@code onLocalFailure} gets the module and the reason of its failure. */
  LoadFailureCheck(
      ModuleContext context, LoadedModules loaded, BiConsumer<ModuleSpec, String> onLocalFailure) {
    this.loaded = loaded;
    this.onLocalFailure = onLocalFailure;
    this.channel =
        new Channel<>(context, ChannelIds.LOAD_QUERIES, LoadMessage.class, this::onMessage);
    this.queryTimer = new Timer(context, this::queryNextVoter);
  }

  void addFailure(ModuleSpec spec, String reason) {
    failureReasons.put(spec, reason);
    queryTimer.scheduleIfIdle(0);
  }

  /** Forgets the failures of all modules but {@code missingModules}. */
  void updateState(Set<ModuleSpec> missingModules, List<Peer> currentVoters) {
    failureReasons.keySet().retainAll(missingModules);
    voters = currentVoters;
  }

  private void queryNextVoter() {
    List<ModuleSpec> modules = List.copyOf(failureReasons.keySet());
    if (modules.isEmpty()) {
      unansweredQueryCount = 0;
    } else if (unansweredQueryCount == MAX_UNANSWERED_QUERIES) {
      reportLocalFailure(modules);
    } else {
      unansweredQueryCount++;
      nextVoterIndex %= voters.size();
      channel.send(voters.get(nextVoterIndex++), new LoadMessage.Query(modules));
      queryTimer.schedule(QUERY_INTERVAL_NANOS);
    }
  }

  private void onMessage(Peer source, LoadMessage message) {
    switch (message) {
      case LoadMessage.Query query ->
          channel.send(
              source,
              new LoadMessage.Answer(query.modules().stream().filter(loaded::isLoaded).toList()));
      case LoadMessage.Answer answer -> {
        if (voters.contains(source)) {
          unansweredQueryCount = 0;
          reportLocalFailure(answer.loadedModules());
        }
      }
    }
  }

  private void reportLocalFailure(List<ModuleSpec> modules) {
    for (ModuleSpec spec : modules) {
      String reason = failureReasons.remove(spec);
      if (reason != null) {
        onLocalFailure.accept(spec, reason);
        return;
      }
    }
  }
}
