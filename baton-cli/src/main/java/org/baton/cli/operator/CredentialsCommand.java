package org.baton.cli.operator;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.Credentials;
import org.baton.transport.security.CredentialGenerator;
import org.baton.transport.security.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton credentials}. */
@Command(
    name = "credentials",
    description = "Create a group's certificate authority and credentials.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {CredentialsCommand.Create.class, CredentialsCommand.Issue.class})
public final class CredentialsCommand {
  /** The options and the output that both subcommands have. */
  @Command(sortOptions = false)
  abstract static class Generate implements Runnable {
    @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The credentials directory.")
    Path directory;

    @Option(
        names = "--group",
        paramLabel = "NAME",
        required = true,
        defaultValue = "${env:BATON_GROUP}",
        description = "The group's name. Default: $BATON_GROUP.")
    String group;

    @Option(
        names = "--days",
        paramLabel = "DAYS",
        defaultValue = "365",
        description = "How long the certificates are valid. Default: ${DEFAULT-VALUE}.")
    int validityDays;

    @Mixin private Console console;

    void printFiles(String... names) {
      List<String> files =
          Stream.of(names)
              .map(name -> Credentials.inDirectory(directory, name))
              .flatMap(holder -> Stream.of(holder.certificateChain(), holder.privateKey()))
              .map(Path::toString)
              .toList();
      console.printResult(
          Map.of("files", files), files.stream().map(file -> "wrote " + file).toList());
    }
  }

  @Command(
      name = "create",
      description = "Create an authority (ca), and a credential for each role.")
  static final class Create extends Generate {
    @Override
    public void run() {
      CredentialGenerator.generateAll(directory, group, Duration.ofDays(validityDays));
      printFiles(
          "ca", Role.MEMBER.toString(), Role.OPERATOR.toString(), Role.SUBSCRIBER.toString());
    }
  }

  @Command(
      name = "issue",
      description = "Issue one more credential, signed by the authority in DIRECTORY.")
  static final class Issue extends Generate {
    @Parameters(
        index = "1",
        paramLabel = "NAME",
        description = "The holder's name, which the swap history shows for an operator.")
    private String name;

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        required = true,
        description = "One of: ${COMPLETION-CANDIDATES}.")
    private Role role;

    @Override
    public void run() {
      CredentialGenerator.issue(directory, name, role, group, Duration.ofDays(validityDays));
      printFiles(name);
    }
  }
}
