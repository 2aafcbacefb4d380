package org.baton.core.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.platform.Network;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** The joiner's side of admission: asks its seeds until it is admitted, or may found the group. */
public final class JoinClient {
  private static final Logger LOG = PlainTextLogger.getLogger(JoinClient.class);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final long SEARCH_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long TIMEOUT_SECONDS = 30;
  private static final int RETRIES_PER_WARNING = 50;

  private final Peer self;
  private final AdmissionMessage.Apply request;
  private final Clock clock;
  private final Channel<AdmissionMessage> channel;
  private final Timer retryTimer;
  private final Consumer<Termination> terminator;
  private final List<String> seeds;
  private final Set<String> refusingSeeds = new HashSet<>();
  private final Set<String> seedsWithoutGroup = new HashSet<>();
  private AdmissionMessage.@Nullable Redirect redirect;
  private @Nullable Runnable foundGroup;
  private long lastAnswerNanos;
  private int retryCount;
  private boolean applying;
  private boolean knowsOfGroup;
  private boolean hasUsedDirectory;

  JoinClient(
      ModuleContext context,
      LocalMember local,
      Channel<AdmissionMessage> channel,
      Consumer<Termination> terminator) {
    this.self = local.self();
    this.request = new AdmissionMessage.Apply(local.hasState());
    this.clock = context.require(Clock.SERVICE);
    this.channel = channel;
    this.retryTimer = new Timer(context, this::retry);
    this.terminator = terminator;
    this.seeds =
        local.config().seeds().stream()
            .distinct()
            .filter(it -> !it.equals(self.address()))
            .toList();
  }

  /** Asks for admission, and terminates this member if no member answers for 30 s. */
  public void join() {
    if (seeds.isEmpty()) {
      terminate(
          Termination.Cause.FAILED,
          "joining needs a seed other than this member's own address " + self.address());
    } else {
      startApplying();
    }
  }

  /** Runs {@code onNoGroup} once every seed has shown that it is in no group. Otherwise joins. */
  public void joinOrFound(Runnable onNoGroup) {
    foundGroup = onNoGroup;
    startApplying();
    foundIfNoGroupExists();
  }

  /** Asks for admission without a timeout, because a restart from disk may need this member. */
  public void joinFromUsedDirectory() {
    hasUsedDirectory = true;
    startApplying();
  }

  /** Also asks {@code member}, once. */
  public void applyTo(Peer member) {
    channel.send(member, request);
  }

  /** Ignores any admission from now on. */
  public void stopApplying() {
    applying = false;
    foundGroup = null;
  }

  boolean isApplying() {
    return applying;
  }

  void onMessage(Peer source, AdmissionMessage message) {
    switch (message) {
      case AdmissionMessage.Apply _ -> {
        if (hasUsedDirectory) {
          channel.send(source, new AdmissionMessage.Defer());
        }
      }
      case AdmissionMessage.Probe(String seed) -> answerFounder(source, seed);
      case AdmissionMessage.Redirect next -> {
        recordAnswer();
        if (redirect == null || !redirect.leader().equals(next.leader())) {
          applyTo(next.leader());
        }
        redirect = next;
      }
      case AdmissionMessage.Defer _ -> recordAnswer();
      case AdmissionMessage.NoGroup(String seed) -> recordSeedWithoutGroup(seed);
      case AdmissionMessage.Refuse(boolean evicted, String reason) ->
          terminate(evicted ? Termination.Cause.EVICTED : Termination.Cause.FAILED, reason);
    }
  }

  public void onPeerDown(Peer peer) {
    if (peer.id() == Network.ANY_ID) {
      recordSeedWithoutGroup(peer.address());
    }
  }

  public void onHandshakeRefused(Peer peer, String reason) {
    if (applying && peer.id() == Network.ANY_ID && seeds.contains(peer.address())) {
      refusingSeeds.add(peer.address());
      if (foundGroup != null || refusingSeeds.containsAll(seeds)) {
        terminate(
            Termination.Cause.FAILED,
            "the seed " + peer.address() + " refused the connection: " + reason);
      }
    }
  }

  private void startApplying() {
    applying = true;
    lastAnswerNanos = clock.getNanos();
    retry();
  }

  private void retry() {
    if (!applying) {
      return;
    }
    long unansweredNanos = clock.getNanos() - lastAnswerNanos;
    if (!hasUsedDirectory && unansweredNanos > SECONDS.toNanos(TIMEOUT_SECONDS)) {
      terminateAfterTimeout();
      return;
    }
    if (foundGroup != null) {
      seeds.forEach(this::applyToSeed);
    } else if (!seeds.isEmpty()) {
      applyToSeed(seeds.get(retryCount % seeds.size()));
    }
    if (redirect != null) {
      applyTo(redirect.leader());
      if (unansweredNanos > SEARCH_DELAY_NANOS && !redirect.voters().isEmpty()) {
        applyTo(redirect.voters().get(retryCount % redirect.voters().size()));
      }
    }
    if (++retryCount % RETRIES_PER_WARNING == 0) {
      LOG.warn("{} is still waiting for admission through {}", self, seeds);
    }
    retryTimer.schedule(RETRY_NANOS);
  }

  private void applyToSeed(String seed) {
    channel.send(
        new Peer(Network.ANY_ID, seed, seed, seed),
        foundGroup != null ? new AdmissionMessage.Probe(seed) : request);
  }

  /** Of two founders that ask each other, the one with the lower address founds the group. */
  private void answerFounder(Peer founder, String seed) {
    boolean hasPriority = foundGroup != null && self.address().compareTo(founder.address()) < 0;
    if (hasUsedDirectory || knowsOfGroup) {
      channel.send(founder, new AdmissionMessage.Defer());
    } else if (applying && !hasPriority) {
      if (!founder.equals(self)) {
        foundGroup = null;
      }
      channel.send(founder, new AdmissionMessage.NoGroup(seed));
    }
  }

  private void recordAnswer() {
    lastAnswerNanos = clock.getNanos();
    knowsOfGroup = true;
    foundGroup = null;
  }

  private void recordSeedWithoutGroup(String seed) {
    if (applying && seeds.contains(seed) && seedsWithoutGroup.add(seed)) {
      foundIfNoGroupExists();
      retryTimer.schedule(0);
    }
  }

  private void foundIfNoGroupExists() {
    Runnable action = foundGroup;
    if (action != null && seedsWithoutGroup.containsAll(seeds)) {
      stopApplying();
      action.run();
    }
  }

  private void terminateAfterTimeout() {
    if (foundGroup == null) {
      terminate(
          Termination.Cause.JOIN_TIMED_OUT,
          "no member has answered for " + TIMEOUT_SECONDS + " s through the seeds " + seeds);
    } else {
      terminate(
          Termination.Cause.FAILED,
          "cannot found a group, because the seeds %s have not answered for %d s and may be in one"
              .formatted(
                  seeds.stream().filter(seed -> !seedsWithoutGroup.contains(seed)).toList(),
                  TIMEOUT_SECONDS));
    }
  }

  private void terminate(Termination.Cause cause, String detail) {
    terminator.accept(new Termination(cause, detail));
  }
}
