package org.baton.core.assembly;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.baton.api.Peer;
import org.baton.core.member.attachment.DeliveryHooks;
import org.baton.core.member.attachment.Follower;
import org.baton.core.member.attachment.FollowerLinks;
import org.baton.core.member.attachment.MemberPort;
import org.baton.core.member.attachment.SilentNodePolicy;
import org.baton.core.member.attachment.StallDetector;
import org.baton.core.member.attachment.TakeoverTrigger;
import org.baton.core.member.delivery.DeliveryQueue;
import org.baton.core.member.delivery.StreamConsumer;
import org.baton.core.member.lifecycle.Lifecycle;
import org.baton.core.member.service.OwnNode;
import org.baton.core.memory.InProcessNode;
import org.baton.core.memory.LogReader;
import org.baton.core.memory.NodeMemory;
import org.baton.core.platform.Platform;
import org.baton.core.service.NodeChoice;
import org.baton.core.service.NodeRequest;
import org.baton.core.slot.EpochStart;
import org.baton.core.state.Node;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/**
 * Creates a node's memory or attaches to it, and routes between the member and its node. The
 * protocol thread uses it.
 *
 * <p>An applicant detaches from a node that turns out to be unusable. It gives up a node that it
 * has created only for another node of its host.
 */
final class Attachment {

  private final LocalMember local;
  private final Platform platform;
  private final StreamConsumer consumer;
  private final Delegation delegation;
  private final MemberPort port;
  private final Lifecycle lifecycle;
  private final Runnable onChoiceChanged;
  private final Runnable sendTask;
  private final FollowerLinks links;
  private final StallDetector stallDetector;
  private final List<Long> unusableNodeIds = new ArrayList<>();
  private volatile @Nullable NodeMemory memory;
  private volatile @Nullable Follower follower;
  private @Nullable EpochStart pendingEntry;
  private long selectedNodeId;
  private long announcedNodeId;
  private boolean hasEnteredOwnNode;

  Attachment(
      LocalMember local,
      StreamConsumer consumer,
      Delegation delegation,
      MemberPort port,
      Lifecycle lifecycle,
      Runnable onChoiceChanged) {
    this.local = local;
    this.platform = local.platform();
    this.consumer = consumer;
    this.delegation = delegation;
    this.port = port;
    this.lifecycle = lifecycle;
    this.onChoiceChanged = onChoiceChanged;
    this.links = new FollowerLinks(local, consumer);
    this.stallDetector = new StallDetector(platform.nanoTime());
    this.sendTask =
        () -> lifecycle.runGuarded(() -> delegation.findNode().ifPresent(NodeStack::onSendQueued));
  }

  /** A member that shares no memory needs nobody to tell it its node. */
  void start() {
    if (local.self().sharedMemoryId() == 0) {
      selectedNodeId = local.self().id();
      adoptMemory(
          InProcessNode.attachPrivately(selectedNodeId, platform.createPrivateSpoolStorage()));
    }
  }

  /** See {@link OwnNode#selectNode}. */
  void selectNode(long nodeId) {
    if (nodeId == selectedNodeId
        || (selectedNodeId == local.self().id() && (nodeId == 0 || hasEnteredOwnNode))
        || consumer.hasEntered()
        || unusableNodeIds.contains(nodeId)) {
      return;
    }
    delegation.abandonNode();
    detach();
    selectedNodeId = nodeId;
    announcedNodeId = 0;
    if (nodeId != 0) {
      platform
          .getBackgroundExecutor()
          .execute(() -> lifecycle.runGuarded(() -> openMemory(nodeId)));
    }
  }

  NodeChoice getChoice() {
    Follower current = follower;
    boolean isReady = delegation.isDelegate() || (current != null && current.hasReadStream());
    return new NodeChoice(isReady ? selectedNodeId : 0, List.copyOf(unusableNodeIds));
  }

  /** Thread-safe, once this member has entered its node. */
  NodeMemory getMemory() {
    return requireNonNull(memory);
  }

  /** See {@link OwnNode#enter}. */
  void enter(EpochStart start) {
    pendingEntry = start;
    hasEnteredOwnNode = true;
    selectNode(local.self().id());
    enterIfCreated();
  }

  void submit(NodeRequest request) {
    Follower current = follower;
    if (delegation.isDelegate()) {
      delegation.findNode().orElseThrow().submit(request);
    } else if (current != null) {
      current.submit(request);
    }
  }

  /** Takes a frame for the node side. */
  void onFrame(Peer source, ByteBuf frame) {
    delegation.endTermIfDeposed();
    Follower current = follower;
    if (delegation.isDelegate()) {
      delegation.findNode().orElseThrow().onFrame(source, frame);
    } else if (current != null) {
      links.redirectSender(source, frame, current);
    }
  }

  /** The send queue has a run again. Thread-safe. */
  void onSendQueued() {
    Follower current = follower;
    if (current == null || delegation.isDelegate()) {
      platform.getProtocolExecutor().execute(sendTask);
    } else {
      current.onSendQueued();
    }
  }

  /** Applies the node's new records. {@link #endTurn} follows once their results are published. */
  void runOnce() {
    Follower current = follower;
    if (current != null && !delegation.isDelegate()) {
      current.consumeOnProtocolThread(local.turnBudget());
    }
    delegation.runOnce();
    if (current != null) {
      current.copyOverrunSlots();
    }
    if (links.updateStandbyLinks(delegation.isDelegate()) && memory != null) {
      // During a takeover, the mapping would block the start of the successor's threads.
      memory.prefaultLog();
    }
    if (announcedNodeId != selectedNodeId && getChoice().nodeId() != 0) {
      announcedNodeId = selectedNodeId;
      onChoiceChanged.run();
    }
  }

  /** Returns when the protocol thread must run again, which is within {@code sleepNanos}. */
  long endTurn(long sleepNanos) {
    stallDetector.recordTurn(platform.nanoTime() + sleepNanos);
    Follower current = follower;
    return current == null || current.endHandover() ? sleepNanos : 0;
  }

  /**
   * Gives up as much of the shared memory as possible at the termination, because a callback that
   * does not return would postpone {@link #close} for good. The backlog lasts until the log needs
   * its space.
   */
  void releaseSharedMemory() {
    Follower current = follower;
    if (current == null) {
      return;
    }
    delegation.closeWriter();
    current.stopReading();
  }

  /** Ends the validity of every slot. The delivery thread calls it after the termination. */
  void close() {
    delegation.close();
    detach();
  }

  private void openMemory(long nodeId) {
    if (nodeId != local.self().id()) {
      TakeoverWarmUp.run(local, port.report());
    }
    Optional<NodeMemory> opened =
        nodeId == local.self().id()
            ? Optional.of(platform.createNodeMemory())
            : platform.attachNodeMemory(nodeId);
    lifecycle.executeOnProtocolThread(
        () -> {
          if (nodeId != selectedNodeId || memory != null) {
            opened.ifPresent(NodeMemory::close);
          } else {
            opened.ifPresentOrElse(this::adoptMemory, this::abandonNode);
          }
        });
  }

  private void adoptMemory(NodeMemory opened) {
    memory = opened;
    consumer.setNodeId(opened.getNodeId());
    if (opened.isShared()) {
      LogReader reader = opened.openReader();
      if (reader == null) {
        selectNode(0);
        return;
      }
      follower =
          new Follower(
              platform,
              opened,
              reader,
              consumer,
              port,
              () -> lifecycle.runGuarded(() -> onNodeSilent(opened)));
    }
    Follower current = follower;
    if (current != null) {
      port.backlog().setMemory(current.getPins());
    }
    if (opened.getNodeId() == local.self().id()) {
      delegation.createNode(opened, Optional.ofNullable(current));
      enterIfCreated();
    }
    if (current != null) {
      LongConsumer takeOver =
          term ->
              lifecycle.executeOnProtocolThread(() -> delegation.takeOver(opened, current, term));
      var trigger =
          new TakeoverTrigger(opened, local.self().id(), local.platform().isWarmedUp(), takeOver);
      var hooks = new DeliveryHooks(opened, current, lifecycle::runGuarded);
      port.deliveryQueue().setActivityListener(hooks);
      opened.setDeliveryTask(hooks::readLogIfWoken);
      opened.setNodeThreadTask(() -> runNodeThread(opened, current, trigger));
    }
  }

  private long runNodeThread(NodeMemory attached, Follower current, TakeoverTrigger trigger) {
    try {
      long stallPollNanos = stallDetector.poll(platform.nanoTime());
      boolean isStalled = stallDetector.isStalled();
      attached.setHeartbeatEnabled(!isStalled);
      if (stallDetector.isPermanent(platform.nanoTime()) && attached.isRemoved()) {
        lifecycle.departWithoutProtocolThread();
      }
      if (delegation.isDelegate() && attached.isDelegateSignalled()) {
        platform.getProtocolExecutor().execute(() -> {});
      }
      if (lifecycle.getTermination() == null) {
        long timeoutNanos = Math.min(stallPollNanos, current.poll());
        Node node = consumer.findNode();
        return node == null || isStalled
            ? timeoutNanos
            : Math.min(timeoutNanos, trigger.poll(node, platform.nanoTime()));
      }
      attached.stopAcknowledging();
    } catch (Throwable failure) {
      lifecycle.fail(failure);
    }
    return TimingConfig.DEFAULT.getHeartbeatIntervalNanos();
  }

  private void enterIfCreated() {
    if (pendingEntry != null && delegation.isDelegate()) {
      delegation.findNode().orElseThrow().enter(pendingEntry);
      pendingEntry = null;
    }
  }

  private void onNodeSilent(NodeMemory silent) {
    if (silent.equals(memory)
        && !consumer.hasEntered()
        && SilentNodePolicy.shouldLeave(
            silent, requireNonNull(follower).getIdleNanos(), getChoice().nodeId() != 0)) {
      abandonNode();
    }
  }

  private void abandonNode() {
    unusableNodeIds.add(selectedNodeId);
    selectNode(0);
    onChoiceChanged.run();
  }

  private void detach() {
    port.deliveryQueue().setActivityListener(DeliveryQueue.ActivityListener.NONE);
    Optional.ofNullable(follower).ifPresent(Follower::close);
    Optional.ofNullable(memory).ifPresent(NodeMemory::close);
    follower = null;
    memory = null;
  }
}
