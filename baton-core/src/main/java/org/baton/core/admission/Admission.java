package org.baton.core.admission;

import static java.util.Objects.requireNonNull;
import static org.baton.core.system.Checksums.computeChecksum;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.delivery.EpochStart;
import org.baton.core.node.NodeRequest;
import org.baton.core.node.OwnNode;
import org.baton.core.state.GroupState;
import org.baton.core.state.Joiner;
import org.baton.core.state.Membership;
import org.baton.core.system.BulkChannel;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/** The members' side of joining: answers a {@link JoinClient}, and welcomes it once admitted. */
public final class Admission implements ProtocolModule, OwnNode.Events {

  private static final Codec<EpochStart> EPOCH_START_CODEC = Codec.of(EpochStart.class);

  private static final int MAX_REDIRECT_VOTERS = 8;

  /** The header of a frame whose body is an {@link EpochStart} that contains the receiver. */
  record Welcome(int checksum) {}

  private final Peer self;
  private final boolean hasState;
  private final OwnNode node;
  private final Channel<AdmissionMessage> channel;
  private final BulkChannel<Welcome> welcomeChannel;
  private final JoinClient joinClient;
  private final PendingJoiners joiners;
  private @Nullable EpochStart epochStart;
  private @Nullable Membership membership;

  private byte @Nullable [] encodedEpochStart;

  public Admission(ModuleContext context, LocalMember local, Consumer<Termination> terminator) {
    this.self = local.self();
    this.hasState = local.hasState();
    this.node = context.require(OwnNode.SERVICE);
    this.joiners = new PendingJoiners(context.require(Clock.SERVICE));
    this.channel =
        new Channel<>(context, ChannelIds.ADMISSION, AdmissionMessage.class, this::onMessage);
    this.welcomeChannel =
        new BulkChannel<>(
            context, ChannelIds.WELCOME, Welcome.class, (_, header, body) -> enter(header, body));
    this.joinClient = new JoinClient(context, local, channel, terminator);
    context.subscribe(OwnNode.SERVICE, this);
    context.subscribe(Transport.SERVICE, joinClient::onPeerDown);
  }

  public JoinClient getJoinClient() {
    return joinClient;
  }

  @Override
  public void onEpoch(EpochStart start) {
    epochStart = start;
    encodedEpochStart = null;
    start.state().membership().learners().stream().filter(joiners::remove).forEach(this::welcome);
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    membership = state.membership();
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
    GroupState state = requireNonNull(epochStart).state();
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
      if (current.roles().leader().equals(self)) {
        Joiner applicant = new Joiner(joiner, joiner.id());
        joiners.add(applicant);
        node.submit(new NodeRequest.Admit(applicant));
      }
    }
  }

  private void sendRedirect(Peer joiner, Membership current) {
    List<Peer> voters = current.voters().reversed().stream().limit(MAX_REDIRECT_VOTERS).toList();
    channel.send(joiner, new AdmissionMessage.Redirect(current.roles().leader(), voters));
  }

  private void welcome(Peer learner) {
    if (encodedEpochStart == null) {
      encodedEpochStart = EPOCH_START_CODEC.encode(requireNonNull(epochStart));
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
        node.enter(start);
      }
    }
  }
}
