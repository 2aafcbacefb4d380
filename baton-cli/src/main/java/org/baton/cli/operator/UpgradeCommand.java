package org.baton.cli.operator;

import picocli.CommandLine.Command;

/** {@code baton upgrade}. */
@Command(
    name = "upgrade",
    description = "Show the members' releases, or finish a rolling upgrade.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {UpgradeStatusCommand.class, UpgradeFinalizeCommand.class})
public final class UpgradeCommand {}
