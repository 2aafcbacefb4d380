package org.baton.cli.operator;

import picocli.CommandLine.Command;

/** {@code baton names}. */
@Command(
    name = "names",
    description = "List or retire the names of named senders.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {NamesListCommand.class, NamesRetireCommand.class})
public final class NamesCommand {}
