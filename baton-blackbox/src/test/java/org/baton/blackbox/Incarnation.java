package org.baton.blackbox;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.MessageId;
import org.baton.api.Restart;
import org.baton.api.Roles;
import org.baton.api.Snapshot;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.blackbox.Event.Anomaly;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.Restarted;
import org.baton.blackbox.Event.Restored;
import org.baton.blackbox.Event.RolesChanged;
import org.baton.blackbox.Event.SwapChanged;
import org.baton.blackbox.Event.Terminated;
import org.baton.blackbox.Event.ViewChanged;

/** The application of one {@link Member}. It records every callback. */
final class Incarnation implements Application {
  /** Each member answers one in this many messages from within its callback. */
  private static final int REPLY_INTERVAL = 100;

  final ReplicatedState state;
  final CompletableFuture<Requests> requests = new CompletableFuture<>();
  volatile View view;
  volatile Termination termination;

  private final Consumer<Event> log;
  private final ConsumerDelay delay;
  private final AtomicBoolean inCallback = new AtomicBoolean();

  Incarnation(ReplicatedState state, ConsumerDelay delay, Consumer<Event> log) {
    this.state = state;
    this.delay = delay;
    this.log = log;
  }

  @Override
  public void onMessage(Message message) {
    ByteBuffer payload = message.payload();
    Delivered delivery =
        new Delivered(
            message.index(),
            new MessageId(message.sender().id(), message.sequence()),
            payload.remaining() < Long.BYTES ? 0 : payload.getLong(payload.position()),
            payload.remaining(),
            Payloads.computeDigest(payload));
    runCallback(
        delivery,
        () -> {
          state.applyDelivery(delivery);
          delay.delayCallback();
          if (ThreadLocalRandom.current().nextInt(REPLY_INTERVAL) == 0) {
            requests.join().multicastMessage();
          }
        });
  }

  @Override
  public void onView(View newView) {
    runCallback(
        new ViewChanged(newView),
        () -> {
          view = newView;
          requests.join().multicastMessage();
        });
  }

  @Override
  public void onSwap(SwapRecord swap) {
    runCallback(new SwapChanged(swap), () -> requests.join().multicastMessage());
  }

  @Override
  public void onRoles(Roles roles) {
    runCallback(new RolesChanged(roles), () -> {});
  }

  @Override
  public void onRestart(Restart restart) {
    runCallback(new Restarted(restart), () -> {});
  }

  @Override
  public Snapshot takeSnapshot() {
    return state.takeSnapshot();
  }

  @Override
  public void restore(long index, InputStream snapshot) throws IOException {
    runCallback(state.restoreSnapshot(index, snapshot), () -> {});
  }

  @Override
  public void onTerminated(Termination cause) {
    runCallback(new Terminated(cause), () -> termination = cause);
  }

  private void runCallback(Event event, Runnable action) {
    if (inCallback.getAndSet(true)) {
      log.accept(new Anomaly(event + " overlaps another callback"));
    }
    log.accept(event);
    if (!(event instanceof Restored)) {
      state.countCallback();
    }
    action.run();
    inCallback.set(false);
  }
}
