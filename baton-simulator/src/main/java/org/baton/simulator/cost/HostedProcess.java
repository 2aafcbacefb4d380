package org.baton.simulator.cost;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Priority;
import org.baton.simulator.platform.EventQueue;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.ProcessCosts;
import org.baton.simulator.platform.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/** Charges the work of one process to its host. */
final class HostedProcess implements ProcessCosts {
  // The queue limits of the real transport.
  private static final long MAX_CONTROL_QUEUE_BYTES = 16 << 20;
  private static final long MAX_BULK_QUEUE_BYTES = 256 << 20;

  /** TCP, TLS and the transport's own handshake. */
  private static final int HANDSHAKE_ROUND_TRIPS = 3;

  private record Endpoint(HostedProcess peer, Priority priority) {}

  private final Hardware hardware;
  private final CostModel model;
  private final SimulatedProcess process;
  private final Host host;
  private final Cpu.Worker protocolThread;
  private final Cpu.Worker deliveryThread;
  private final Cpu.Worker handshakeThread;
  private final Cpu.Worker codecThread;
  private final Map<Endpoint, Connection> connections = new HashMap<>();
  private long garbageBytes;
  private long chargedDiskBytes;
  private long lastWriteEvent = -1;
  private long lastWriteEndNanos;

  HostedProcess(Hardware hardware, SimulatedProcess process) {
    this.hardware = hardware;
    this.process = process;
    model = hardware.model;
    host = hardware.getHost(process.getNodeIndex());
    protocolThread = host.cpu.createWorker();
    deliveryThread = host.cpu.createWorker();
    handshakeThread = host.cpu.createWorker();
    codecThread = host.cpu.createWorker();
    chargedDiskBytes = process.countWrittenBytes();
  }

  @Override
  public long chargeWakeUp(long startNanos) {
    return protocolThread.chargeWork(model.wakeUpNanos(), startNanos);
  }

  @Override
  public long chargeFrame(Frame frame, long startNanos) {
    long byteNanos = Math.round(model.byteNanos() * frame.getByteCount());
    return addGarbage(
        frame.getByteCount(),
        protocolThread.chargeWork(model.frameNanos() + byteNanos, startNanos));
  }

  @Override
  public long chargeMemory(long writtenBytes, long allocatedBytes, long startNanos) {
    long workNanos =
        Math.round(
            model.memory().writtenByteNanos() * (double) writtenBytes
                + model.memory().allocatedByteNanos() * (double) allocatedBytes);
    return workNanos == 0
        ? startNanos
        : addGarbage(writtenBytes, protocolThread.chargeWork(workNanos, startNanos));
  }

  @Override
  public long chargeCodecTask(int byteCount, long startNanos) {
    long workNanos = Math.round(model.memory().writtenByteNanos() * byteCount);
    return workNanos == 0 ? startNanos : codecThread.chargeWork(workNanos, startNanos);
  }

  @Override
  public long findRunnableNanos(long startNanos) {
    return host.cpu.addRunTime(startNanos, 0);
  }

  @Override
  public long chargeDelivery(long startNanos) {
    return deliveryThread.chargeWork(model.deliveryNanos(), startNanos);
  }

  @Override
  public void transmitFrame(Frame frame, Consumer<Frame> network) {
    HostedProcess peer = findListener(frame.destination());
    if (peer == null) {
      // The network refuses the connection, or drops the frame.
      network.accept(frame);
    } else {
      getConnection(new Endpoint(peer, frame.priority()))
          .sendFrame(frame.getByteCount(), () -> network.accept(frame));
    }
  }

  @Override
  public void onFrameArrived(Frame frame) {
    addUnreadBytes(frame, frame.getByteCount());
  }

  @Override
  public void onFrameRead(Frame frame) {
    addUnreadBytes(frame, -frame.getByteCount());
  }

  @Override
  public void openConnections(Peer peer) {
    listEndpoints(peer).forEach(this::getConnection);
  }

  /** The peer's direction stays open, so that the frames it has sent still arrive. */
  @Override
  public void closeConnections(Peer peer) {
    listEndpoints(peer).stream()
        .map(connections::remove)
        .filter(Objects::nonNull)
        .forEach(Connection::discardQueue);
  }

  @Override
  public void discardBulkFrames(Peer peer, long maxAgeNanos) {
    HostedProcess listener = findListener(peer);
    Connection connection =
        listener == null ? null : connections.get(new Endpoint(listener, Priority.BULK));
    if (connection != null) {
      connection.discardOlderThan(maxAgeNanos);
    }
  }

  @Override
  public void onProcessEnded() {
    connections.values().forEach(Connection::discardQueue);
  }

  @Override
  public void runAfterWrites(Runnable action) {
    EventQueue events = hardware.world.getEvents();
    long byteCount = process.countWrittenBytes() - chargedDiskBytes;
    chargedDiskBytes += byteCount;
    if (byteCount > 0) {
      lastWriteEvent = events.getExecutedCount();
      lastWriteEndNanos = host.disk.reserveBytes(byteCount, events.getNanos());
    }
    if (lastWriteEvent == events.getExecutedCount()) {
      events.scheduleAt(lastWriteEndNanos, action);
    } else {
      action.run();
    }
  }

  long countQueuedBytes() {
    return connections.values().stream().mapToLong(Connection::getQueuedBytes).sum();
  }

  /**
   * Returns when the protocol thread continues. A collection is work, so starvation stretches it.
   */
  private long addGarbage(long byteCount, long startNanos) {
    garbageBytes += byteCount;
    if (garbageBytes < model.memory().collectionIntervalBytes()) {
      return startNanos;
    }
    garbageBytes = 0;
    long endNanos = protocolThread.chargeWork(model.memory().collectionNanos(), startNanos);
    hardware.world.getEvents().scheduleAt(startNanos, process::pause);
    hardware.world.getEvents().scheduleAt(endNanos, process::resume);
    return endNanos;
  }

  private @Nullable HostedProcess findListener(Peer peer) {
    HostedProcess found = hardware.findProcess(peer.address());
    return found != null
            && found.process.isListening()
            && (peer.id() == Network.ANY_ID || peer.id() == found.process.getSelf().id())
        ? found
        : null;
  }

  private List<Endpoint> listEndpoints(Peer peer) {
    HostedProcess listener = findListener(peer);
    return listener == null || listener.equals(this)
        ? List.of()
        : Stream.of(Priority.values()).map(priority -> new Endpoint(listener, priority)).toList();
  }

  private void addUnreadBytes(Frame frame, long change) {
    HostedProcess sender = findListener(frame.source().getSelf());
    Connection connection =
        sender == null ? null : sender.connections.get(new Endpoint(this, frame.priority()));
    if (connection != null) {
      connection.addUnreadBytes(change);
    }
  }

  private Connection getConnection(Endpoint endpoint) {
    return connections.computeIfAbsent(endpoint, this::performHandshake);
  }

  /** The handshakes of a process run one after the other, and open both directions. */
  private Connection performHandshake(Endpoint endpoint) {
    hardware.countHandshake();
    HostedProcess peer = endpoint.peer();
    long nowNanos = hardware.world.getNanos();
    long establishedNanos =
        Math.max(
                handshakeThread.chargeWork(model.handshakeNanos(), nowNanos),
                peer.handshakeThread.chargeWork(model.handshakeNanos(), nowNanos))
            + 2 * HANDSHAKE_ROUND_TRIPS * hardware.world.getNetwork().getConditions().delayNanos();
    long maxQueuedBytes =
        endpoint.priority() == Priority.CONTROL ? MAX_CONTROL_QUEUE_BYTES : MAX_BULK_QUEUE_BYTES;
    if (!peer.equals(this)) {
      peer.connections.computeIfAbsent(
          new Endpoint(this, endpoint.priority()),
          _ -> new Connection(hardware, peer.host, host, maxQueuedBytes, establishedNanos));
    }
    return new Connection(hardware, host, peer.host, maxQueuedBytes, establishedNanos);
  }
}
