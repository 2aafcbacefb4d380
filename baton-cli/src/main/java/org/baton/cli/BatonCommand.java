package org.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.baton.api.Baton;
import org.baton.cli.operator.AdminCommand;
import org.baton.cli.operator.ArchiveCommand;
import org.baton.cli.operator.AuthorizeFoundingCommand;
import org.baton.cli.operator.ClusterCommand;
import org.baton.cli.operator.ConfigCommand;
import org.baton.cli.operator.CredentialsCommand;
import org.baton.cli.operator.DrainCommand;
import org.baton.cli.operator.EvictCommand;
import org.baton.cli.operator.HistoryCommand;
import org.baton.cli.operator.LatencyCommand;
import org.baton.cli.operator.MemberCommand;
import org.baton.cli.operator.NamesCommand;
import org.baton.cli.operator.RollbackCommand;
import org.baton.cli.operator.SendCommand;
import org.baton.cli.operator.ShutdownCommand;
import org.baton.cli.operator.SignJarsCommand;
import org.baton.cli.operator.StackCommand;
import org.baton.cli.operator.StandardOutput;
import org.baton.cli.operator.StatusCommand;
import org.baton.cli.operator.SubscriberCommand;
import org.baton.cli.operator.SwapCommand;
import org.baton.cli.operator.TailCommand;
import org.baton.cli.operator.UndrainCommand;
import org.baton.cli.operator.UpgradeCommand;
import org.baton.runtime.NettyLogging;
import org.baton.runtime.admin.AdminClient;
import org.baton.transport.NameCache;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * The entry point. A subcommand reports bad input by throwing {@link IllegalArgumentException} or
 * an I/O exception, which becomes one line on standard error and exit code 2.
 */
@Command(
    name = "baton",
    description = "Group communication whose protocols are replaced under traffic.",
    synopsisSubcommandLabel = "COMMAND",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {"0:Success.", "1:The operation or a check failed.", "2:Bad input."})
public final class BatonCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          SimulateCommand.class,
          ModuleVerifyCommand.Parent.class,
          ClusterCommand.class,
          SwapCommand.class,
          RollbackCommand.class,
          SignJarsCommand.class,
          HistoryCommand.class,
          StatusCommand.class,
          LatencyCommand.class,
          StackCommand.class,
          SendCommand.class,
          NamesCommand.class,
          TailCommand.class,
          EvictCommand.class,
          ShutdownCommand.class,
          UpgradeCommand.class,
          ConfigCommand.class,
          DrainCommand.class,
          UndrainCommand.class,
          ArchiveCommand.class,
          CredentialsCommand.class,
          AuthorizeFoundingCommand.class,
          MemberCommand.class,
          SubscriberCommand.class,
          DemoCommand.class,
          ScenarioCommand.class,
          BenchmarkCommand.class,
          CommandLine.HelpCommand.class);

  @Option(names = "--version", versionHelp = true, description = "Show Baton's version.")
  boolean versionRequested;

  public static void main(String[] arguments) {
    System.setErr(new PrintStream(System.err, true, UTF_8));
    NameCache.applyNegativeTtl();
    Optional<String> undecodableInput = findUndecodableInput(arguments);
    if (undecodableInput.isPresent()) {
      System.err.printf(
          "baton: %s has U+FFFD, or bytes that are invalid in the locale's encoding %s. Set LC_ALL to a"
              + " matching locale, such as C.UTF-8. 'baton send --file' sends any bytes.%n",
          undecodableInput.get(), System.getProperty("native.encoding"));
      System.exit(ExitCode.USAGE);
    }
    System.exit(executeCommand(arguments));
  }

  static int executeCommand(String[] arguments) {
    // The models of the other subcommands would add about 150 ms to the start, and a member's class
    // path lacks some of their classes.
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .filter(type -> type != CommandLine.HelpCommand.class)
            .toList();
    if (named.contains(MemberCommand.class)) {
      NettyLogging.installHandler();
    }
    if (named.stream().anyMatch(AdminCommand.class::isAssignableFrom)) {
      AdminClient.preloadLibraries();
    }
    return createCommandLine(named.isEmpty() ? SUBCOMMANDS : named)
        .setOut(new StandardOutput())
        .setErr(new PrintWriter(System.err, true, UTF_8))
        .execute(arguments);
  }

  /** The JVM has already replaced each byte that it could not decode with U+FFFD. */
  private static Optional<String> findUndecodableInput(String[] arguments) {
    Map<String, String> inputs = new TreeMap<>(System.getenv());
    inputs.keySet().removeIf(name -> !name.startsWith("BATON_"));
    for (int index = 0; index < arguments.length; index++) {
      inputs.put("argument " + (index + 1), arguments[index]);
    }
    inputs.values().removeIf(text -> !text.contains("\uFFFD"));
    return inputs.keySet().stream().findFirst();
  }

  /** Returns the parser of every subcommand. */
  public static CommandLine createCommandLine() {
    return createCommandLine(SUBCOMMANDS);
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new BatonCommand());
    subcommands.forEach(commandLine::addSubcommand);
    commandLine
        .getCommandSpec()
        .versionProvider(() -> new String[] {"Baton " + Baton.getVersion()});
    addHelpOptions(commandLine.getCommandSpec());
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(BatonCommand::reportUsageError)
        .setExecutionExceptionHandler(BatonCommand::reportExecutionError);
  }

  private static void addHelpOptions(CommandSpec command) {
    if (command.findOption("--help") == null) {
      command.addOption(
          OptionSpec.builder("--help").usageHelp(true).description("Show this help.").build());
    }
    command.subcommands().values().forEach(child -> addHelpOptions(child.getCommandSpec()));
  }

  private static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    return reportBadInput(command, error.getMessage() + " (see '" + name + " --help')");
  }

  private static int reportExecutionError(Exception error, CommandLine command, ParseResult result)
      throws Exception {
    if (error instanceof IllegalArgumentException
        || error instanceof IOException
        || error instanceof UncheckedIOException) {
      return reportBadInput(command, describeError(error));
    }
    throw error;
  }

  /** The JDK's file system exceptions have only a path as their message. */
  private static String describeError(Throwable error) {
    return switch (error) {
      case NoSuchFileException e when e.getReason() == null -> e.getFile() + " does not exist";
      case AccessDeniedException e when e.getReason() == null -> e.getFile() + ": access denied";
      case FileAlreadyExistsException e when e.getReason() == null ->
          e.getFile() + " already exists";
      case UncheckedIOException e when String.valueOf(e.getCause()).equals(e.getMessage()) ->
          describeError(Objects.requireNonNull(e.getCause()));
      default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
    };
  }

  private static int reportBadInput(CommandLine command, String message) {
    String line = message.strip().replaceAll("\\s*\\R\\s*", " ");
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + line);
    return ExitCode.USAGE;
  }
}
