package org.baton.core.member.attachment;

import io.netty.buffer.ByteBuf;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.member.delivery.StreamConsumer;
import org.baton.core.node.takeover.TermPrefix;
import org.baton.core.platform.Platform;
import org.baton.core.service.NodeRequest;
import org.baton.core.state.Node;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/**
 * A follower's part in the traffic between nodes. The standby keeps open the links that it would
 * need as the delegate, and any follower has a misdirected frame answered. The protocol thread uses
 * it.
 */
public final class FollowerLinks {
  private static final long REDIRECT_INTERVAL_NANOS =
      TimingConfig.DEFAULT.getResponseTimeoutNanos();

  private final Platform platform;
  private final long selfId;
  private final StreamConsumer consumer;
  private final Set<Peer> redirectedSenders = new HashSet<>();
  private long redirectStartNanos;
  private @Nullable List<Peer> openLinks;
  private @Nullable Node lastNode;
  private boolean isStandby;

  public FollowerLinks(LocalMember local, StreamConsumer consumer) {
    this.platform = local.platform();
    this.selfId = local.self().id();
    this.consumer = consumer;
    redirectStartNanos = platform.nanoTime();
  }

  /**
   * Called after each turn. A delegate's node side sets the links itself. Returns whether this
   * member is the standby.
   */
  public boolean updateStandbyLinks(boolean isDelegate) {
    Node node = consumer.findNode();
    if (isDelegate || node == null) {
      openLinks = null;
      return false;
    }
    if (!node.equals(lastNode)) {
      lastNode = node;
      isStandby = node.isDelegateOrStandby(selfId);
    }
    List<Peer> links = isStandby ? consumer.getLinkedMembers() : List.of();
    if (!links.equals(openLinks)) {
      openLinks = links;
      platform.getNetwork().setStandbyPeers(links);
    }
    return isStandby;
  }

  /** Asks the delegate to announce itself to the sender of a frame for the node side. */
  public void redirectSender(Peer source, ByteBuf frame, Follower follower) {
    if (platform.nanoTime() - redirectStartNanos >= REDIRECT_INTERVAL_NANOS) {
      redirectStartNanos = platform.nanoTime();
      redirectedSenders.clear();
    }
    if (redirectedSenders.add(source)) {
      follower.submit(new NodeRequest.Redirect(TermPrefix.readSender(source, frame)));
    }
  }
}
