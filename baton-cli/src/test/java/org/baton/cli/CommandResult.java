package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The result of running the baton command in this JVM. */
record CommandResult(int exitCode, String output, String errors) {
  static CommandResult execute(List<String> arguments) {
    return execute(arguments, new StringWriter());
  }

  static CommandResult execute(List<String> arguments, Writer output) {
    var errors = new StringWriter();
    int exitCode =
        BatonCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errors, true))
            .execute(arguments.toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  CommandResult assertExitCode(int expected) {
    assertThat(exitCode).as("the exit code of %s", this).isEqualTo(expected);
    return this;
  }

  JsonNode parseJson() {
    return JsonMapper.shared().readTree(output);
  }
}
