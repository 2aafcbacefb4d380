package org.baton.runtime.admin;

import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Baton;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;
import org.baton.api.ZoneStatus;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.member.diagnostics.Stall;
import org.baton.core.member.diagnostics.StopSafety;
import org.baton.core.state.GroupSettings;
import org.baton.core.state.GroupState;
import org.baton.core.state.UpgradeStatus;
import org.baton.spi.codec.Since;

/**
 * The group as {@code member} knows it.
 *
 * @param version the member's version of Baton
 */
public record MemberReport(
    Peer member,
    String version,
    MemberStatus status,
    Diagnostics diagnostics,
    UpgradeStatus upgrade,
    GroupSettings settings,
    @Since(2) ZoneStatus zones) {
  /** See {@link ManagedMember#collectDiagnostics}. */
  public static CompletableFuture<MemberReport> collectFrom(
      ManagedMember member, Diagnostics.Coverage coverage) {
    return member
        .collectDiagnostics(coverage)
        .thenApply(
            it ->
                new MemberReport(
                    member.getSelf(),
                    Baton.getVersion(),
                    coverage == Diagnostics.Coverage.GROUP
                        ? StopSafety.restrictStatus(member.getStatus(), it)
                        : member.getStatus(),
                    it,
                    member.getUpgradeStatus(),
                    member.findDurableState().map(GroupState::settings).orElse(GroupSettings.NONE),
                    member.getZoneStatus()));
  }

  /** Explains why {@code baton status} fails, and the web page's verdict is critical. */
  public Optional<String> findFailure() {
    if (!status.hasMajority()) {
      return Optional.of(
          status.view().members().contains(member)
              ? "the member cannot reach a majority, and refuses sends"
              : "the member has not joined");
    }
    return diagnostics.stall().map(Stall::formatDescription).or(this::findArchiveFailure);
  }

  private Optional<String> findArchiveFailure() {
    return status.archive().memberStates().stream()
        .filter(it -> !it.state().isSyncing())
        .findFirst()
        .map(
            it ->
                "the archive of %s is %s. Stop no archive member that is not safe to stop."
                    .formatted(it.member(), it.state().name().toLowerCase(Locale.ROOT)));
  }
}
