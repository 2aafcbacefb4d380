package org.baton.runtime.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.api.Restart;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.member.diagnostics.MessageTap;
import org.baton.core.state.Setting;
import org.baton.core.state.UpgradeStatus;
import org.baton.core.system.VersionedCodec;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.codec.Since;
import org.baton.transport.AdminConnection;

/**
 * A message of the admin protocol: a version byte, then the {@link Codec} encoding. A connection
 * carries one request and its replies.
 *
 * <p>The protocol only grows, and keeps its version, so that the command of one release works on
 * the members of another.
 */
sealed interface AdminMessage {
  byte VERSION = 3;
  VersionedCodec<AdminMessage> CODEC =
      new VersionedCodec<>("admin protocol", VERSION, Codec.of(AdminMessage.class));

  /** Answered by periodic {@link Heartbeat}, and then {@link Status}. */
  record GetStatus() implements AdminMessage {}

  /** Answered by {@link Modules}. */
  record ListModules() implements AdminMessage {}

  /** Answered by periodic {@link Progress}, and then {@link Outcome}. */
  record Swap(
      String id,
      SwapRequest.Mode mode,
      List<ModuleSpec> modules,
      List<byte[]> jars,
      String authorization,
      @Since(2) long shadowNanos,
      @Since(2) long declaredLatencyNanos,
      @Since(3) List<ModuleSpec> expectedModules)
      implements AdminMessage {
    static Swap of(SwapRequest request) {
      List<byte[]> jars = request.artifacts().stream().map(Artifact::copyBytes).toList();
      return new Swap(
          request.id(),
          request.mode(),
          request.modules(),
          jars,
          request.authorization(),
          request.shadow().toNanos(),
          request.declaredLatency().toNanos(),
          request.expectedModules());
    }

    SwapRequest toRequest() {
      List<Artifact> artifacts = jars.stream().map(Artifact::new).toList();
      return new SwapRequest(
          id,
          mode,
          modules,
          artifacts,
          authorization,
          Duration.ofNanos(shadowNanos),
          Duration.ofNanos(declaredLatencyNanos),
          expectedModules);
    }
  }

  /**
   * Answered by periodic {@link Heartbeat}, and then {@link Restarted}.
   *
   * @param recoveredIndex the index after which the operator accepts the loss of messages
   */
  record ForceRestart(long recoveredIndex) implements AdminMessage {}

  /** Answered by periodic {@link Heartbeat}, and then {@link Sent}. */
  record Send(byte[] payload) implements AdminMessage {}

  /** Answered by one {@link Heartbeat}, and then periodic {@link Messages}, which may be empty. */
  record Tail() implements AdminMessage {}

  /** Answered by {@link EvictionRequested}. Send it to the leader until the member has departed. */
  record Evict(long memberId, String reason) implements AdminMessage {
    private static final int MAX_REASON_LENGTH = 200;

    public Evict {
      if (reason.length() > MAX_REASON_LENGTH) {
        throw new IllegalArgumentException(
            "the reason has " + reason.length() + " characters; the limit is " + MAX_REASON_LENGTH);
      }
    }
  }

  /** Answered by periodic {@link Heartbeat}, and then {@link Stopped}. */
  record ShutDown() implements AdminMessage {}

  /** Answered by periodic {@link Heartbeat}, and by {@link LevelRaised} once that is durable. */
  record RaiseLevel(int level) implements AdminMessage {}

  record LevelRaised(UpgradeStatus status) implements AdminMessage {}

  /**
   * Answered by periodic {@link Heartbeat}, and by {@link SettingChanged} once that is durable, or
   * by {@link SettingsOutdated}.
   *
   * @param expectedRevision that of the group's settings; if absent, any revision is changed
   */
  record ChangeSetting(Setting setting, @Since(3) Optional<Long> expectedRevision)
      implements AdminMessage {}

  /** The request had no effect, because the settings have reached {@code revision}. */
  @Since(3)
  record SettingsOutdated(long revision) implements AdminMessage {}

  record SettingChanged() implements AdminMessage {}

  /** Answered by {@link Names}. */
  @Since(2)
  record ListNames() implements AdminMessage {}

  @Since(2)
  record Names(Map<String, Long> lastNumbers) implements AdminMessage {}

  /** Answered by periodic {@link Heartbeat}, and by {@link NameRetired} once that is durable. */
  @Since(2)
  record RetireName(String name) implements AdminMessage {}

  @Since(2)
  record NameRetired(long lastNumber) implements AdminMessage {}

  record Stopped(long lastIndex) implements AdminMessage {}

  record Status(MemberReport report) implements AdminMessage {}

  record Modules(List<ModuleDescription> modules) implements AdminMessage {}

  record Progress(SwapProgress progress) implements AdminMessage {}

  record Outcome(SwapRecord swap) implements AdminMessage {}

  record Heartbeat() implements AdminMessage {}

  record Restarted(Restart restart) implements AdminMessage {}

  record Sent(SendResult result) implements AdminMessage {}

  record Messages(List<MessageTap.Batch> batches) implements AdminMessage {}

  record EvictionRequested() implements AdminMessage {}

  /** The request had no effect. */
  record Refused(String reason) implements AdminMessage {}

  /** Ends the replies to any request. Another member may be able to answer it. */
  record Failure(String reason) implements AdminMessage {}

  default void sendTo(AdminConnection connection) throws IOException {
    connection.send(CODEC.encode(this));
  }

  /**
   * Receives one message.
   *
   * @throws MalformedMessageException if it has another version or an invalid encoding
   */
  static AdminMessage receiveFrom(AdminConnection connection, Duration timeout) throws IOException {
    return CODEC.decode(connection.receive(timeout));
  }
}
