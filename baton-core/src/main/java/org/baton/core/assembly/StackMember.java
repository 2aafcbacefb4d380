package org.baton.core.assembly;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.baton.api.Application;
import org.baton.api.Departure;
import org.baton.api.MemberConfig;
import org.baton.api.MemberStatus;
import org.baton.api.MessageId;
import org.baton.api.NamedSender;
import org.baton.api.Peer;
import org.baton.api.Refusal;
import org.baton.api.Resolution;
import org.baton.api.Restart;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.api.ZoneStatus;
import org.baton.core.latency.LatencyHistogram;
import org.baton.core.latency.MessageTracer;
import org.baton.core.latency.Stage;
import org.baton.core.member.delivery.DeliveryQueue;
import org.baton.core.member.delivery.StatusPublisher;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.member.diagnostics.MessageTap;
import org.baton.core.member.history.HistoryFeed;
import org.baton.core.member.join.StartMode;
import org.baton.core.member.lifecycle.Lifecycle;
import org.baton.core.member.send.PipelinedSender;
import org.baton.core.member.send.SendQueue;
import org.baton.core.member.transfer.SnapshotDelay;
import org.baton.core.node.log.SavedReplica;
import org.baton.core.platform.Network;
import org.baton.core.platform.Platform;
import org.baton.core.service.NodeRequest;
import org.baton.core.stack.AbandonedThreadError;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Removal;
import org.baton.core.state.Zones;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * A member on a {@link Platform}. The simulator and the real runtime both run this class.
 *
 * <p>The platform's protocol thread passes network events to {@link #getReceiver}, and calls {@link
 * #runOnce} after them, after protocol tasks, and when an alarm is due.
 */
public final class StackMember implements ManagedMember {
  private static final Logger LOG = PlainTextLogger.getLogger(StackMember.class);

  private final Peer self;
  private final boolean needsTicks;
  private final String group;
  private final boolean permitsOperatorSends;
  private final SendQueue sendQueue;
  private final MessageTracer tracer;
  private final Runnable sendQueueCheck;
  private final SnapshotDelay snapshotDelay;
  private final Lifecycle lifecycle;
  private final StackDriver driver;
  private final MemberModules modules;

  private StackMember(LocalMember local, Application application) {
    self = local.self();
    group = local.config().group();
    permitsOperatorSends = application.permitsOperatorSends();
    Platform platform = local.platform();

    sendQueue =
        new SendQueue(
            self.id(),
            local.config().sendBufferBytes(),
            platform::nanoTime,
            platform.getResultExecutor(),
            platform::getCurrentThreadRole,
            this::notifySendQueued);
    sendQueue.setResultListener(platform::recordResultProgress);
    sendQueueCheck = sendQueue::throwIfFailed;
    tracer = local.tracer();
    sendQueue.setTracer(tracer);
    snapshotDelay = new SnapshotDelay(platform::nanoTime);
    DeliveryQueue deliveryQueue =
        new DeliveryQueue(
            self,
            application,
            platform.getDeliveryExecutor(),
            snapshotDelay,
            new DeliveryObserver());
    needsTicks = deliveryQueue.getTickIntervalNanos() > 0;
    deliveryQueue.setMessageListener(tracer::recordDelivery);
    sendQueue.watchCallbacks(
        deliveryQueue::getCallbackPosition,
        () ->
            platform.getDisk().isPresent()
                ? 0
                : (double) deliveryQueue.getBacklog().getUnconsumedBytes()
                    / local.config().retentionBytes(),
        local.config().retentionBytes());
    lifecycle = new Lifecycle(local, sendQueue, deliveryQueue);
    driver = new StackDriver(local, sendQueue, deliveryQueue, lifecycle);
    modules = driver.getModules();
  }

  /** Creates a member. Its start is a task of the protocol executor. */
  public static StackMember start(
      Peer self, MemberConfig config, Application application, Platform platform, StartMode mode) {
    var local = new LocalMember(self, config, application.hasState(), platform, new Counters());
    StackMember member = new StackMember(local, application);
    if (mode == StartMode.FOUND) {
      member.modules.joinClient().grantAuthorization();
    }
    member.lifecycle.executeOnProtocolThread(
        () -> {
          member.modules.stack().getServices().start();
          member.modules.restart().startMember(mode);
        });
    return member;
  }

  /** Returns the receiver of the platform's network events. */
  public Network.Receiver getReceiver() {
    return driver;
  }

  /** Returns the guard that a watchdog polls. Thread-safe. */
  public HandlerGuard getGuard() {
    return modules.stack().getServices().getGuard();
  }

  /**
   * Runs the stack until it is idle. A failure of the stack terminates the member.
   *
   * @return the nanoseconds until the next alarm, or {@link Long#MAX_VALUE} after termination
   * @throws AbandonedThreadError if a watchdog has abandoned the calling thread
   */
  public long runOnce() {
    lifecycle.runGuarded(sendQueueCheck);
    return driver.runOnce();
  }

  /**
   * Terminates the member because of a failure on the protocol thread.
   *
   * @throws AbandonedThreadError if {@code failure} is one; the thread no longer owns the member
   */
  public void fail(Throwable failure) {
    lifecycle.fail(failure);
  }

  /** See {@link StatusPublisher#getExecutedView}. */
  public View getExecutedView() {
    return driver.getStatusPublisher().getExecutedView();
  }

  /** Includes the departures that are not durable, which {@link #getStatus} omits. Thread-safe. */
  public List<Departure> listExecutedDepartures() {
    return driver.getStatusPublisher().listExecutedDepartures();
  }

  /**
   * Returns the agreement state of this member's node, if it is the delegate. Only the protocol
   * thread may call this, after {@link #runOnce}.
   */
  public Optional<SavedReplica> findSavedReplica() {
    return driver
        .getModules()
        .node()
        .getDelegation()
        .findNode()
        .flatMap(NodeStack::findSavedReplica);
  }

  /** Tells whether the application has its state. Thread-safe. */
  public boolean isRestored() {
    return driver.isRestored();
  }

  public HistoryFeed getHistoryFeed() {
    return driver.getOutput().getHistoryFeed();
  }

  private void notifySendQueued() {
    driver.onSendQueued();
  }

  @Override
  public Peer getSelf() {
    return self;
  }

  @Override
  public long getGroupId() {
    return driver
        .getStatusPublisher()
        .findExecutedState()
        .filter(state -> !state.isProvisional())
        .map(GroupState::getGroupId)
        .orElse(0L);
  }

  @Override
  public CompletableFuture<View> whenJoined() {
    return lifecycle.whenJoined();
  }

  @Override
  public CompletableFuture<Termination> whenTerminated() {
    return lifecycle.whenCallbacksEnded();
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
  public void watchSnapshotWork(BooleanSupplier isRunning) {
    snapshotDelay.setExternalWork(isRunning);
  }

  @Override
  public void watchConsumption(LongSupplier consumedIndex) {
    driver.watchConsumption(consumedIndex);
  }

  @Override
  public PipelinedSender createPipelinedSender(Runnable onAccepted) {
    return sendQueue.createPipelinedSender(onAccepted);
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
  public CompletableFuture<NamedSender> openSender(String name) {
    return sendQueue.getNames().openSender(name);
  }

  @Override
  public Map<String, Long> getSenderNames() {
    return modules.node().getConsumer().collectSenderNames();
  }

  @Override
  public CompletableFuture<Long> readBarrier() {
    return driver.getBarriers().requestRead();
  }

  @Override
  public Resolution resolve(MessageId id) {
    boolean accepted = id.senderId() == self.id() && id.sequence() <= getAcceptedSequence();
    return accepted ? Resolution.DELIVERED : driver.getStatusPublisher().getResolver().resolve(id);
  }

  @Override
  public CompletableFuture<SwapRecord> swap(SwapRequest request) {
    Objects.requireNonNull(request, "request");
    CompletableFuture<SwapRecord> result =
        lifecycle.createFutureAfter(lifecycle.whenJoining(), "swap");
    sendQueue.runOrFail(
        () -> driver.getSwapRequests().add(request, lifecycle.whenJoining(), result));
    return result;
  }

  @Override
  public MemberStatus getStatus() {
    return driver.getStatusPublisher().getStatus();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public CompletableFuture<Restart> forceRestart() {
    CompletableFuture<Restart> result = lifecycle.createFutureAfter(whenJoined(), "forceRestart");
    Consumer<String> refuse =
        reason ->
            lifecycle.completeFuture(
                () -> result.completeExceptionally(new IllegalStateException(reason)));
    Runnable awaitView =
        () ->
            whenJoined()
                .thenRun(() -> result.complete(getStatus().archive().restart().orElseThrow()));
    submitRequest(() -> modules.restart().forceRestart(awaitView, refuse), result);
    return result;
  }

  @Override
  public CompletableFuture<Long> shutDownGroup() {
    CompletableFuture<Long> result = new CompletableFuture<>();
    submitRequest(() -> modules.shutdown().requestShutdown(result), result);
    return result;
  }

  private void submitRequest(Runnable request, CompletableFuture<?> result) {
    lifecycle.failOnTermination(result);
    sendQueue.runOrFail(() -> lifecycle.executeOnProtocolThread(request));
  }

  @Override
  public boolean takeFoundingAuthorization() {
    return modules.joinClient().takeAuthorization();
  }

  @Override
  public boolean hasPendingCallbacks() {
    return lifecycle.getTermination() != null
        ? !whenTerminated().isDone()
        : driver.hasUnconsumedMessages();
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
    return driver
        .getPendingCalls()
        .submitCall(result -> modules.diagnostics().collectDiagnostics(coverage, result));
  }

  @Override
  public LatencyHistogram getSendLatencies() {
    return sendQueue.getLatencyRecorder().getHistogram();
  }

  @Override
  public Map<Stage, LatencyHistogram> getStageLatencies() {
    return tracer.getHistograms();
  }

  @Override
  public long getRefusalCount(Refusal reason) {
    return sendQueue.getRefusalCount(reason);
  }

  @Override
  public MessageTap openTap() {
    return driver.getOutput().openTap();
  }

  @Override
  public CompletableFuture<Optional<String>> requestEviction(long memberId, String reason) {
    Removal removal = new Removal(memberId, false, reason);
    return driver
        .getPendingCalls()
        .submitCall(result -> result.accept(driver.requestEviction(removal)));
  }

  @Override
  public ZoneStatus getZoneStatus() {
    return driver
        .getStatusPublisher()
        .findExecutedState()
        .map(Zones::describeZones)
        .orElse(ZoneStatus.NONE);
  }

  @Override
  public Optional<GroupState> findDurableState() {
    return driver.getStatusPublisher().findDurableState();
  }

  @Override
  public CompletableFuture<Optional<String>> requestLevel(int level, String requester) {
    return driver
        .getPendingCalls()
        .submitCall(result -> result.accept(submitLevel(level, requester)));
  }

  private Optional<String> submitLevel(int level, String requester) {
    GroupState state = driver.getStatusPublisher().findExecutedState().orElse(null);
    if (state == null) {
      return Optional.of(self + " has not joined a group");
    }
    Optional<String> refusal =
        state.getLevel() >= level ? Optional.empty() : state.findLevelRefusal(level);
    if (refusal.isEmpty()) {
      submitCommand(new Command.RaiseLevel(state.getEpoch(), level, requester));
    }
    return refusal;
  }

  @Override
  public CompletableFuture<SettingRequest.Result> advanceSetting(SettingRequest request) {
    return driver.getPendingCalls().submitCall(result -> result.accept(runSettingStep(request)));
  }

  private SettingRequest.Result runSettingStep(SettingRequest request) {
    GroupState executed =
        request.passBarrier(driver.getStatusPublisher().getBarrierSequence())
            ? modules.node().getConsumer().findState()
            : null;
    GroupState durable = findDurableState().orElse(null);
    return executed == null || durable == null
        ? new SettingRequest.Pending()
        : request.advance(executed, durable.settings(), this::submitCommand);
  }

  private void submitCommand(Command command) {
    modules.node().submit(new NodeRequest.Submit(command));
  }

  @Override
  public CompletableFuture<Void> leave() {
    CompletableFuture<Void> result = lifecycle.whenLeft();
    sendQueue.runOrFail(driver::requestLeave);
    return result;
  }

  /** Requests termination, and returns without waiting for it. */
  @Override
  public void close() {
    lifecycle.close();
  }

  private final class DeliveryObserver implements DeliveryQueue.Observer {
    @Override
    public void onJoining() {
      driver.getBarriers().markJoined();
      lifecycle.beginJoin();
    }

    @Override
    public void onJoined(View view) {
      if (needsTicks && findDurableState().filter(state -> state.getLevel() < 2).isPresent()) {
        LOG.warn(
            "{} gets no ticks or timestamps at feature level 1: run 'baton upgrade finalize'",
            self);
      }
      lifecycle.completeJoin(view);
    }

    @Override
    public void onCallbackFailed(Throwable cause) {
      lifecycle.onCallbackFailed(cause);
    }
  }
}
