package org.baton.core.system;

import io.netty.buffer.ByteBuf;
import java.util.function.Function;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.stack.ServiceStack;
import org.baton.spi.ProtocolModule;

/**
 * A service stack with a clock and a transport. A process has one for its member side, and a
 * delegate another for its node side. Only the protocol thread uses it, between handlers.
 */
public final class ProtocolStack {
  private final ServiceStack services;
  private final ClockModule clock;
  private final TransportModule transport;

  public ProtocolStack(LocalMember local, Network network, HandlerGuard guard) {
    services = new ServiceStack(local.platform()::nanoTime, guard);
    clock =
        install(
            FixedModule.CLOCK,
            context -> new ClockModule(context, local.platform(), local.config().batchInterval()));
    transport =
        install(FixedModule.TRANSPORT, context -> new TransportModule(context, local, network));
  }

  /** Adds a fixed module before the start. */
  public <M extends ProtocolModule> M install(
      FixedModule module, Function<FixedModuleContext, M> constructor) {
    return services.install(module.getIdentity(), constructor);
  }

  public TransportModule getTransport() {
    return transport;
  }

  public ServiceStack getServices() {
    return services;
  }

  /**
   * Runs the due alarms and all queued calls.
   *
   * @throws IllegalStateException if a fixed module fails; the member must then terminate
   */
  public void runOnce() {
    advanceClock();
    // Received frames go first, so that a timeout sees the answers that have arrived.
    services.runPending();
    clock.fireDueAlarms();
    services.runPending();
  }

  /** Returns the time until {@link #runOnce} is due. */
  public long getSleepNanos() {
    return services.hasPendingCalls()
        ? 0
        : Math.min(clock.getSleepNanos(), services.getMaxSleepNanos());
  }

  public void advanceClock() {
    clock.advance(services.takeHandlerNanos());
  }

  public void onFrame(Peer source, ByteBuf frame) {
    advanceClock();
    transport.receiveFrame(source, frame, clock.getNanos());
  }

  public void onPeerDown(Peer peer) {
    transport.reportPeerDown(peer);
  }
}
