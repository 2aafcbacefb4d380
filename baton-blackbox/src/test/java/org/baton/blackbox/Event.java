package org.baton.blackbox;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.ArchiveMember;
import org.baton.api.MessageId;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.Refusal;
import org.baton.api.Resolution;
import org.baton.api.Restart;
import org.baton.api.Roles;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.api.View;

/** One observation of a client or the driver. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
sealed interface Event {
  /** An incarnation of the client with the index {@code clientIndex} exists. */
  record Started(int clientIndex, Peer self) implements Event {}

  /** Written before the send. {@code token} numbers the incarnation's sends, refused ones too. */
  record Sent(long token, String thread, int length, long digest) implements Event {}

  record Accepted(long token, MessageId id) implements Event {}

  record Refused(long token, Refusal reason) implements Event {}

  record Unknown(long token, MessageId id) implements Event {}

  record Resolved(MessageId id, Resolution resolution) implements Event {}

  record SwapRequested(String id, boolean mayComplete) implements Event {}

  record SwapReturned(SwapRecord swap) implements Event {}

  record SwapFailed(String id, String cause) implements Event {}

  /** A part of the status of a member in the view has changed. */
  record StatusChanged(
      long generation,
      boolean delegate,
      Map<String, ArchiveMember.State> archiveStatesByName,
      List<ModuleSpec> modules)
      implements Event {}

  /** The client itself saw a breach of the API's contract. */
  record Anomaly(String description) implements Event {}

  /** The client has stopped waiting for results. */
  record Settled() implements Event {}

  /** The incarnation survived until the end of the run. */
  record Finished(List<ModuleSpec> modules) implements Event {}

  /** The group did not reach a required state before a timeout. */
  record TimedOut(String condition) implements Event {}

  /** A call of the application. */
  sealed interface Callback extends Event {}

  record Delivered(long index, MessageId id, long token, int length, long digest)
      implements Callback {}

  /** {@code callbackCount} is the number of callbacks that the snapshot includes. */
  record Restored(long index, long stateHash, long callbackCount) implements Callback {}

  record ViewChanged(View view) implements Callback {}

  record SwapChanged(SwapRecord swap) implements Callback {}

  record RolesChanged(Roles roles) implements Callback {}

  record Restarted(Restart restart) implements Callback {}

  record Terminated(Termination termination) implements Callback {}

  /** The driver begins a fault. */
  record FaultStarted(Fault fault) implements Event {}

  /** The driver has silenced {@code victims}, and leaves the majority {@code survivors} alone. */
  record Crashed(Set<Long> victims, Set<Long> survivors) implements Event {}

  /** The members have had no majority from {@code startMillis} until this event. */
  record Isolated(Set<Long> members, long startMillis) implements Event {}

  /** A fault justified the termination of these clients from {@code startMillis} until now. */
  record Disturbed(Set<Integer> clientIndexes, long startMillis) implements Event {}
}
