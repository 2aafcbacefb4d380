package org.baton.core.system;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ContractViolation;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Timer;

/**
 * Flow control for the messages of swappable modules, which share their connections with probes,
 * votes and slots.
 *
 * <p>An instance has a small window of unacknowledged frames to each peer, so no frame of the stack
 * waits behind more than that, however slow the peer or the link is. Further frames wait here. A
 * module whose backlog outlasts much progress of its peers has failed. A peer that stops answering
 * makes no progress, so it only causes losses.
 */
public final class ModuleFrames implements ProtocolModule {
  /** A frame costs 1, and 1 more for this many bytes. */
  private static final int BYTES_PER_COST = 256;

  private static final int MIN_WINDOW_COST = 32;
  private static final int MAX_WINDOW_COST = 512;
  private static final int TOTAL_WINDOW_COST = 1 << 14;
  private static final int MAX_WAITING_COST = 1 << 15;

  /** Twice the largest backlog, so that a correct module can drain one after a peer's pause. */
  private static final int MAX_DELAYED_COST = 2 * MAX_WAITING_COST;

  private static final long RESEND_INTERVAL_NANOS =
      TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  sealed interface Message {}

  /** Follows frames with a total of {@code sentCost} on their connection. */
  record Mark(long moduleId, long sentCost) implements Message {}

  record Acknowledgement(long moduleId, long sentCost) implements Message {}

  /** The frames of one instance to one peer. */
  private static final class Flow {
    final ArrayDeque<byte[]> waitingFrames = new ArrayDeque<>(0);
    long waitingCost;
    long sentCost;
    long markedCost;
    long acknowledgedCost;

    /** What has left {@code waitingFrames} since that was last empty. */
    long delayedCost;

    /** The value of {@code waitingCost} when the first of those left. */
    long initialWaitingCost;
  }

  private final Network network;
  private final LongPredicate isInstalled;
  private final Channel<Message> channel;
  private final Timer resendTimer;
  private final Map<Long, Sender> senders = new LinkedHashMap<>();

  /** {@code isInstalled} tells whether the instance with a module id still exists. */
  public ModuleFrames(ModuleContext context, Network network, LongPredicate isInstalled) {
    this.network = network;
    this.isInstalled = isInstalled;
    this.channel =
        new Channel<>(context, ChannelIds.MODULE_WINDOWS, Message.class, this::onMessage);
    this.resendTimer = new Timer(context, this::resendMarks);
  }

  /** Sends, queues or drops {@code frame}, or throws if its module floods its peers. */
  void sendFrame(long moduleId, Peer destination, byte[] frame) {
    if (!senders.containsKey(moduleId)) {
      removeRetiredSenders();
    }
    senders.computeIfAbsent(moduleId, Sender::new).addFrame(destination, frame);
  }

  /** Returns how many frames a module has sent since the previous call for it. */
  public long takeFrameCount(long moduleId) {
    Sender sender = senders.get(moduleId);
    return sender == null ? 0 : sender.takeFrameCount();
  }

  /**
   * Tells whether frames to most of the module's peers wait, although those peers answer. Only the
   * peers that are eligible in {@code roster} count, because the others may be slow.
   */
  public boolean hasLastingBacklog(long moduleId, Roster roster) {
    return matchesMostFlows(moduleId, roster, flow -> flow.delayedCost > 0);
  }

  /** Tells whether those backlogs have grown over several windows. One from a pause shrinks. */
  public boolean hasGrowingBacklog(long moduleId, Roster roster) {
    return matchesMostFlows(
        moduleId,
        roster,
        flow ->
            flow.delayedCost > 2 * MAX_WINDOW_COST
                && flow.waitingCost > 2 * flow.initialWaitingCost);
  }

  private boolean matchesMostFlows(long moduleId, Roster roster, Predicate<Flow> condition) {
    Sender sender = senders.get(moduleId);
    if (sender == null) {
      return false;
    }
    List<Flow> flows =
        sender.flows.entrySet().stream()
            .filter(entry -> roster.isEligible(entry.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    return 2 * flows.stream().filter(condition).count() > flows.size();
  }

  private void onMessage(Peer source, Message message) {
    switch (message) {
      case Mark(long moduleId, long sentCost) ->
          channel.send(source, new Acknowledgement(moduleId, sentCost));
      case Acknowledgement(long moduleId, long sentCost) -> {
        removeRetiredSenders();
        Sender sender = senders.get(moduleId);
        if (sender != null) {
          sender.acknowledgeFrames(source, sentCost);
        }
      }
    }
  }

  private void resendMarks() {
    removeRetiredSenders();
    senders.values().forEach(Sender::resendMarks);
  }

  private void removeRetiredSenders() {
    senders.keySet().removeIf(moduleId -> !isInstalled.test(moduleId));
  }

  private static int computeCost(byte[] frame) {
    return 1 + frame.length / BYTES_PER_COST;
  }

  /** The flows of one instance. */
  private final class Sender {
    private final long moduleId;
    private final Map<Peer, Flow> flows = new LinkedHashMap<>();
    private long waitingCost;
    private long delayedCost;
    private long untakenFrameCount;

    Sender(long moduleId) {
      this.moduleId = moduleId;
    }

    long takeFrameCount() {
      long frameCount = untakenFrameCount;
      untakenFrameCount = 0;
      return frameCount;
    }

    void addFrame(Peer destination, byte[] frame) {
      if (delayedCost > MAX_DELAYED_COST) {
        throw new ContractViolation("it keeps sending messages faster than its peers receive them");
      }
      Flow flow = flows.computeIfAbsent(destination, _ -> new Flow());
      if (flow.waitingFrames.isEmpty() && hasRoom(flow)) {
        transmitFrame(destination, flow, frame);
        return;
      }
      if (waitingCost < MAX_WAITING_COST) {
        flow.waitingFrames.add(frame);
        waitingCost += computeCost(frame);
        flow.waitingCost += computeCost(frame);
      }
      resendTimer.scheduleIfIdle(RESEND_INTERVAL_NANOS);
    }

    void acknowledgeFrames(Peer source, long sentCost) {
      Flow flow = flows.get(source);
      if (flow == null) {
        return;
      }
      flow.acknowledgedCost = Math.clamp(sentCost, flow.acknowledgedCost, flow.sentCost);
      if (flow.delayedCost == 0) {
        flow.initialWaitingCost = flow.waitingCost;
      }
      while (!flow.waitingFrames.isEmpty() && hasRoom(flow)) {
        byte[] frame = flow.waitingFrames.remove();
        int cost = computeCost(frame);
        waitingCost -= cost;
        flow.waitingCost -= cost;
        delayedCost += cost;
        flow.delayedCost += cost;
        transmitFrame(source, flow, frame);
      }
      if (flow.waitingFrames.isEmpty()) {
        delayedCost -= flow.delayedCost;
        flow.delayedCost = 0;
      }
    }

    void resendMarks() {
      flows.forEach(
          (destination, flow) -> {
            if (!hasRoom(flow)) {
              sendMark(destination, flow);
              resendTimer.scheduleIfIdle(RESEND_INTERVAL_NANOS);
            }
          });
    }

    private void transmitFrame(Peer destination, Flow flow, byte[] frame) {
      network.send(destination, Network.Priority.CONTROL, frame, null);
      untakenFrameCount++;
      flow.sentCost += computeCost(frame);
      if (flow.sentCost - flow.markedCost >= getWindowCost() / 2) {
        sendMark(destination, flow);
      }
    }

    private void sendMark(Peer destination, Flow flow) {
      flow.markedCost = flow.sentCost;
      channel.send(destination, new Mark(moduleId, flow.sentCost));
    }

    private boolean hasRoom(Flow flow) {
      return flow.sentCost - flow.acknowledgedCost < getWindowCost();
    }

    private int getWindowCost() {
      return Math.clamp(TOTAL_WINDOW_COST / flows.size(), MIN_WINDOW_COST, MAX_WINDOW_COST);
    }
  }
}
