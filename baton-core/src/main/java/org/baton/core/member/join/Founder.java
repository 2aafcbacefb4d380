package org.baton.core.member.join;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.baton.api.Peer;
import org.baton.core.system.LocalMember;
import org.baton.spi.service.Channel;

/**
 * Obtains the consent of every seed to a new group (model/founding.pml).
 *
 * <p>All first promise a ballot, and then record the founder. A record is permanent, so a founder
 * that shares a seed with an earlier group is stopped. The ballots keep concurrent founders from
 * splitting the records between them. This member goes first in both phases, so that after a crash
 * it recognizes the seeds' records as its own.
 *
 * <p>Without an authorization, this member may be one that has lost its history, and so may its
 * seeds. It only asks them for a group, and stops before anything is recorded.
 */
final class Founder {
  private static final int MAX_BACKOFF_ROUNDS = 32;

  private final LocalMember local;
  private final Peer self;
  private final boolean isAuthorized;
  private final RandomGenerator random;
  private final SeedAddresses seeds;
  private final Channel<AdmissionMessage> channel;
  private final Runnable onConsent;
  private final Consumer<String> onJoinInstead;
  private final Consumer<String> onRefusal;

  /** The members that have completed the current phase, by the address that was asked. */
  private final Map<String, Peer> confirmations = new HashMap<>();

  private FoundingRecord.Ballot ballot;
  private Peer firstIncarnation;
  private boolean isRecording;
  private int backoffLimit = 1;
  private int backoffRounds;

  Founder(
      LocalMember local,
      boolean isAuthorized,
      SeedAddresses seeds,
      Channel<AdmissionMessage> channel,
      Runnable onConsent,
      Consumer<String> onJoinInstead,
      Consumer<String> onRefusal) {
    this.local = local;
    this.isAuthorized = isAuthorized;
    this.onRefusal = onRefusal;
    this.self = local.self();
    this.random = local.platform().getRandom();
    this.seeds = seeds;
    this.channel = channel;
    this.onConsent = onConsent;
    this.onJoinInstead = onJoinInstead;
    this.ballot = new FoundingRecord.Ballot(1, self.id());
    this.firstIncarnation = self;
  }

  /** Repeats the lookups and the requests, which also keeps waiting seeds from timing out. */
  void runRound() {
    seeds.resolveAll();
    if (backoffRounds > 0) {
      backoffRounds--;
    } else {
      advancePhase();
    }
  }

  void onReply(Peer source, AdmissionMessage.FoundingReply reply) {
    FoundingRecord record = reply.record();
    if (source.equals(self) && record.isOwn()) {
      firstIncarnation = record.founder().orElseThrow();
    }
    Peer recorded = record.founder().orElse(firstIncarnation);
    if (!recorded.equals(firstIncarnation)) {
      onJoinInstead.accept(
          "%s has recorded %s at %s as the founder, whose group may have a history; start that member with its data directory"
              .formatted(source, recorded, recorded.address()));
    } else if (isRecording ? record.founder().isPresent() : record.promise().equals(ballot)) {
      boolean isNew = !source.equals(confirmations.put(reply.address(), source));
      if (isNew && (reply.address().equals(self.address()) || listMissingSeeds().isEmpty())) {
        advancePhase();
      }
    } else if (record.promise().isAfter(ballot)) {
      ballot = new FoundingRecord.Ballot(record.promise().number() + 1, self.id());
      isRecording = false;
      confirmations.clear();
      backoffLimit = Math.min(2 * backoffLimit, MAX_BACKOFF_ROUNDS);
      backoffRounds = random.nextInt(backoffLimit);
    }
  }

  /**
   * Describes the seeds that the current phase waits for. An address at which this member answers
   * may be a load balancer, so it is skipped only once another member has answered.
   */
  List<String> listMissingSeeds() {
    List<String> missing = new ArrayList<>();
    seeds.listUnresolved().forEach(seed -> missing.add(seed + " (does not resolve)"));
    for (String address : seeds.listAddresses()) {
      if (!confirmations.containsKey(address)) {
        missing.add(seeds.describeAddress(address));
      } else if (isAlone()) {
        missing.add(seeds.describeAddress(address) + " (leads to this member itself)");
      }
    }
    return missing;
  }

  private boolean isAlone() {
    return confirmations.values().stream().allMatch(self::equals);
  }

  private void advancePhase() {
    if (!confirmations.containsKey(self.address())) {
      sendRequest(self);
    } else if (!listMissingSeeds().isEmpty()) {
      seeds.listAddresses().stream()
          .map(SeedAddresses::createDestination)
          .forEach(this::sendRequest);
    } else if (!isAuthorized) {
      // A restart may need the answer of an emptied directory, so that member keeps running.
      boolean canWait = !isAlone() && local.platform().getDisk().isPresent();
      (canWait ? onJoinInstead : onRefusal).accept(describeRefusal());
    } else if (isRecording) {
      onConsent.run();
    } else {
      isRecording = true;
      confirmations.clear();
      sendRequest(self);
    }
  }

  private String describeRefusal() {
    return local
        .platform()
        .getDisk()
        .map(
            disk ->
                ("founding is not authorized: the data directory %1$s has no history, and no seed is in a group."
                        + " If the group exists, restore that directory or set one of its members as a seed. To found a new one, run 'baton authorize-founding %1$s' (Baton.authorizeFounding) once, while this member is stopped")
                    .formatted(disk))
        .orElse(
            "founding is not authorized, and no seed is in a group. If the memory-only group exists, set one of its members as a seed."
                + " To found a new one, run 'baton authorize-founding DIRECTORY' (Baton.authorizeFounding) once, and pass DIRECTORY as --founding-directory (to Baton.found)");
  }

  private void sendRequest(Peer destination) {
    Optional<Peer> founder = isRecording ? Optional.of(firstIncarnation) : Optional.empty();
    channel.send(
        destination, new AdmissionMessage.FoundingRequest(destination.address(), ballot, founder));
  }
}
