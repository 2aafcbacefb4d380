package org.baton.runtime;

import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.baton.api.Peer;
import org.baton.core.member.history.HistoryFeed;
import org.baton.subscriber.SubscriberLink;
import org.baton.subscriber.SubscriberServer;
import org.baton.transport.SubscriberLoop;
import org.baton.transport.TcpNetwork;
import org.jspecify.annotations.Nullable;

/** A member's {@link SubscriberServer}, whose threads start with the first subscriber. */
final class SubscriberService implements TcpNetwork.SubscriberHandler {
  private record Parts(SubscriberLoop loop, ThreadPoolExecutor disk, SubscriberServer server) {}

  private final Peer self;
  private final HistoryFeed feed;
  private volatile @Nullable Parts parts;

  SubscriberService(Peer self, HistoryFeed feed) {
    this.self = self;
    this.feed = feed;
  }

  @Override
  public SubscriberLoop getLoop() {
    return getParts().loop();
  }

  @Override
  public SubscriberLink.Listener createSession() {
    return getParts().server().createSession();
  }

  private Parts getParts() {
    Parts current = parts;
    if (current == null) {
      var loop = new SubscriberLoop(createThreadBuilder("subscribers").factory());
      var disk =
          new ThreadPoolExecutor(
              0,
              1,
              1,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(),
              createThreadBuilder("subscriber-disk").factory(),
              new ThreadPoolExecutor.DiscardPolicy());
      current =
          new Parts(loop, disk, new SubscriberServer(self, feed, loop, disk, loop.getAllocator()));
      parts = current;
    }
    return current;
  }

  /** A new thread would otherwise inherit the priority of the protocol thread. */
  @SuppressWarnings("ThreadPriorityCheck") // No result depends on it.
  private Thread.Builder createThreadBuilder(String role) {
    return RuntimePlatform.createThreadBuilder(role, self).daemon().priority(Thread.NORM_PRIORITY);
  }

  /** See {@link SubscriberServer#getLags}. Thread-safe. */
  Map<String, Long> getLags() {
    Parts current = parts;
    return current == null ? Map.of() : current.server().getLags();
  }

  /** Thread-safe. */
  Map<String, Long> getCounters() {
    Parts current = parts;
    return current == null ? SubscriberServer.INITIAL_COUNTERS : current.server().getCounters();
  }

  @Override
  public void close() {
    Parts current = parts;
    if (current != null) {
      current.loop().close();
      current.disk().shutdown();
    }
  }
}
