package org.baton.core;

import io.netty.buffer.ByteBuf;
import java.util.function.Function;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;
import org.baton.core.delivery.ApplicationPort;
import org.baton.core.platform.Network;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.stack.ModuleIdentity;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.SwapProposal;
import org.baton.core.system.LocalMember;
import org.baton.spi.ProtocolModule;

/** The protocol side of one member. Only the protocol thread uses it, between handlers. */
public final class ProtocolStack implements Network.Receiver {
  private final ServiceStack services = new ServiceStack(() -> 0);

  /** Installs the fixed modules, except those that the caller adds with {@link #install}. */
  public ProtocolStack(LocalMember local, ApplicationPort application) {}

  /** Adds a fixed module before the start. One of them must provide {@link ModuleLibrary}. */
  public <M extends ProtocolModule> M install(
      String name, Function<FixedModuleContext, M> constructor) {
    return services.install(new ModuleIdentity(1, name), constructor);
  }

  /** Starts as the only member of a new group. */
  public void found() {}

  /** Starts, and asks the seeds for admission. */
  public void join() {}

  /**
   * Runs the due alarms and all queued calls.
   *
   * @return the nanoseconds until the next alarm
   * @throws IllegalStateException if a fixed module fails; the member must then terminate
   */
  public long runOnce() {
    return 0;
  }

  /** {@link ApplicationPort#pollRun} has messages again. */
  public void onSendQueued() {}

  /** The outcome goes to {@link ApplicationPort#onSwapFinished}. */
  public void requestSwap(SwapProposal proposal) {}

  /** Asks the group to remove this member, whose messages must all be accepted by now. */
  public void leave() {}

  @SuppressWarnings("DoNotCallSuggester")
  public MemberStatus getStatus() {
    throw new UnsupportedOperationException();
  }

  /** Returns the guard that a watchdog polls. Thread-safe. */
  public HandlerGuard getGuard() {
    return services.getGuard();
  }

  /** Releases all buffers. The application must no longer be reading a slot. */
  public void close() {}

  @Override
  public void onFrame(Peer source, ByteBuf frame) {}

  @Override
  public void onPeerDown(Peer peer) {}

  @Override
  public void onHandshakeRefused(Peer peer, String reason) {}
}
