package org.baton.simulator.cost;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.simulator.platform.ProcessCosts;
import org.baton.simulator.platform.SimulatedNetwork;
import org.baton.simulator.platform.SimulatedProcess;
import org.baton.simulator.platform.World;
import org.jspecify.annotations.Nullable;

/**
 * The hosts of a simulation with costs. Node {@code i} runs on host {@code i} modulo their number.
 */
public final class Hardware {
  final World world;
  final CostModel model;
  private final List<Host> hosts;
  private final Map<String, HostedProcess> processesByAddress = new HashMap<>();
  private long handshakeCount;
  private long linkByteCount;

  /** Applies {@code model} to every process that starts in {@code world} from now on. */
  public Hardware(World world, CostModel model, List<Host.Capacity> capacities) {
    this.world = world;
    this.model = model;
    hosts = capacities.stream().map(Host::new).toList();
    world.setCosts(this::attachProcess);
  }

  public Host getHost(int nodeIndex) {
    return hosts.get(nodeIndex % hosts.size());
  }

  public long getHandshakeCount() {
    return handshakeCount;
  }

  /** Returns the bytes that have travelled between hosts. */
  public long getLinkByteCount() {
    return linkByteCount;
  }

  /** Returns the bytes that wait in the send queues of the latest process at a node. */
  public long countQueuedBytes(int nodeIndex) {
    HostedProcess process = findProcess(SimulatedNetwork.getAddress(nodeIndex));
    return process == null ? 0 : process.countQueuedBytes();
  }

  @Nullable HostedProcess findProcess(String address) {
    return processesByAddress.get(address);
  }

  void countHandshake() {
    handshakeCount++;
  }

  /** Returns when the bytes have passed both links. Within a host, they pass none. */
  long reserveLinks(Host source, Host destination, long byteCount) {
    long nowNanos = world.getNanos();
    if (source.equals(destination)) {
      return nowNanos;
    }
    linkByteCount += byteCount;
    return Math.max(
        source.uplink.reserveBytes(byteCount, nowNanos),
        destination.downlink.reserveBytes(byteCount, nowNanos));
  }

  private ProcessCosts attachProcess(SimulatedProcess process) {
    var hosted = new HostedProcess(this, process);
    processesByAddress.put(process.getSelf().address(), hosted);
    return hosted;
  }
}
