package org.baton.cli.operator;

import org.baton.core.state.Setting;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code baton config}. */
@Command(
    name = "config",
    description = "Change a setting of the running group.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = ConfigCommand.SetCommand.class)
public final class ConfigCommand {
  private static final String ARCHIVE_MEMBERS = "archive-members";

  @Command(name = "set", description = "Set a value for all members, at one index.")
  static final class SetCommand extends SettingCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "Only " + ARCHIVE_MEMBERS + ".")
    private String name;

    @Parameters(index = "1", paramLabel = "VALUE", description = "At least 2.")
    private int value;

    @Override
    void prepareRequest() {
      if (!name.equals(ARCHIVE_MEMBERS)) {
        throw new IllegalArgumentException(
            "the setting '" + name + "' is unknown; expected " + ARCHIVE_MEMBERS);
      }
    }

    @Override
    Setting getSetting() {
      return new Setting.ArchiveSize(value);
    }
  }
}
