package org.baton.core.admission;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.baton.core.system.Checksums.computeChecksum;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.delivery.EpochStart;
import org.baton.core.delivery.Group;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.system.BulkChannel;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/** The members' side of joining: answers a {@link JoinClient}, and welcomes it once admitted. */
public final class Admission {

  private static final Codec<EpochStart> EPOCH_START_CODEC = Codec.of(EpochStart.class);

  private static final long APPLICATION_EXPIRY_NANOS = SECONDS.toNanos(1);
  private static final int MAX_REDIRECT_VOTERS = 8;
  private static final int MAX_ADMISSIONS_PER_VIEW = 256;

  /** The header of a frame whose body is an {@link EpochStart} that contains the receiver. */
  record Welcome(int checksum) {}

  private final Peer self;
  private final boolean hasState;
  private final Clock clock;
  private final Group group;
  private final Channel<AdmissionMessage> channel;
  private final BulkChannel<Welcome> welcomeChannel;
  private final JoinClient joinClient;
  private final LinkedHashMap<Peer, Long> joiners = new LinkedHashMap<>();
  private @Nullable Membership membership;

  private byte @Nullable [] encodedEpochStart;

  public Admission(ModuleContext context, LocalMember local, Consumer<Termination> terminator) {
    this.self = local.self();
    this.hasState = local.hasState();
    this.clock = context.require(Clock.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.channel =
        new Channel<>(context, ChannelIds.ADMISSION, AdmissionMessage.class, this::onMessage);
    this.welcomeChannel =
        new BulkChannel<>(
            context, ChannelIds.WELCOME, Welcome.class, (_, header, body) -> enter(header, body));
    this.joinClient = new JoinClient(context, local, channel, terminator);
  }

  public JoinClient getJoinClient() {
    return joinClient;
  }

  public void updateMembership(Membership next) {
    boolean epochChanged = membership == null || membership.epoch() != next.epoch();
    membership = next;
    if (epochChanged) {
      encodedEpochStart = null;
      next.learners().stream().filter(m -> joiners.remove(m) != null).forEach(this::welcome);
    }
  }

  /** Returns the joiners that the next view should admit. */
  public List<Peer> listJoiners(Roster roster) {
    joiners.values().removeIf(nanos -> clock.getNanos() - nanos > APPLICATION_EXPIRY_NANOS);
    return joiners.keySet().stream()
        .filter(joiner -> roster.getRank(joiner.id()) < 0)
        .limit(MAX_ADMISSIONS_PER_VIEW)
        .toList();
  }

  private void onMessage(Peer source, AdmissionMessage message) {
    if (membership == null) {
      joinClient.onMessage(source, message);
      return;
    }
    switch (message) {
      case AdmissionMessage.Apply apply -> answerJoiner(source, apply, membership);
      case AdmissionMessage.FoundingRequest _ -> sendRedirect(source, membership);
      case AdmissionMessage.CheckAddress _, AdmissionMessage.AddressInUse _ ->
          joinClient.onMessage(source, message);
      default -> {}
    }
  }

  private Optional<Long> findGroupId() {
    GroupState state = group.getEpochStart().orElseThrow().state();
    return state.durability().map(durability -> durability.record().groupId());
  }

  private void answerJoiner(Peer joiner, AdmissionMessage.Apply apply, Membership current) {
    Optional<Departure> departure = current.findDeparture(joiner.id());
    if (apply.groupId().isPresent() && !apply.groupId().equals(findGroupId())) {
      channel.send(joiner, new AdmissionMessage.OtherGroup(apply.address()));
    } else if (apply.hasState() != hasState) {
      String reason =
          "refused by " + apply.address() + ": " + LocalMember.describeStateMismatch(hasState);
      channel.send(joiner, new AdmissionMessage.Refuse(false, reason));
    } else if (current.learners().contains(joiner)) {
      welcome(joiner);
    } else if (departure.isPresent()) {
      channel.send(joiner, new AdmissionMessage.Refuse(true, departure.get().reason()));
    } else if (current.voters().size() + current.learners().size() >= Membership.MAX_MEMBERS) {
      channel.send(
          joiner,
          new AdmissionMessage.Refuse(
              false, "the group has " + Membership.MAX_MEMBERS + " members"));
    } else {
      sendRedirect(joiner, current);
      if (current.roles().leader().equals(self) && joiners.size() < Membership.MAX_MEMBERS) {
        joiners.put(joiner, clock.getNanos());
      }
    }
  }

  private void sendRedirect(Peer joiner, Membership current) {
    List<Peer> voters = current.voters().reversed().stream().limit(MAX_REDIRECT_VOTERS).toList();
    channel.send(joiner, new AdmissionMessage.Redirect(current.roles().leader(), voters));
  }

  private void welcome(Peer learner) {
    if (encodedEpochStart == null) {
      encodedEpochStart = EPOCH_START_CODEC.encode(group.getEpochStart().orElseThrow());
    }
    welcomeChannel.send(
        learner, new Welcome(computeChecksum(encodedEpochStart)), encodedEpochStart);
  }

  private void enter(Welcome header, ByteBuf body) {
    byte[] bytes = ByteBufUtil.getBytes(body);
    if (joinClient.isApplying() && computeChecksum(bytes) == header.checksum()) {
      EpochStart start = EPOCH_START_CODEC.decode(bytes);
      if (start.state().membership().learners().contains(self)) {
        joinClient.stopApplying();
        group.enter(start);
      }
    }
  }
}
