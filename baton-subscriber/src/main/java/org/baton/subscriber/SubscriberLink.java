package org.baton.subscriber;

import io.netty.buffer.ByteBuf;
import org.baton.api.SubscriptionException;

/** Either end of a subscriber's connection. Only its {@link Scheduler}'s thread uses it. */
public interface SubscriberLink {
  /** Gets the events of one connection. The last is {@link #onClosed}. */
  interface Listener {
    void onOpened(SubscriberLink link);

    /** {@code frame} is valid only during the call. */
    void onFrame(ByteBuf frame);

    void onClosed(String reason);

    /** Replaces all other events if one side does not trust the other, or is incompatible. */
    default void onRefused(SubscriptionException.Reason reason, String detail) {
      onClosed(detail);
    }
  }

  /** Opens connections to members. */
  interface Connector {
    /** No event precedes the return of this call. */
    void connect(String address, Listener listener);
  }

  /** Takes over {@code frame}. */
  default void send(ByteBuf frame) {
    send(frame, () -> {});
  }

  /** Also runs {@code onSent}, after this call, once the link no longer holds {@code frame}. */
  void send(ByteBuf frame, Runnable onSent);

  void close();
}
