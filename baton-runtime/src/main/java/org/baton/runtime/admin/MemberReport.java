package org.baton.runtime.admin;

import java.util.concurrent.CompletableFuture;
import org.baton.api.Baton;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;
import org.baton.api.ZoneStatus;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.member.diagnostics.Diagnostics;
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
                    member.getStatus(),
                    it,
                    member.getUpgradeStatus(),
                    member.findDurableState().map(GroupState::settings).orElse(GroupSettings.NONE),
                    member.getZoneStatus()));
  }
}
