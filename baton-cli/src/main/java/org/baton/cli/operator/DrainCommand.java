package org.baton.cli.operator;

import java.util.List;
import java.util.Optional;
import org.baton.api.ArchiveMember;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;
import org.baton.core.state.Setting;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code baton drain}. */
@Command(
    name = "drain",
    description = {
      "Move every role and the archive off a host, and keep them away until 'baton undrain'.",
      "Its members keep sending and delivering, and can then stop without a failover."
    })
public final class DrainCommand extends SettingCommand {
  @Parameters(paramLabel = "HOST", description = "The members' host, as 'baton status' shows it.")
  private String host;

  @Override
  Setting getSetting() {
    return new Setting.HostDrain(host, true);
  }

  @Override
  Optional<String> findPendingWork(MemberStatus status) {
    for (Peer member : status.view().members()) {
      if (member.host().equals(host) && !status.roles().demoted().contains(member)) {
        return Optional.of(member + " can still have a role");
      }
    }
    List<ArchiveMember> archives = status.archive().memberStates();
    for (Peer member : status.archive().members()) {
      if (member.host().equals(host)) {
        return Optional.of(member + " is still an archive member");
      }
      if (archives.stream()
          .noneMatch(
              it -> it.member().equals(member) && it.state() == ArchiveMember.State.SYNCED)) {
        return Optional.of("the archive of " + member + " is not synced");
      }
    }
    return Optional.empty();
  }
}
