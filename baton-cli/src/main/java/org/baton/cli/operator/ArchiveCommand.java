package org.baton.cli.operator;

import picocli.CommandLine.Command;

/** {@code baton archive}. */
@Command(
    name = "archive",
    description =
        "Read a member's archive, or restart a group that has lost its majority for good.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {ArchiveReadCommand.class, ForceRestartCommand.class})
public final class ArchiveCommand {}
