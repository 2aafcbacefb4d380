package org.baton.core.member.join;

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
import org.baton.core.member.service.OwnNode;
import org.baton.core.service.NodeChoice;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.PendingJoiners;
import org.baton.core.slot.EpochStart;
import org.baton.core.state.GroupState;
import org.baton.core.state.Joiner;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.system.BulkChannel;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.GroupFilter;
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
  private final GroupFilter filter;
  private final OwnNode node;
  private final Channel<AdmissionMessage> channel;
  private final BulkChannel<Welcome> welcomeChannel;
  private final JoinClient joinClient;
  private final PendingJoiners joiners;
  private @Nullable EpochStart epochStart;
  private @Nullable GroupState state;
  private boolean isAdmitting = true;

  private byte @Nullable [] encodedEpochStart;

  public Admission(
      ModuleContext context,
      LocalMember local,
      GroupFilter filter,
      Consumer<Termination> terminator) {
    this.self = local.self();
    this.hasState = local.hasState();
    this.filter = filter;
    this.node = context.require(OwnNode.SERVICE);
    this.joiners = new PendingJoiners(context.require(Clock.SERVICE));
    this.channel =
        new Channel<>(context, ChannelIds.ADMISSION, AdmissionMessage.class, this::onMessage);
    this.welcomeChannel =
        new BulkChannel<>(
            context, ChannelIds.WELCOME, Welcome.class, (_, header, body) -> enter(header, body));
    this.joinClient = new JoinClient(context, local, filter, channel, terminator);
    context.subscribe(OwnNode.SERVICE, this);
    context.subscribe(Transport.SERVICE, joinClient::onPeerDown);
  }

  public JoinClient getJoinClient() {
    return joinClient;
  }

  /** Makes this member answer joiners as it did before it entered its generation. */
  public void stopAdmitting() {
    isAdmitting = false;
  }

  @Override
  public void onEpoch(EpochStart start) {
    joinClient.stopApplying();
    epochStart = start;
    encodedEpochStart = null;
    start.state().membership().learners().stream().filter(joiners::remove).forEach(this::welcome);
  }

  @Override
  public void onState(GroupState next, Roster roster) {
    state = next;
    filter.enterGroup(next.createGroupTag());
  }

  @Override
  public void onChoiceChanged() {
    joinClient.onChoiceChanged();
  }

  private void onMessage(Peer source, AdmissionMessage message) {
    if (filter.isInOtherGroup(source) && !crossesGroups(message)) {
      return;
    }
    if (state == null || !isAdmitting) {
      joinClient.onMessage(source, message);
      return;
    }
    switch (message) {
      case AdmissionMessage.Apply apply -> answerJoiner(source, apply, state.membership());
      case AdmissionMessage.FoundingRequest _ -> sendRedirect(source, state.membership());
      case AdmissionMessage.CheckAddress _, AdmissionMessage.AddressInUse _ ->
          joinClient.onMessage(source, message);
      default -> {}
    }
  }

  /** These only tell either side that it has reached another group. */
  private boolean crossesGroups(AdmissionMessage message) {
    return switch (message) {
      case AdmissionMessage.Apply _ -> state != null && isAdmitting;
      case AdmissionMessage.OtherGroup _,
          AdmissionMessage.CheckAddress _,
          AdmissionMessage.AddressInUse _ ->
          true;
      default -> false;
    };
  }

  /** A member that has yet to execute the change to level 3 knows the group's id as a member's. */
  private static boolean namesOtherGroup(AdmissionMessage.Apply apply, GroupState group) {
    if (apply.groupId().isPresent() && group.getGroupId() != 0) {
      return apply.groupId().get() != group.getGroupId();
    }
    long memberId = apply.groupId().orElse(apply.previousMemberId());
    return memberId != 0
        && !group.membership().listsMemberOrDeparture(memberId)
        && (apply.groupId().isPresent() || group.membership().listsAllDepartures());
  }

  private void answerJoiner(Peer joiner, AdmissionMessage.Apply apply, Membership current) {
    GroupState group = requireNonNull(state);
    Optional<Departure> departure = current.findDeparture(joiner.id());
    Optional<String> conflict =
        apply.hasState() == hasState
            ? apply
                .release()
                .findConflict(group.getLevel())
                .or(() -> apply.settings().findConflict(group))
            : Optional.of(LocalMember.describeStateMismatch(hasState));
    if (filter.isInOtherGroup(joiner) || namesOtherGroup(apply, group)) {
      channel.send(joiner, new AdmissionMessage.OtherGroup(apply.address()));
    } else if (conflict.isPresent()) {
      String reason = "refused by " + apply.address() + ": " + conflict.get();
      channel.send(joiner, new AdmissionMessage.Refuse(false, reason));
    } else if (current
        .findNodeOf(joiner.id())
        .filter(it -> !apply.choice().unusableNodeIds().contains(it.id()))
        .isPresent()) {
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
        assignNode(
            new Joiner(joiner, apply.choice().nodeId(), apply.release()), apply.choice(), current);
      }
    }
  }

  /** A joiner is admitted only once it has created its node, or is reading its log. */
  private void assignNode(Joiner applicant, NodeChoice choice, Membership current) {
    Optional<Node> usable =
        PendingJoiners.findUsableNode(applicant.member(), choice.unusableNodeIds(), current);
    boolean isRedundant = usable.isPresent() && PendingJoiners.canAbandonNode(applicant);
    if ((applicant.createsNode() && !isRedundant)
        || current.findNode(choice.nodeId()).isPresent()) {
      joiners.add(applicant, choice.unusableNodeIds());
      node.submit(new NodeRequest.Admit(applicant, choice.unusableNodeIds()));
    } else {
      long nodeId = usable.map(Node::id).orElseGet(() -> selectCreator(applicant, choice));
      channel.send(
          applicant.member(),
          new AdmissionMessage.SelectNode(current.epoch(), nodeId, choice.nodeId()));
    }
  }

  /** Returns the applicant's id, or 0 while another joiner of its host is creating a node. */
  private long selectCreator(Joiner applicant, NodeChoice choice) {
    Peer joiner = applicant.member();
    Peer creator =
        joiners
            .streamJoiners()
            .filter(Joiner::createsNode)
            .map(Joiner::member)
            .filter(other -> PendingJoiners.sharesMemory(joiner, other))
            .findFirst()
            .orElse(joiner);
    if (!creator.equals(joiner)) {
      return 0;
    }
    joiners.add(new Joiner(joiner, joiner.id(), applicant.release()), choice.unusableNodeIds());
    return joiner.id();
  }

  private void sendRedirect(Peer joiner, Membership current) {
    List<Peer> voters = current.voters().reversed().stream().limit(MAX_REDIRECT_VOTERS).toList();
    boolean isFounding =
        requireNonNull(epochStart)
            .state()
            .durability()
            .filter(it -> !it.established() && it.restart().isEmpty())
            .isPresent();
    channel.send(
        joiner, new AdmissionMessage.Redirect(current.roles().leader(), voters, isFounding));
  }

  /** Only the creator of a node needs this. The other members enter from their node's log. */
  private void welcome(Peer learner) {
    Membership current = requireNonNull(epochStart).state().membership();
    if (current.findNode(learner.id()).filter(it -> !it.voting()).isEmpty()) {
      return;
    }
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
