package org.baton.simulator.platform;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.jspecify.annotations.Nullable;

/** The links between processes. A node is an address, which successive processes occupy. */
public final class SimulatedNetwork {
  /** Selects directed links by node index. */
  @FunctionalInterface
  public interface LinkSet {
    boolean contains(int sourceNode, int destinationNode);
  }

  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final int MAX_HELD_FRAMES_PER_LINK = 64;
  private static final long RECONNECT_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private static final class Link {
    final long[] lastArrivalNanos = new long[Network.Priority.values().length];
    long extraDelayNanos;
    long nextRefusalNanos;
    int heldFrameCount;
  }

  private static final class Node {
    final int index;
    final long[] uplinkIdleNanos = new long[Network.Priority.values().length];
    @Nullable Link[] links = new Link[0];
    @Nullable SimulatedProcess process;
    long extraDelayNanos;
    long bulkDelayNanos;
    boolean isRejecting;

    Node(int index) {
      this.index = index;
    }

    Link getLink(Node destination) {
      if (destination.index >= links.length) {
        links = Arrays.copyOf(links, 2 * destination.index + 1);
      }
      Link link = links[destination.index];
      if (link == null) {
        link = new Link();
        links[destination.index] = link;
      }
      return link;
    }
  }

  private final EventQueue events;
  private final SeededRandom random;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<String, Node> nodesByAddress = new HashMap<>();
  private final List<LinkSet> blockedLinks = new ArrayList<>();
  private List<Frame> heldFrames = new ArrayList<>();
  private NetworkConditions conditions = NetworkConditions.CLEAN;
  private UnaryOperator<Frame> interceptor = UnaryOperator.identity();
  private long frameCount;

  public SimulatedNetwork(EventQueue events, SeededRandom random) {
    this.events = events;
    this.random = random;
  }

  public static String getAddress(int nodeIndex) {
    return "node" + nodeIndex + ":7800";
  }

  /** Makes the first {@code nodeCount} addresses refuse connections while nothing listens. */
  public void addNodes(int nodeCount) {
    getNode(nodeCount - 1);
  }

  public NetworkConditions getConditions() {
    return conditions;
  }

  public void setConditions(NetworkConditions newConditions) {
    conditions = newConditions;
  }

  /** Delays every frame from or to a node. */
  public void setExtraDelay(int nodeIndex, long delayNanos) {
    getNode(nodeIndex).extraDelayNanos = delayNanos;
  }

  /** Delays every frame from one node to another. */
  public void setLinkDelay(int sourceIndex, int destinationIndex, long delayNanos) {
    getNode(sourceIndex).getLink(getNode(destinationIndex)).extraDelayNanos = delayNanos;
  }

  /** Delays the bulk frames to a node, as a queue before a slow link does. */
  public void setBulkDelay(int nodeIndex, long delayNanos) {
    getNode(nodeIndex).bulkDelayNanos = delayNanos;
  }

  /** Answers every frame from or to a node with a refusal, as a rejecting firewall does. */
  public void setRejecting(int nodeIndex, boolean isRejecting) {
    getNode(nodeIndex).isRejecting = isRejecting;
  }

  /** Passes each frame through {@code function} as it is sent. */
  public void setInterceptor(UnaryOperator<Frame> function) {
    interceptor = function;
  }

  public long getFrameCount() {
    return frameCount;
  }

  public void block(LinkSet links) {
    blockedLinks.add(links);
  }

  public void unblock(LinkSet links) {
    blockedLinks.remove(links);
    List<Frame> frames = heldFrames;
    heldFrames = new ArrayList<>();
    for (Frame frame : frames) {
      Node source = getNode(frame.source().getNodeIndex());
      Node destination = requireNonNull(nodesByAddress.get(frame.destination().address()));
      source.getLink(destination).heldFrameCount--;
      transmit(frame, source, destination, events.getNanos());
    }
  }

  void attach(SimulatedProcess process) {
    getNode(process.getNodeIndex()).process = process;
  }

  /** Tells the peers that have a connection to a terminated process, as TCP resets do. */
  void resetConnections(SimulatedProcess process) {
    Node node = getNode(process.getNodeIndex());
    for (Node peer : nodes) {
      if (peer.process != null && peer.getLink(node).lastArrivalNanos[0] > 0) {
        refuseConnection(peer.process, node, process.getSelf());
      }
    }
  }

  void send(Frame original) {
    Frame frame = interceptor.apply(original);
    Node source = getNode(frame.source().getNodeIndex());
    Node destination = nodesByAddress.get(frame.destination().address());
    int priority = frame.priority().ordinal();
    long queuedNanos = Math.max(source.uplinkIdleNanos[priority] - events.getNanos(), 0);
    if (destination == null || queuedNanos > getTransmissionNanos(MAX_QUEUED_BYTES)) {
      return;
    }
    frameCount++;
    long departureNanos =
        events.getNanos() + queuedNanos + getTransmissionNanos(frame.getByteCount());
    source.uplinkIdleNanos[priority] = departureNanos;
    if (!random.nextBoolean(conditions.lossRate())) {
      transmit(frame, source, destination, departureNanos);
    }
    if (random.nextBoolean(conditions.duplicateRate())) {
      events.scheduleAt(
          departureNanos + conditions.delayNanos() + random.nextNanos(0.01, 2000),
          () -> arrive(frame, source, destination));
    }
  }

  private void transmit(Frame frame, Node source, Node destination, long departureNanos) {
    if (isBlocked(source, destination)) {
      hold(frame, source.getLink(destination));
      return;
    }
    long arrivalNanos = departureNanos + drawDelayNanos(source, destination);
    if (frame.priority() == Network.Priority.BULK) {
      arrivalNanos += destination.bulkDelayNanos;
    }
    if (random.nextBoolean(conditions.reorderRate())) {
      arrivalNanos += random.nextNanos(0.1, 200);
    } else {
      long[] lastArrivalNanos = source.getLink(destination).lastArrivalNanos;
      arrivalNanos = Math.max(arrivalNanos, lastArrivalNanos[frame.priority().ordinal()]);
      lastArrivalNanos[frame.priority().ordinal()] = arrivalNanos;
    }
    events.scheduleAt(arrivalNanos, () -> arrive(frame, source, destination));
  }

  private void arrive(Frame frame, Node source, Node destination) {
    SimulatedProcess receiver = destination.process;
    long destinationId = frame.destination().id();
    if (isBlocked(source, destination)) {
      hold(frame, source.getLink(destination));
    } else if (receiver == null
        || source.isRejecting
        || destination.isRejecting
        || !receiver.isListening()
        || (destinationId != Network.ANY_ID && destinationId != receiver.getSelf().id())) {
      refuseConnection(frame.source(), destination, frame.destination());
    } else if (!frame.source().isCrashed() || random.nextBoolean(0.5)) {
      // A crash loses some of the frames in transit, which cuts a broadcast short.
      receiver.receive(frame);
    }
  }

  private void hold(Frame frame, Link link) {
    if (conditions.retransmits() && link.heldFrameCount < MAX_HELD_FRAMES_PER_LINK) {
      link.heldFrameCount++;
      heldFrames.add(frame);
    }
  }

  private void refuseConnection(SimulatedProcess client, Node server, Peer expectedPeer) {
    Node clientNode = getNode(client.getNodeIndex());
    Link link = clientNode.getLink(server);
    boolean isSilent = server.process != null && server.process.isSilent();
    if (!isSilent
        && events.getNanos() >= link.nextRefusalNanos
        && !isBlocked(clientNode, server)
        && !isBlocked(server, clientNode)) {
      link.nextRefusalNanos = events.getNanos() + RECONNECT_INTERVAL_NANOS;
      events.schedule(
          drawDelayNanos(server, clientNode), () -> client.reportPeerDown(expectedPeer));
    }
  }

  private boolean isBlocked(Node source, Node destination) {
    for (int index = 0; index < blockedLinks.size(); index++) {
      if (blockedLinks.get(index).contains(source.index, destination.index)) {
        return true;
      }
    }
    return false;
  }

  private long drawDelayNanos(Node source, Node destination) {
    return conditions.delayNanos()
        + random.nextLong(conditions.jitterNanos())
        + source.getLink(destination).extraDelayNanos
        + source.extraDelayNanos
        + destination.extraDelayNanos;
  }

  private long getTransmissionNanos(long byteCount) {
    return byteCount * SECONDS.toNanos(1) / conditions.bytesPerSecond();
  }

  private Node getNode(int index) {
    while (nodes.size() <= index) {
      Node node = new Node(nodes.size());
      nodes.add(node);
      nodesByAddress.put(getAddress(node.index), node);
    }
    return nodes.get(index);
  }
}
