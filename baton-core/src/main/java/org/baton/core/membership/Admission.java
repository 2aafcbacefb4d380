package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.delivery.EpochStart;
import org.baton.core.delivery.Group;
import org.baton.core.platform.Network;
import org.baton.core.state.Membership;
import org.baton.core.system.BulkChannel;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Both sides of joining: a joiner's requests to its seeds, and the members' answers. */
final class Admission {
  private static final Logger LOG = PlainTextLogger.getLogger(Admission.class);
  private static final Codec<EpochStart> EPOCH_START_CODEC = Codec.of(EpochStart.class);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final long APPLICATION_EXPIRY_NANOS = SECONDS.toNanos(1);
  private static final int RETRIES_PER_WARNING = 50;
  private static final int MAX_ADMISSIONS_PER_VIEW = 256;

  sealed interface Message {}

  record Apply() implements Message {}

  record Redirect(Peer leader) implements Message {}

  record Refuse(boolean evicted, String reason) implements Message {}

  /** The header of a frame whose body is an {@link EpochStart} that contains the receiver. */
  record Welcome() {}

  private final Peer self;
  private final Clock clock;
  private final Group group;
  private final Channel<Message> channel;
  private final BulkChannel<Welcome> welcomeChannel;
  private final Timer retryTimer;
  private final Consumer<Termination> terminator;
  private final List<Peer> seeds;
  private final Set<String> refusingSeeds = new HashSet<>();
  private final LinkedHashMap<Peer, Long> applicants = new LinkedHashMap<>();
  private @Nullable Membership membership;
  private @Nullable Peer knownLeader;
  private byte @Nullable [] encodedEpochStart;
  private int retryCount;
  private boolean joining;

  Admission(ModuleContext context, LocalMember local, Consumer<Termination> terminator) {
    this.self = local.self();
    this.clock = context.require(Clock.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.channel = new Channel<>(context, Message.class, this::onMessage);
    this.welcomeChannel = new BulkChannel<>(context, Welcome.class, (_, _, body) -> enter(body));
    this.retryTimer = new Timer(context, this::apply);
    this.terminator = terminator;
    this.seeds =
        local.config().seeds().stream()
            .distinct()
            .filter(address -> !address.equals(self.address()))
            .map(address -> new Peer(Network.ANY_ID, address, address, address))
            .toList();
  }

  void start(boolean requiresSeeds) {
    joining = true;
    if (requiresSeeds && seeds.isEmpty()) {
      fail("joining needs a seed other than this member's own address " + self.address());
    } else {
      apply();
    }
  }

  void stop() {
    joining = false;
  }

  void applyTo(Peer member) {
    channel.send(member, new Apply());
  }

  /** Asks the next seed, and the leader if it is known, until this member is welcomed. */
  private void apply() {
    if (!joining) {
      return;
    }
    if (!seeds.isEmpty()) {
      applyTo(seeds.get(retryCount % seeds.size()));
    }
    if (knownLeader != null) {
      applyTo(knownLeader);
    }
    if (++retryCount % RETRIES_PER_WARNING == 0) {
      LOG.warn(
          "{} is still waiting for admission through {}",
          self,
          seeds.stream().map(Peer::address).toList());
    }
    retryTimer.schedule(RETRY_NANOS);
  }

  void onHandshakeRefused(Peer peer, String reason) {
    if (joining
        && peer.id() == Network.ANY_ID
        && seeds.stream().anyMatch(seed -> seed.address().equals(peer.address()))) {
      refusingSeeds.add(peer.address());
      if (refusingSeeds.size() >= seeds.size()) {
        fail("the seed " + peer.address() + " refused the connection: " + reason);
      }
    }
  }

  void updateMembership(Membership next) {
    boolean epochChanged = membership == null || membership.epoch() != next.epoch();
    membership = next;
    if (epochChanged) {
      encodedEpochStart = null;
      next.learners().stream().filter(m -> applicants.remove(m) != null).forEach(this::welcome);
    }
  }

  /** Returns the joiners that the next view should admit. */
  List<Peer> listApplicants(Roster roster) {
    applicants.values().removeIf(nanos -> clock.getNanos() - nanos > APPLICATION_EXPIRY_NANOS);
    return applicants.keySet().stream()
        .filter(applicant -> roster.getRank(applicant.id()) < 0)
        .limit(MAX_ADMISSIONS_PER_VIEW)
        .toList();
  }

  private void onMessage(Peer source, Message message) {
    if (membership != null) {
      if (message instanceof Apply) {
        answer(source, membership);
      }
    } else if (message instanceof Redirect redirect && !redirect.leader().equals(knownLeader)) {
      knownLeader = redirect.leader();
      applyTo(redirect.leader());
    } else if (message instanceof Refuse refuse) {
      Termination.Cause cause =
          refuse.evicted() ? Termination.Cause.EVICTED : Termination.Cause.FAILED;
      terminator.accept(new Termination(cause, refuse.reason()));
    }
  }

  private void answer(Peer joiner, Membership current) {
    Optional<Departure> departure = current.findDeparture(joiner.id());
    if (current.learners().contains(joiner)) {
      welcome(joiner);
    } else if (departure.isPresent()) {
      channel.send(joiner, new Refuse(true, departure.get().reason()));
    } else if (current.voters().size() + current.learners().size() >= Membership.MAX_MEMBERS) {
      channel.send(
          joiner, new Refuse(false, "the group has " + Membership.MAX_MEMBERS + " members"));
    } else if (!current.roles().leader().equals(self)) {
      channel.send(joiner, new Redirect(current.roles().leader()));
    } else if (applicants.size() < Membership.MAX_MEMBERS) {
      applicants.put(joiner, clock.getNanos());
    }
  }

  private void welcome(Peer learner) {
    if (encodedEpochStart == null) {
      encodedEpochStart = EPOCH_START_CODEC.encode(group.getEpochStart().orElseThrow());
    }
    welcomeChannel.send(learner, new Welcome(), encodedEpochStart);
  }

  private void enter(ByteBuf body) {
    if (joining) {
      EpochStart start = EPOCH_START_CODEC.decode(ByteBufUtil.getBytes(body));
      if (start.state().membership().learners().contains(self)) {
        joining = false;
        group.enter(start);
      }
    }
  }

  private void fail(String reason) {
    terminator.accept(new Termination(Termination.Cause.FAILED, reason));
  }
}
