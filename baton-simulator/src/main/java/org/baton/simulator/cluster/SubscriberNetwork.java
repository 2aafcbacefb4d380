package org.baton.simulator.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.baton.simulator.platform.SeededRandom;
import org.baton.subscriber.Scheduler;
import org.baton.subscriber.SubscriberLink;
import org.baton.subscriber.SubscriberServer;

/** The connections of subscribers. Each member's end pauses and crashes with its process. */
final class SubscriberNetwork {
  static final ByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false);

  private static final double RESET_RATE = 0.005;

  private final Cluster cluster;
  private final SeededRandom random;
  private final Map<SimulatedMember, SubscriberServer> servers = new HashMap<>();
  private long extraDelayNanos;

  SubscriberNetwork(Cluster cluster, SeededRandom random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** Returns a thread whose tasks run on {@code process}. */
  Scheduler createScheduler(Executor process) {
    return new Scheduler() {
      @Override
      public long nanoTime() {
        return cluster.getWorld().getNanos();
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        cluster.schedule(Math.max(delayNanos, 0), () -> process.execute(task));
      }
    };
  }

  /** No request leaves before the time {@code resumeNanos}. */
  SubscriberLink.Connector createConnector(LongSupplier resumeNanos) {
    return (address, listener) ->
        cluster.schedule(drawDelayNanos(), () -> connect(address, listener, resumeNanos));
  }

  void setExtraDelayNanos(long value) {
    extraDelayNanos = value;
  }

  long sumCounter(String name) {
    return servers.values().stream().mapToLong(it -> it.getCounters().getOrDefault(name, 0L)).sum();
  }

  private void connect(String address, SubscriberLink.Listener client, LongSupplier resumeNanos) {
    SimulatedMember member =
        cluster.listRunning().stream()
            .filter(it -> it.getSelf().address().equals(address))
            .findAny()
            .orElse(null);
    if (member == null) {
      client.onClosed("connection refused");
      return;
    }
    Scheduler thread = createScheduler(member.getProcess().getBackgroundExecutor());
    SubscriberLink.Listener session =
        servers.computeIfAbsent(member, _ -> createServer(member, thread)).createSession();
    var toClient = new Direction(createScheduler(Runnable::run), client, () -> 0);
    var toMember = new Direction(thread, session, resumeNanos);
    toClient.reverse = toMember;
    toMember.reverse = toClient;
    thread.schedule(
        0,
        () -> {
          session.onOpened(toClient);
          cluster.schedule(drawDelayNanos(), () -> client.onOpened(toMember));
        });
  }

  private static SubscriberServer createServer(SimulatedMember member, Scheduler thread) {
    return new SubscriberServer(
        member.getSelf(),
        member.getHistoryFeed(),
        thread,
        member.getProcess().getDiskExecutor(),
        ALLOCATOR);
  }

  private long drawDelayNanos() {
    return extraDelayNanos + random.nextNanos(0.05, 5);
  }

  /** One direction of a connection. Its frames arrive in order, whatever their delays. */
  private final class Direction implements SubscriberLink {
    private final Scheduler receiverThread;
    private final Listener receiver;
    private final LongSupplier resumeNanos;
    private final ArrayDeque<byte[]> frames = new ArrayDeque<>();
    private Direction reverse = this;
    private boolean closed;

    Direction(Scheduler receiverThread, Listener receiver, LongSupplier resumeNanos) {
      this.receiverThread = receiverThread;
      this.receiver = receiver;
      this.resumeNanos = resumeNanos;
    }

    @Override
    public void send(ByteBuf frame, Runnable onSent) {
      frames.add(ByteBufUtil.getBytes(frame));
      frame.release();
      if (random.nextBoolean(RESET_RATE)) {
        close();
      }
      long stopNanos = Math.max(resumeNanos.getAsLong() - receiverThread.nanoTime(), 0);
      receiverThread.schedule(
          stopNanos + drawDelayNanos(),
          () -> {
            if (!closed) {
              receiver.onFrame(Unpooled.wrappedBuffer(frames.remove()));
            }
          });
      reverse.receiverThread.schedule(0, onSent);
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        receiverThread.schedule(drawDelayNanos(), () -> receiver.onClosed("reset"));
        reverse.close();
      }
    }
  }
}
