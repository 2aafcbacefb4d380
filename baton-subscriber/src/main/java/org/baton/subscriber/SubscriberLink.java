package org.baton.subscriber;

import io.netty.buffer.ByteBuf;

/** Either end of a subscriber's connection. Only its {@link Scheduler}'s thread uses it. */
public interface SubscriberLink {
  /** Gets the events of one connection. The last is {@link #onClosed}. */
  interface Listener {
    void onOpened(SubscriberLink link);

    /** {@code frame} is valid only during the call. */
    void onFrame(ByteBuf frame);

    /** {@code isRefusal} means that one side does not trust the other, or is incompatible. */
    void onClosed(String reason, boolean isRefusal);
  }

  /** Opens connections to members. */
  interface Connector {
    /** No event precedes the return of this call. */
    void connect(String address, Listener listener);
  }

  /** Takes over {@code frame}. */
  void send(ByteBuf frame);

  void close();
}
