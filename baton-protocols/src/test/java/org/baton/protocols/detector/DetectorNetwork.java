package org.baton.protocols.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.protocols.TestGroup;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Service;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Transport;

/** Runs one detector on each member of a group, in virtual time and without the stack. */
final class DetectorNetwork {
  private static final long LATENCY_NANOS = MILLISECONDS.toNanos(1);

  private record Event(long nanos, long sequence, Runnable action) {}

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private final Map<Peer, Node> nodes = new LinkedHashMap<>();
  private BiPredicate<Peer, Peer> isBlocked = (_, _) -> false;
  private long nowNanos;
  private long eventCount;
  private long messageCount;
  private long suspicionCount;

  DetectorNetwork(String name, TestGroup group, Map<String, String> settings) {
    ModuleFactory factory =
        ServiceLoader.load(ModuleFactory.class).stream()
            .map(ServiceLoader.Provider::get)
            .filter(candidate -> candidate.describe().name().equals(name))
            .findFirst()
            .orElseThrow();
    for (Peer member : group.getMembers()) {
      Node node = new Node(member);
      nodes.put(member, node);
      Parameters parameters = new Parameters(settings);
      ProtocolModule module = factory.create(node, group.createRoster(member), parameters);
      parameters.requireAllRead();
      enqueue(MILLISECONDS.toNanos(nodes.size() % 30), module::start);
    }
  }

  void runMillis(long millis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
    while (events.element().nanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.nanos();
      event.action().run();
    }
    nowNanos = endNanos;
  }

  /** Drops the messages for which {@code filter} accepts the source and the destination. */
  void blockMessages(BiPredicate<Peer, Peer> filter) {
    isBlocked = filter;
  }

  void isolateMembers(Collection<Peer> members) {
    blockMessages(
        (source, destination) -> members.contains(source) || members.contains(destination));
  }

  void reportPeerDown(Peer peer) {
    nodes.values().forEach(node -> node.transportEvents.onPeerDown(peer));
  }

  void refuteAllSuspicions() {
    nodes.values().forEach(node -> List.copyOf(node.suspects).forEach(node.detector::refute));
  }

  /** Returns the suspects of the members other than {@code ignoredObservers}. */
  Set<Peer> getSuspects(Collection<Peer> ignoredObservers) {
    return nodes.values().stream()
        .filter(node -> !ignoredObservers.contains(node.self))
        .flatMap(node -> node.suspects.stream())
        .collect(Collectors.toSet());
  }

  long getMessageCount() {
    return messageCount;
  }

  long getSuspicionCount() {
    return suspicionCount;
  }

  private void enqueue(long nanos, Runnable action) {
    events.add(new Event(nanos, eventCount++, action));
  }

  /** The context and the services of one member. */
  private final class Node implements ModuleContext, Clock, Transport, FailureDetector.Events {
    private final Peer self;
    private final List<Object> listeners = new ArrayList<>();
    private final Map<Peer, Long> lastHeardNanos = new HashMap<>();
    private final Set<Peer> suspects = new LinkedHashSet<>();
    private FailureDetector detector;
    private Transport.Events transportEvents;

    Node(Peer self) {
      this.self = self;
    }

    @Override
    public <Q> Q require(Service<Q, ?, ?> service) {
      return service.requests().cast(this);
    }

    @Override
    public <Q> void provide(Service<Q, ?, ?> service, Q provider) {
      detector = (FailureDetector) provider;
    }

    @Override
    public <R> Listener<R> listen(Service<?, R, ?> service, R handler) {
      listeners.add(handler);
      return new Listener<>(1, listeners.size() - 1);
    }

    @Override
    public <N> void subscribe(Service<?, ?, N> service, N handler) {
      transportEvents = (Transport.Events) handler;
    }

    @Override
    public <N> N getNotifier(Service<?, ?, N> service) {
      return service.notifications().cast(this);
    }

    @Override
    public <R> R getReplier(Service<?, R, ?> service, Listener<R> listener) {
      return service.replies().cast(listeners.get(listener.index()));
    }

    @Override
    public long getNanos() {
      return nowNanos;
    }

    @Override
    public void schedule(long deadlineNanos, Listener<Alarm> listener) {
      enqueue(deadlineNanos, getReplier(Clock.SERVICE, listener)::onAlarm);
    }

    @Override
    public void send(List<Peer> destinations, Listener<Receiver> listener, byte[] message) {
      for (Peer destination : destinations) {
        messageCount++;
        if (!isBlocked.test(self, destination)) {
          enqueue(
              nowNanos + LATENCY_NANOS,
              () -> nodes.get(destination).receive(self, listener, message));
        }
      }
    }

    private void receive(Peer source, Listener<Receiver> listener, byte[] message) {
      lastHeardNanos.put(source, nowNanos);
      getReplier(Transport.SERVICE, listener).onMessage(source, message);
    }

    @Override
    public long getLastHeardNanos(Peer peer) {
      return lastHeardNanos.getOrDefault(peer, Long.MIN_VALUE / 2);
    }

    @Override
    public void onSuspect(Peer member) {
      suspicionCount++;
      assertThat(suspects.add(member)).as("%s was trusted", member).isTrue();
    }

    @Override
    public void onTrust(Peer member) {
      assertThat(suspects.remove(member)).as("%s was suspected", member).isTrue();
    }
  }
}
