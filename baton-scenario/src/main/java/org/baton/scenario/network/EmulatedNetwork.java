package org.baton.scenario.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.baton.scenario.linux.CurrentThread;
import org.baton.scenario.linux.TunDevice;
import org.baton.scenario.workload.Seeds;

/**
 * One network namespace per member index, whose only route is a TUN device. A {@link Forwarder}
 * thread in this process serves each device, so a fault takes effect with one write to {@link
 * Links}. Nothing is connected to the machine's own network, and nothing outlives this process.
 */
public final class EmulatedNetwork implements Testbed {
  /** 198.18.0.1, the address of index 0, in the range that RFC 2544 reserves for benchmarks. */
  static final int FIRST_ADDRESS = 198 << 24 | 18 << 16 | 1;

  private static final int PORT = 7800;
  private static final int MTU_BYTES = 9000;
  private static final int MAX_OFFLOADED_BYTES = 65_536;
  private static final String DEVICE_NAME = "baton0";

  private final Links links;
  private final List<ExecutorService> threads = new ArrayList<>();
  private final List<Path> namespaces = new ArrayList<>();
  private final List<TunDevice> devices = new ArrayList<>();

  /**
   * Creates the namespaces and starts forwarding.
   *
   * @param impairsPackets whether the run uses delay or loss; if not, TCP segments travel in
   *     batches of up to 64 KB, which costs less
   */
  public EmulatedNetwork(Links links, boolean impairsPackets, long seed)
      throws IOException, InterruptedException {
    this.links = links;
    try {
      for (int index = 0; index < links.getIndexCount(); index++) {
        createNamespace(index, impairsPackets);
      }
    } catch (ExecutionException e) {
      close();
      throw new IOException(
          "network faults need Linux, root, /dev/net/tun and the ip and nsenter commands: "
              + e.getCause(),
          e);
    }
    int maxPacketBytes = impairsPackets ? MTU_BYTES : MAX_OFFLOADED_BYTES;
    for (int index = 0; index < devices.size(); index++) {
      var forwarder =
          new Forwarder(index, devices, links, maxPacketBytes, Seeds.derive(seed, index));
      threads.get(index).execute(CurrentThread::requestLowLatency);
      threads.get(index).execute(forwarder::forwardPackets);
    }
  }

  private void createNamespace(int index, boolean impairsPackets)
      throws ExecutionException, InterruptedException {
    ExecutorService thread =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("forwarder-" + index).daemon().factory());
    threads.add(thread);
    Callable<Boolean> creation =
        () -> {
          namespaces.add(CurrentThread.enterNewNetworkNamespace());
          devices.add(new TunDevice(DEVICE_NAME, !impairsPackets));
          configureDevice(index);
          return true;
        };
    thread.submit(creation).get();
  }

  private void configureDevice(int index) throws IOException, InterruptedException {
    var command = new ArrayList<>(getCommandPrefix(index));
    command.addAll(List.of("ip", "-batch", "-"));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (Writer input = process.outputWriter(UTF_8)) {
      input.write(
          """
          link set lo up
          address add %1$s/16 dev %2$s
          link set %2$s mtu %3$d txqueuelen 10000 up
          """
              .formatted(formatHost(index), DEVICE_NAME, MTU_BYTES));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("'" + String.join(" ", command) + "' failed: " + output.strip());
    }
  }

  private static String formatHost(int index) {
    int address = FIRST_ADDRESS + index;
    return "198.18." + (address >> 8 & 0xff) + "." + (address & 0xff);
  }

  @Override
  public String getAddress(int index) {
    return formatHost(index) + ":" + PORT;
  }

  @Override
  public List<String> getCommandPrefix(int index) {
    return List.of("nsenter", "--net=" + namespaces.get(index));
  }

  @Override
  public Optional<Links> findLinks() {
    return Optional.of(links);
  }

  @Override
  public void close() throws IOException {
    threads.forEach(ExecutorService::shutdownNow);
    threads.forEach(ExecutorService::close);
    for (TunDevice device : devices) {
      device.close();
    }
  }
}
