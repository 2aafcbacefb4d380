package org.baton.core.member;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Application;
import org.baton.api.Departure;
import org.baton.api.MemberConfig;
import org.baton.api.MemberStatus;
import org.baton.api.MessageId;
import org.baton.api.Peer;
import org.baton.api.Refusal;
import org.baton.api.Resolution;
import org.baton.api.Restart;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.core.ProtocolStack;
import org.baton.core.archive.ArchiveModule;
import org.baton.core.block.SealedRun;
import org.baton.core.delivery.ApplicationPort;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.diagnostics.Diagnostics;
import org.baton.core.diagnostics.DiagnosticsModule;
import org.baton.core.diagnostics.LatencyHistogram;
import org.baton.core.diagnostics.MessageTap;
import org.baton.core.diagnostics.SendLatencyRecorder;
import org.baton.core.membership.MembershipModule;
import org.baton.core.platform.Network;
import org.baton.core.platform.Platform;
import org.baton.core.restart.RestartModule;
import org.baton.core.restart.Startup;
import org.baton.core.stack.AbandonedThreadError;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.state.Removal;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.transfer.JarLibrary;
import org.baton.core.transfer.StateTransfer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A member on a {@link Platform}. The simulator and the real runtime both run this class.
 *
 * <p>The platform's protocol thread passes network events to {@link #getReceiver}, and calls {@link
 * #runOnce} after them, after protocol tasks, and when an alarm is due.
 *
 * <p>Any thread can request termination, and the first request wins. {@code runOnce} then completes
 * the futures and shuts the platform down, without waiting for the application. The delivery thread
 * releases the blocks, because only it knows when it has stopped reading them.
 */
public final class StackMember implements ManagedMember {
  private static final Logger LOG = PlainTextLogger.getLogger(StackMember.class);

  private final Peer self;
  private final String group;
  private final boolean permitsOperatorSends;
  private final Platform platform;
  private final SendQueue sendQueue;
  private final DeliveryQueue deliveryQueue;
  private final ProtocolStack stack;
  private final StatusPublisher statusPublisher;
  private final StateTransfer stateTransfer;
  private final JarLibrary library;
  private final ArchiveModule archive;
  private final RestartModule restart;
  private final SwapRequests swapRequests;
  private final DiagnosticsModule diagnostics;
  private final SendLatencyRecorder sendLatencies;
  private final PendingCalls pendingCalls;
  private final List<MessageTap> taps = new CopyOnWriteArrayList<>();
  private final Network.Receiver receiver = new GuardedReceiver();
  private final CompletableFuture<View> joined = new CompletableFuture<>();
  private final CompletableFuture<Void> left = new CompletableFuture<>();
  private final CompletableFuture<Termination> callbacksEnded = new CompletableFuture<>();
  private final CompletableFuture<IllegalStateException> terminated = new CompletableFuture<>();
  private final AtomicReference<@Nullable Termination> termination = new AtomicReference<>();

  // Confined to the protocol thread.
  private final List<ExecutedSlot> executedSlots = new ArrayList<>();
  private final List<SwapRecord> finishedSwaps = new ArrayList<>();
  private boolean leaveRequested;
  private boolean leaveSubmitted;
  private boolean shutDown;

  private StackMember(LocalMember local, Application application) {
    self = local.self();
    group = local.config().group();
    permitsOperatorSends = application.permitsOperatorSends();
    platform = local.platform();
    Executor protocolExecutor = this::executeOnProtocolThread;
    Runnable notifyStack = () -> runGuarded(this::notifySendQueued);
    sendQueue =
        new SendQueue(
            self.id(),
            local.config().sendBufferBytes(),
            platform::nanoTime,
            platform.getResultExecutor(),
            () -> platform.getProtocolExecutor().execute(notifyStack));
    deliveryQueue =
        new DeliveryQueue(
            self, application, platform.getDeliveryExecutor(), new DeliveryObserver());
    Port port = new Port();
    stack = new ProtocolStack(local, port);
    statusPublisher = stack.install("status-publisher", StatusPublisher::new);
    stateTransfer =
        stack.install(
            "state-transfer",
            context ->
                new StateTransfer(context, local, protocolExecutor, deliveryQueue, this::failWith));
    library =
        stack.install("jar-library", context -> new JarLibrary(context, local, protocolExecutor));
    MembershipModule membership = stack.getMembership();
    archive =
        stack.install(
            "archive",
            context ->
                new ArchiveModule(
                    context,
                    local,
                    protocolExecutor,
                    port,
                    deliveryQueue,
                    library,
                    membership::terminate));
    restart =
        stack.install(
            "restart",
            context ->
                new RestartModule(
                    context,
                    local,
                    new Startup(
                        context, local, protocolExecutor, deliveryQueue, membership, library),
                    membership,
                    archive));
    diagnostics =
        stack.install(
            "diagnostics",
            context ->
                new DiagnosticsModule(
                    context, local, membership.getInspector(), stack::describeModules));
    swapRequests = new SwapRequests(local, protocolExecutor, stack, library);
    sendLatencies = new SendLatencyRecorder(platform::nanoTime);
    pendingCalls = new PendingCalls(protocolExecutor);
  }

  /** Creates the first member of a new group. Its start is a task of the protocol executor. */
  public static StackMember found(
      Peer self, MemberConfig config, Application application, Platform platform) {
    return start(self, config, application, platform, true);
  }

  /** Creates a member that joins its seeds. Its start is a task of the protocol executor. */
  public static StackMember join(
      Peer self, MemberConfig config, Application application, Platform platform) {
    return start(self, config, application, platform, false);
  }

  private static StackMember start(
      Peer self, MemberConfig config, Application application, Platform platform, boolean founder) {
    var local = new LocalMember(self, config, application.hasState(), platform, new Counters());
    StackMember member = new StackMember(local, application);
    member.executeOnProtocolThread(
        () -> {
          member.stack.start();
          member.restart.startMember(founder);
        });
    return member;
  }

  /** Returns the receiver of the platform's network events. */
  public Network.Receiver getReceiver() {
    return receiver;
  }

  /** Returns the guard that a watchdog polls. Thread-safe. */
  public HandlerGuard getGuard() {
    return stack.getGuard();
  }

  /**
   * Runs the stack until it is idle. A failure of the stack terminates the member.
   *
   * @return the nanoseconds until the next alarm, or {@link Long#MAX_VALUE} after termination
   * @throws AbandonedThreadError if a watchdog has abandoned the calling thread
   */
  public long runOnce() {
    if (shutDown) {
      return Long.MAX_VALUE;
    }
    long delayNanos = 0;
    try {
      if (termination.get() == null) {
        delayNanos = runStack();
      }
      publishResults();
    } catch (Throwable failure) {
      fail(failure);
    }
    Termination cause = termination.get();
    if (cause == null) {
      return delayNanos;
    }
    shutDown = true;
    terminate(cause);
    return Long.MAX_VALUE;
  }

  private long runStack() {
    sendLatencies.recordQueued(sendQueue.peekLastSequence());
    long delayNanos = stack.runOnce();
    if (leaveRequested && !leaveSubmitted && sendQueue.isFullyAccepted()) {
      leaveSubmitted = true;
      stack.leave();
      delayNanos = stack.runOnce();
    }
    return delayNanos;
  }

  /** The status goes first, so that it is never older than a callback or a result. */
  private void publishResults() {
    statusPublisher.publishIfStale(stack, restart, platform.nanoTime());
    if (!executedSlots.isEmpty()) {
      deliveryQueue.addSlots(executedSlots);
      executedSlots.clear();
    }
    if (!finishedSwaps.isEmpty() && archive.areModulesDurable()) {
      finishedSwaps.forEach(swapRequests::finish);
      finishedSwaps.clear();
    }
  }

  /**
   * Terminates the member because of a failure on the protocol thread.
   *
   * @throws AbandonedThreadError if {@code failure} is one; the thread no longer owns the member
   */
  public void fail(Throwable failure) {
    if (failure instanceof AbandonedThreadError abandonment) {
      throw abandonment;
    }
    LOG.error("{}: the protocol thread failed", self, failure);
    failWith(describeCauses(failure));
  }

  private void failWith(String detail) {
    abort(new Termination(Termination.Cause.FAILED, detail));
  }

  private void abort(Termination cause) {
    deliveryQueue.stop();
    requestTermination(cause);
  }

  private void requestTermination(Termination cause) {
    sendQueue.close();
    if (termination.compareAndSet(null, cause)) {
      platform.getProtocolExecutor().execute(() -> {});
    }
  }

  private void terminate(Termination cause) {
    LOG.debug("{} terminates: {}", self, cause);
    IllegalStateException error =
        new IllegalStateException(self + " terminated as " + cause.cause() + ": " + cause.detail());
    sendQueue.terminate();
    swapRequests.terminate(error);
    pendingCalls.failCalls(error);
    stateTransfer.close();
    library.close();
    archive.close();
    executedSlots.clear();
    try {
      // The address is free before onTerminated, which may rejoin on it.
      platform.shutDown();
    } finally {
      completeFuture(() -> joined.completeExceptionally(error));
      completeFuture(() -> terminated.complete(error));
      if (cause.cause() != Termination.Cause.LEFT) {
        completeFuture(() -> left.completeExceptionally(error));
      }
      deliveryQueue.finish(
          cause,
          stack::close,
          () -> {
            completeLeave();
            callbacksEnded.complete(cause);
          });
    }
  }

  private void completeLeave() {
    Termination cause = termination.get();
    if (cause != null && cause.cause() == Termination.Cause.LEFT && !left.isDone()) {
      completeFuture(() -> left.complete(null));
    }
  }

  private void completeFuture(Runnable completion) {
    platform.getResultExecutor().execute(completion);
  }

  private void notifySendQueued() {
    stack.onSendQueued();
  }

  private void executeOnProtocolThread(Runnable task) {
    platform.getProtocolExecutor().execute(() -> runGuarded(task));
  }

  private void runGuarded(Runnable task) {
    if (termination.get() == null) {
      try {
        task.run();
      } catch (Throwable failure) {
        fail(failure);
      }
    }
  }

  private static String describeCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(8)
        .map(Throwable::toString)
        .collect(Collectors.joining(", caused by "));
  }

  @Override
  public Peer getSelf() {
    return self;
  }

  @Override
  public CompletableFuture<View> whenJoined() {
    return joined.copy();
  }

  @Override
  public CompletableFuture<Termination> whenTerminated() {
    return callbacksEnded.copy();
  }

  @Override
  public CompletableFuture<SendResult> multicast(ByteBuffer payload) {
    return sendQueue.multicast(payload);
  }

  @Override
  public long offer(ByteBuffer payload) {
    return sendQueue.offer(payload);
  }

  @Override
  public long getAcceptedSequence() {
    return sendQueue.getAcceptedSequence();
  }

  @Override
  public boolean awaitCapacity(int payloadBytes, Duration timeout) throws InterruptedException {
    return sendQueue.awaitCapacity(payloadBytes, timeout);
  }

  @Override
  public Resolution resolve(MessageId id) {
    boolean accepted = id.senderId() == self.id() && id.sequence() <= getAcceptedSequence();
    return accepted ? Resolution.DELIVERED : statusPublisher.resolve(id);
  }

  @Override
  public CompletableFuture<SwapRecord> swap(SwapRequest request) {
    return swapRequests.add(request, joined);
  }

  @Override
  public MemberStatus getStatus() {
    return statusPublisher.getStatus();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public CompletableFuture<Restart> forceRestart() {
    CompletableFuture<Restart> result = new CompletableFuture<>();
    Consumer<String> refuse =
        reason ->
            completeFuture(() -> result.completeExceptionally(new IllegalStateException(reason)));
    Runnable awaitView =
        () -> joined.thenRun(() -> result.complete(getStatus().archive().restart().orElseThrow()));
    executeOnProtocolThread(() -> restart.forceRestart(awaitView, refuse));
    terminated.thenAccept(result::completeExceptionally);
    return result;
  }

  @Override
  public boolean permitsOperatorSends() {
    return permitsOperatorSends;
  }

  @Override
  public String getGroup() {
    return group;
  }

  @Override
  public CompletableFuture<Diagnostics> collectDiagnostics(Diagnostics.Coverage coverage) {
    return pendingCalls.submitCall(result -> diagnostics.collectDiagnostics(coverage, result));
  }

  @Override
  public LatencyHistogram getSendLatencies() {
    return sendLatencies.getHistogram();
  }

  @Override
  public long getRefusalCount(Refusal reason) {
    return sendQueue.getRefusalCount(reason);
  }

  @Override
  public MessageTap openTap() {
    MessageTap tap = new MessageTap(taps::remove);
    taps.add(tap);
    return tap;
  }

  @Override
  public CompletableFuture<Optional<String>> requestEviction(long memberId, String reason) {
    Removal removal = new Removal(memberId, false, reason);
    return pendingCalls.submitCall(
        result -> result.accept(stack.getMembership().requestEviction(removal)));
  }

  @Override
  public CompletableFuture<Void> leave() {
    sendQueue.close();
    executeOnProtocolThread(() -> leaveRequested = true);
    return left.copy();
  }

  /** Requests termination, and returns without waiting for it. */
  @Override
  public void close() {
    abort(new Termination(Termination.Cause.CLOSED, "close() was called"));
    completeLeave();
  }

  private final class Port implements ApplicationPort {
    @Override
    public @Nullable SealedRun pollRun(int maxBytes) {
      return sendQueue.pollRun(maxBytes);
    }

    @Override
    public void onAccepted(long sequence) {
      sendLatencies.recordAccepted(sequence);
      sendQueue.acceptUpTo(sequence);
    }

    @Override
    public void onDeparturesFinal(List<Departure> departures) {
      statusPublisher.setFinalDepartures(departures);
    }

    @Override
    public void deliver(ExecutedSlot slot) {
      executedSlots.add(slot);
      if (!taps.isEmpty()) {
        taps.forEach(tap -> tap.offerSlot(slot));
      }
      statusPublisher.setOrderedIndex(slot.getLastIndex());
    }

    @Override
    public long getConsumedSlot() {
      return deliveryQueue.getConsumedSlot();
    }

    @Override
    public long getConsumedIndex() {
      return deliveryQueue.getConsumedIndex();
    }

    @Override
    public boolean isRestored() {
      return deliveryQueue.isRestored();
    }

    @Override
    public void onMajorityChanged(boolean hasMajority) {
      sendQueue.setMajority(hasMajority);
      statusPublisher.markStale();
    }

    @Override
    public void onSwapFinished(SwapRecord swap) {
      finishedSwaps.add(swap);
    }

    @Override
    public void onTerminated(Termination cause) {
      statusPublisher.markStale();
      requestTermination(cause);
    }
  }

  private final class DeliveryObserver implements DeliveryQueue.Observer {
    @Override
    public void onJoining() {
      sendQueue.open();
    }

    @Override
    public void onJoined(View view) {
      completeFuture(() -> joined.complete(view));
    }

    @Override
    public void onCallbackFailed(Throwable cause) {
      failWith("an application callback threw " + describeCauses(cause));
    }
  }

  private final class GuardedReceiver implements Network.Receiver {
    @Override
    public void onFrame(Peer source, ByteBuf frame) {
      runGuarded(() -> stack.onFrame(source, frame));
    }

    @Override
    public void onPeerDown(Peer peer) {
      runGuarded(() -> stack.onPeerDown(peer));
    }

    @Override
    public void onHandshakeRefused(Peer peer, String reason) {
      runGuarded(() -> stack.onHandshakeRefused(peer, reason));
    }
  }
}
