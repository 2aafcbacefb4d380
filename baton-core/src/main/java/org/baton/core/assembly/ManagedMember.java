package org.baton.core.assembly;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.baton.api.Member;
import org.baton.api.Refusal;
import org.baton.api.ZoneStatus;
import org.baton.core.latency.LatencyHistogram;
import org.baton.core.latency.Stage;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.member.diagnostics.MessageTap;
import org.baton.core.member.send.PipelinedSender;
import org.baton.core.state.GroupState;
import org.baton.core.state.UpgradeStatus;

/**
 * A member with the operations that the admin protocol, the local socket and the monitor need.
 * Thread-safe.
 *
 * <p>The futures declared here complete on the protocol thread, so that a blocked application
 * cannot delay them. Their dependent actions must not block.
 */
public interface ManagedMember extends Member {
  String getGroup();

  /**
   * Tells whether the application has yet to receive something that needs no majority: a durable
   * message, or a termination that is decided. {@link #close} would drop it.
   */
  boolean hasPendingCallbacks();

  /**
   * Returns true, at most once, if this closed founder has consumed an authorization, and has
   * neither founded a group nor heard of one. The caller may then use it for the next incarnation.
   */
  boolean takeFoundingAuthorization();

  /** See {@link org.baton.api.Application#permitsOperatorSends}. */
  boolean permitsOperatorSends();

  /**
   * Returns the sender of the local socket. Called at most once.
   *
   * @param onAccepted runs on the result thread after {@link #getAcceptedSequence} has advanced
   */
  PipelinedSender createPipelinedSender(Runnable onAccepted);

  /**
   * Makes the group excuse lag, as in {@code takeSnapshot}, while an application in another process
   * is occupied with a snapshot. The protocol thread calls {@code isRunning}.
   */
  void watchSnapshotWork(BooleanSupplier isRunning);

  /**
   * Makes the group judge the progress of an application in another process by {@code
   * consumedIndex}, where that is behind the callbacks. It must neither block nor decrease.
   */
  void watchConsumption(LongSupplier consumedIndex);

  /** The future fails if the member terminates, and stays incomplete while its stack is stuck. */
  CompletableFuture<Diagnostics> collectDiagnostics(Diagnostics.Coverage coverage);

  /** Returns the times from send to acceptance of all of this member's messages so far. */
  LatencyHistogram getSendLatencies();

  /** Returns the cumulative histogram of each stage, from a sample of this member's messages. */
  Map<Stage, LatencyHistogram> getStageLatencies();

  /** Returns how many sends this member has refused for {@code reason}. */
  long getRefusalCount(Refusal reason);

  /** Returns the durable messages that each of this member's subscribers lacks, by its name. */
  default Map<String, Long> getSubscriberLags() {
    return Map.of();
  }

  /** Starts to copy the messages that are ordered from now on. The caller closes the tap. */
  MessageTap openTap();

  /**
   * Asks this member to evict another, or itself. Only the leader acts on it, and only for a few
   * seconds, so repeat the request until the departure appears in the status.
   *
   * @return the reason for a refusal, or empty
   */
  CompletableFuture<Optional<String>> requestEviction(long memberId, String reason);

  /** Returns the last state that no crash can undo, if this member knows one. */
  Optional<GroupState> findDurableState();

  @Override
  ZoneStatus getZoneStatus();

  default UpgradeStatus getUpgradeStatus() {
    return findDurableState().map(UpgradeStatus::of).orElse(UpgradeStatus.UNKNOWN);
  }

  /**
   * Asks the group once to raise its feature level. Repeat the request until {@link
   * #getUpgradeStatus} has {@code level}.
   *
   * @return the reason for a refusal, or empty
   */
  CompletableFuture<Optional<String>> requestLevel(int level, String requester);

  /** Performs the next step of {@code request}, which belongs to this member from then on. */
  CompletableFuture<SettingRequest.Result> advanceSetting(SettingRequest request);
}
