package org.baton.core.assembly;

import java.util.Optional;
import java.util.function.Consumer;
import org.baton.core.member.send.BarrierSequence;
import org.baton.core.state.Command;
import org.baton.core.state.GroupSettings;
import org.baton.core.state.GroupState;
import org.baton.core.state.Setting;

/**
 * An operator's request to change a {@link Setting} as the successor of one revision of the {@link
 * GroupSettings}. It never applies to a later revision, so a delayed request undoes nothing.
 *
 * <p>Pass it to {@link ManagedMember#advanceSetting} until the result is not {@link Pending}.
 */
public final class SettingRequest {
  public sealed interface Result {}

  public record Pending() implements Result {}

  /** The value was in force at some time during the request, and that state is durable. */
  public record Applied() implements Result {}

  /** The request has no effect, because the settings have reached {@code revision}. */
  public record Outdated(long revision) implements Result {}

  public record Refused(String reason) implements Result {}

  /** The member has stopped repeating its command, which may still take effect. */
  public record Abandoned(String reason) implements Result {}

  private final Command.ChangeSetting command;

  // Confined to the protocol thread.
  private long barrierSequence;
  private boolean isSubmitted;

  public SettingRequest(long expectedRevision, Setting setting, String requester) {
    command = new Command.ChangeSetting(expectedRevision, setting, requester);
  }

  /** Tells whether the member has executed every slot that was decided before the first call. */
  boolean passBarrier(BarrierSequence barriers) {
    if (barrierSequence == 0) {
      barrierSequence = barriers.requestBarrier();
    }
    return barriers.isConfirmed(barrierSequence);
  }

  /** {@code executed} must have been read after {@link #passBarrier} returned true. */
  Result advance(GroupState executed, GroupSettings durable, Consumer<Command> submitter) {
    long revision = executed.settings().revision();
    if (revision != command.revision()) {
      if (isSubmitted && durable.revision() <= command.revision()) {
        return new Pending();
      }
      return isSubmitted && durable.hasApplied(command) ? new Applied() : new Outdated(revision);
    }
    if (executed.ignoresSetting(command.setting())) {
      return durable.revision() >= revision ? new Applied() : new Pending();
    }
    Optional<String> refusal = executed.findSettingRefusal(command.setting());
    if (refusal.isPresent()) {
      return isSubmitted ? new Abandoned(refusal.get()) : new Refused(refusal.get());
    }
    isSubmitted = true;
    submitter.accept(command);
    return new Pending();
  }
}
