package org.baton.monitor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.baton.api.Member;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.runtime.NettyLogging;
import org.baton.transport.Addresses;
import org.slf4j.Logger;

/**
 * An HTTP server with a member's metrics, health probes and web page. It outlives the member's
 * incarnations: {@link #attach} each new one. Thread-safe.
 */
public final class Monitor implements AutoCloseable {
  static {
    NettyLogging.configurePrivateNetty();
  }

  private static final Logger LOG = PlainTextLogger.getLogger(Monitor.class);

  private final HttpServer server;
  private final TrafficHistory history = new TrafficHistory();
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("baton-monitor-sampler").daemon().factory());
  private volatile Optional<ManagedMember> attachedMember = Optional.empty();

  private Monitor(InetSocketAddress address, AccessPolicy accessPolicy) throws IOException {
    server = new HttpServer(address, new Endpoints(accessPolicy, () -> attachedMember, history));
  }

  /**
   * Starts the server, which keeps the JVM alive until {@link #close}.
   *
   * @throws IllegalArgumentException see {@link MonitorConfig#validate}
   * @throws IOException if the address is unavailable, or the token file is unreadable
   */
  public static Monitor start(MonitorConfig config) throws IOException {
    InetSocketAddress address = Addresses.parse(config.bindAddress());
    var accessPolicy = new AccessPolicy(config.bindAddress(), config.tokenFile());
    Monitor monitor;
    try {
      monitor =
          new Monitor(
              new InetSocketAddress(address.getHostString(), address.getPort()), accessPolicy);
    } catch (IOException e) {
      throw new IOException(
          "cannot serve HTTP on " + config.bindAddress() + ": " + e.getMessage(), e);
    }
    monitor.startSampler();
    LOG.info(
        "Serving metrics and the web page on http://{}:{}/",
        config.bindAddress().replaceFirst(":\\d+$", ""),
        monitor.getPort());
    return monitor;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startSampler() {
    sampler.scheduleWithFixedDelay(
        () -> attachedMember.ifPresent(history::recordSample),
        0,
        TrafficHistory.SAMPLE_INTERVAL.toNanos(),
        NANOSECONDS);
  }

  /** Reports on {@code member} from now on. It need not have joined yet. */
  public void attach(Member member) {
    if (!(member instanceof ManagedMember managed)) {
      throw new IllegalArgumentException(
          "member is a "
              + member.getClass().getName()
              + ", not the result of Baton.join or Baton.found");
    }
    attachedMember = Optional.of(managed);
  }

  /** Reports that the process is live but not ready, until the next {@link #attach}. */
  public void detach() {
    attachedMember = Optional.empty();
  }

  public int getPort() {
    return server.getPort();
  }

  @Override
  public void close() {
    server.close();
    sampler.shutdownNow();
  }
}
