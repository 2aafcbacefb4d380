package org.baton.cli.operator;

import org.baton.core.state.Setting;
import org.baton.runtime.admin.MemberReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code baton undrain}. */
@Command(name = "undrain", description = "Let a drained host have roles and an archive again.")
public final class UndrainCommand extends SettingCommand {
  @Parameters(paramLabel = "HOST", description = "The argument of 'baton drain'.")
  private String host;

  @Override
  void checkRequest(MemberReport report) {
    if (!report.settings().drainedHosts().contains(host)
        && report.status().view().members().stream().noneMatch(it -> it.host().equals(host))) {
      throw new IllegalArgumentException(
          "the host '%s' is unknown; the drained ones are %s"
              .formatted(host, report.settings().drainedHosts()));
    }
  }

  @Override
  Setting getSetting() {
    return new Setting.HostDrain(host, false);
  }
}
