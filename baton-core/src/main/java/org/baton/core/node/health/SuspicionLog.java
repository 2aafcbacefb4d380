package org.baton.core.node.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/** Remembers who suspected whom, for operators. */
final class SuspicionLog {
  private static final int MAX_SUSPECTS = 64;
  private static final int MAX_NAMED_ACCUSERS = 3;

  private record Episode(Set<Peer> accusers, long lastReportNanos) {}

  private final SequencedMap<Peer, Episode> episodes = new LinkedHashMap<>();

  void recordSuspicion(Peer suspect, Peer accuser, long nowNanos) {
    Episode current = findCurrentEpisode(suspect, nowNanos);
    Set<Peer> accusers = current == null ? new LinkedHashSet<>() : current.accusers();
    accusers.add(accuser);
    episodes.putLast(suspect, new Episode(accusers, nowNanos));
    if (episodes.size() > MAX_SUSPECTS) {
      episodes.pollFirstEntry();
    }
  }

  boolean isSuspected(Peer member, long nowNanos) {
    return findCurrentEpisode(member, nowNanos) != null;
  }

  List<Suspicion> listSuspicions(long nowNanos) {
    List<Suspicion> suspicions = new ArrayList<>();
    episodes.forEach(
        (suspect, episode) ->
            suspicions.add(
                new Suspicion(
                    suspect,
                    episode.accusers().stream().limit(MAX_NAMED_ACCUSERS).toList(),
                    episode.accusers().size(),
                    NANOSECONDS.toMillis(nowNanos - episode.lastReportNanos()))));
    return suspicions;
  }

  private @Nullable Episode findCurrentEpisode(Peer suspect, long nowNanos) {
    Episode episode = episodes.get(suspect);
    return episode != null
            && nowNanos - episode.lastReportNanos() < TimingConfig.DEFAULT.toleratedPauseNanos()
        ? episode
        : null;
  }
}
