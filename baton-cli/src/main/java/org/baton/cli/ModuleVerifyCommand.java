package org.baton.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.baton.api.Artifact;
import org.baton.core.platform.ModuleLoader;
import org.baton.runtime.loader.JarModuleLoader;
import org.baton.simulator.kit.ModuleVerifier;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.TraceLoggerProvider;
import org.baton.spi.ModuleFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "verify",
    description = "Check a module's contract in the simulator, under faults and swaps.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ModuleVerifyCommand implements Callable<Integer> {
  /** The parent command. */
  @Command(
      name = "module",
      description = "Work with swappable modules.",
      synopsisSubcommandLabel = "COMMAND",
      subcommands = ModuleVerifyCommand.class)
  static final class Parent {}

  @Spec private CommandSpec command;
  @Mixin private final SeedOptions seeds = new SeedOptions("1..20");

  @Parameters(
      paramLabel = "FILE.jar|NAME",
      description = "A jar, whose code runs in this process, or the name of a built-in module.")
  private String source;

  @Option(
      names = "--module",
      paramLabel = "NAME",
      description = "The module in the jar. Default: each of them.")
  private @Nullable String moduleName;

  @Option(
      names = "--parameter",
      paramLabel = "KEY=VALUE",
      description = "A parameter of the module. May be repeated.")
  private Map<String, String> parameters = new TreeMap<>();

  @Option(
      names = "--with",
      paramLabel = "FILE.jar",
      description = "A jar with the main module or providers that it runs with. May be repeated.")
  private List<String> companionJars = new ArrayList<>();

  @Option(
      names = "--allow-disagreement",
      description = "Pass an order module whose participants output different orders.")
  private boolean allowsDisagreement;

  @Override
  public Integer call() throws IOException {
    TraceLoggerProvider.install();
    PrintWriter output = command.commandLine().getOut();
    boolean allPassed = true;
    List<ModuleFactory> available =
        isJar()
            ? loadJar(source)
            : selectByName(ModuleCatalog.getBuiltInFactories(), source, "the built-in modules");
    List<ModuleFactory> companions = new ArrayList<>(available);
    for (String jar : companionJars) {
      companions.addAll(loadJar(jar));
    }
    for (ModuleFactory factory :
        moduleName == null ? available : selectByName(available, moduleName, source)) {
      String name = factory.describe().name();
      output.println("verifying " + name + " (" + factory.describe().kind() + ")");
      ModuleVerifier verifier =
          new ModuleVerifier(factory, parameters, companions, allowsDisagreement);
      boolean passed =
          seeds.runSeeds(
              seed -> verifier.verify(seed, seeds.getTraceOutput(output)),
              formatReplayCommand(name),
              /* stopsAtFailure= */ true,
              output);
      output.println(name + (passed ? " PASSED" : " FAILED"));
      allPassed &= passed;
    }
    return allPassed ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static List<ModuleFactory> loadJar(String file) throws IOException {
    try (InputStream jar = Files.newInputStream(Path.of(file))) {
      return JarModuleLoader.loadFactories(new Artifact(jar.readNBytes(Artifact.MAX_BYTES + 1)));
    } catch (ModuleLoader.Refused e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private boolean isJar() {
    return source.toLowerCase(Locale.ROOT).endsWith(".jar") || Files.isRegularFile(Path.of(source));
  }

  private static List<ModuleFactory> selectByName(
      List<ModuleFactory> factories, String name, String origin) {
    List<ModuleFactory> matches =
        factories.stream().filter(it -> it.describe().name().equalsIgnoreCase(name)).toList();
    if (matches.isEmpty()) {
      throw new IllegalArgumentException(
          "module '%s' is not in %s: %s"
              .formatted(
                  name, origin, factories.stream().map(it -> it.describe().name()).toList()));
    }
    return matches;
  }

  private String formatReplayCommand(String name) {
    StringBuilder text = new StringBuilder("bin/baton module verify " + quote(source));
    if (isJar()) {
      text.append(" --module ").append(quote(name));
    }
    companionJars.forEach(jar -> text.append(" --with ").append(quote(jar)));
    if (allowsDisagreement) {
      text.append(" --allow-disagreement");
    }
    parameters.forEach(
        (key, value) -> text.append(" --parameter ").append(quote(key + "=" + value)));
    return text.toString();
  }

  private static String quote(String argument) {
    return argument.matches("[\\w./=-]+") ? argument : "'" + argument.replace("'", "'\\''") + "'";
  }
}
