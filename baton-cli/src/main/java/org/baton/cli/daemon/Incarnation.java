package org.baton.cli.daemon;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.api.Roles;
import org.baton.api.Snapshot;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.api.View;

/** Forwards a member's callbacks, and records what the daemon needs for a rejoin. */
final class Incarnation implements Application {
  final CompletableFuture<Termination> termination = new CompletableFuture<>();
  volatile List<Peer> members = List.of();

  private final Application delegate;

  Incarnation(Application delegate) {
    this.delegate = delegate;
  }

  @Override
  public void onMessage(Message message) {
    delegate.onMessage(message);
  }

  @Override
  public void onView(View view) {
    members = view.members();
    delegate.onView(view);
  }

  @Override
  public void onSwap(SwapRecord swap) {
    delegate.onSwap(swap);
  }

  @Override
  public void onRoles(Roles roles) {
    delegate.onRoles(roles);
  }

  @Override
  public void onRestart(Restart restart) {
    delegate.onRestart(restart);
  }

  @Override
  public boolean hasState() {
    return delegate.hasState();
  }

  @Override
  public Snapshot takeSnapshot() {
    return delegate.takeSnapshot();
  }

  @Override
  public void restore(long index, InputStream snapshot) throws IOException {
    delegate.restore(index, snapshot);
  }

  @Override
  public boolean permitsOperatorSends() {
    return delegate.permitsOperatorSends();
  }

  @Override
  public void onTerminated(Termination cause) {
    try {
      delegate.onTerminated(cause);
    } finally {
      termination.complete(cause);
    }
  }
}
