package org.baton.cli.operator;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.baton.api.Baton;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code baton authorize-founding}. */
@Command(
    name = "authorize-founding",
    description = {
      "Authorize one start of 'baton member --found' to found a group.",
      "Run it once in the life of a group, as the member's user, and never from a supervisor."
    })
public final class AuthorizeFoundingCommand implements Runnable {
  @Parameters(
      paramLabel = "DIRECTORY",
      description =
          "The founder's --data-directory, or its --founding-directory if the group is memory-only. It is created if necessary.")
  private Path directory;

  @Mixin private Console console;

  @Override
  public void run() {
    Baton.authorizeFounding(directory);
    console.printResult(
        Map.of("directory", directory.toString()),
        List.of("the next start of 'baton member --found' with " + directory + " founds a group"));
  }
}
