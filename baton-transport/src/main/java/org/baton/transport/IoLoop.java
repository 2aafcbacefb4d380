package org.baton.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A Netty event loop that its owner thread drives, and that another thread can take over. Netty's
 * {@code ManualIoEventLoop} cannot change its owner.
 */
final class IoLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
  private static final long MAX_WAIT_NANOS = TimeUnit.HOURS.toNanos(1);

  /** The longest sleep that stands in for a timeout below the backend's resolution. */
  private static final long MAX_PARK_NANOS = 100_000;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean wakeupRequested = new AtomicBoolean();
  private final Promise<Void> termination = ImmediateEventExecutor.INSTANCE.newPromise();
  private final WaitContext context = new WaitContext();
  private final IoHandler handler;
  private final long timeoutResolutionNanos;
  private volatile Thread owner = Thread.currentThread();

  IoLoop(SocketBackend backend) {
    timeoutResolutionNanos = backend.getTimeoutResolutionNanos();
    handler = backend.createIoHandlerFactory().newHandler(this);
    handler.initialize();
  }

  /** The previous owner must be outside every method of this loop and of its channels. */
  void adoptCurrentThread() {
    owner = Thread.currentThread();
  }

  /** Waits at most {@code timeoutNanos} for I/O, then processes I/O, tasks and timers. */
  void runOnce(long timeoutNanos) {
    long now = System.nanoTime();
    long waitNanos = Math.clamp(timeoutNanos, 0, delayNanos(now, MAX_WAIT_NANOS));
    long blockingNanos = waitNanos - waitNanos % timeoutResolutionNanos;
    context.deadlineNanos = now + blockingNanos;
    context.blocking = blockingNanos > 0;
    if (handler.run(context) == 0 && blockingNanos == 0 && waitNanos > 0 && !hasWork()) {
      LockSupport.parkNanos(Math.min(waitNanos, MAX_PARK_NANOS));
    }
    wakeupRequested.getAndSet(false); // Not set(): this acquires the writes of the waking thread.
    fetchFromScheduledTaskQueue(tasks);
    runTasks();
  }

  /** Makes the current or next {@link #runOnce} return without waiting. Thread-safe. */
  void wakeup() {
    if (!wakeupRequested.getAndSet(true)) {
      handler.wakeup();
    }
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (termination.isDone() && tasks.remove(task)) {
      throw new RejectedExecutionException("the network is closed");
    }
    if (!inEventLoop()) {
      wakeup();
    }
  }

  private boolean hasWork() {
    return wakeupRequested.get() || !tasks.isEmpty();
  }

  private void runTasks() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      safeExecute(task);
    }
  }

  /** Closes all channels and the selector, on the owner thread. */
  @Override
  public void close() {
    handler.prepareToDestroy();
    runTasks();
    cancelScheduledTasks();
    termination.setSuccess(null);
    runTasks();
    handler.destroy();
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return owner.equals(thread);
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    try {
      return newSucceededFuture(handler.register(handle));
    } catch (Exception e) {
      return newFailedFuture(e);
    }
  }

  @Override
  @SuppressWarnings("deprecation") // Bootstrap registers channels through it.
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(ChannelPromise promise) {
    return register(promise.channel(), promise);
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return handler.isCompatible(handleType);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> handlerType) {
    return handlerType.isInstance(handler);
  }

  @Override
  public IoLoop next() {
    return this;
  }

  @Override
  public @Nullable IoEventLoopGroup parent() {
    return null;
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    close();
    return termination;
  }

  @Override
  @SuppressWarnings("deprecation")
  public void shutdown() {
    close();
  }

  @Override
  public Future<?> terminationFuture() {
    return termination;
  }

  @Override
  public boolean isShuttingDown() {
    return termination.isDone();
  }

  @Override
  public boolean isShutdown() {
    return termination.isDone();
  }

  @Override
  public boolean isTerminated() {
    return termination.isDone();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return termination.await(timeout, unit);
  }

  private final class WaitContext implements IoHandlerContext {
    /** A {@link System#nanoTime} value. */
    long deadlineNanos;

    boolean blocking;

    @Override
    public boolean canBlock() {
      return blocking && !hasWork();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return Math.max(0, deadlineNanos - currentTimeNanos);
    }

    @Override
    public long deadlineNanos() {
      return deadlineNanos - ticker().initialNanoTime();
    }
  }
}
