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
 */
final class Founder {
  private static final int MAX_BACKOFF_ROUNDS = 32;

  private final Peer self;
  private final RandomGenerator random;
  private final SeedAddresses seeds;
  private final Channel<AdmissionMessage> channel;
  private final Runnable onConsent;
  private final Consumer<String> onOtherFounder;

  /** The members that have completed the current phase, by the address that was asked. */
  private final Map<String, Peer> confirmations = new HashMap<>();

  private FoundingRecord.Ballot ballot;
  private Peer firstIncarnation;
  private boolean isRecording;
  private int backoffLimit = 1;
  private int backoffRounds;

  Founder(
      LocalMember local,
      SeedAddresses seeds,
      Channel<AdmissionMessage> channel,
      Runnable onConsent,
      Consumer<String> onOtherFounder) {
    this.self = local.self();
    this.random = local.platform().getRandom();
    this.seeds = seeds;
    this.channel = channel;
    this.onConsent = onConsent;
    this.onOtherFounder = onOtherFounder;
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
      onOtherFounder.accept(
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
    boolean isAlone = confirmations.values().stream().allMatch(self::equals);
    List<String> missing = new ArrayList<>();
    seeds.listUnresolved().forEach(seed -> missing.add(seed + " (does not resolve)"));
    for (String address : seeds.listAddresses()) {
      if (!confirmations.containsKey(address)) {
        missing.add(seeds.describeAddress(address));
      } else if (isAlone) {
        missing.add(seeds.describeAddress(address) + " (leads to this member itself)");
      }
    }
    return missing;
  }

  private void advancePhase() {
    if (!confirmations.containsKey(self.address())) {
      sendRequest(self);
    } else if (!listMissingSeeds().isEmpty()) {
      seeds.listAddresses().stream()
          .map(SeedAddresses::createDestination)
          .forEach(this::sendRequest);
    } else if (isRecording) {
      onConsent.run();
    } else {
      isRecording = true;
      confirmations.clear();
      sendRequest(self);
    }
  }

  private void sendRequest(Peer destination) {
    Optional<Peer> founder = isRecording ? Optional.of(firstIncarnation) : Optional.empty();
    channel.send(
        destination, new AdmissionMessage.FoundingRequest(destination.address(), ballot, founder));
  }
}
