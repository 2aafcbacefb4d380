package org.baton.cli;

import picocli.CommandLine.Command;

/** The parent of the scenario subcommands. */
@Command(
    name = "scenario",
    description = "Rehearse swaps and faults on real member processes.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ScenarioRunCommand.class,
      ScenarioCheckCommand.class,
      ScenarioCompareCommand.class,
    })
final class ScenarioCommand {}
