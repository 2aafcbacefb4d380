package org.baton.cli.operator;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.cli.config.Units.DurationConverter;
import org.baton.cli.operator.ModuleNames.Candidate;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.state.PendingSwap;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.admin.MemberReport;
import org.baton.runtime.loader.JarModuleLoader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton swap}. */
@Command(
    name = "swap",
    description = "Replace modules on every member of a running group, in one atomic step.",
    customSynopsis = {
      "baton swap [OPTIONS] NAME...",
      "   or: baton swap [OPTIONS] --jar FILE... [--module NAME]...",
      "   or: baton swap [OPTIONS] --remove NAME..."
    })
public final class SwapCommand extends ReplacementCommand {
  private static final Duration DRY_RUN_SHADOW = Duration.ofSeconds(1);

  @Parameters(
      paramLabel = "NAME",
      description = "Modules on the members' class path, at most one of each kind.")
  private List<String> builtInNames = new ArrayList<>();

  @Option(
      names = "--jar",
      paramLabel = "FILE",
      description = "A module jar to distribute. May be repeated.")
  private List<Path> jarFiles = new ArrayList<>();

  @Option(
      names = "--module",
      paramLabel = "NAME",
      description =
          "A module of the jars. Required if a jar has several. A provider or an interceptor alone"
              + " changes only that part of the active modules.")
  private List<String> jarModuleNames = new ArrayList<>();

  @Option(
      names = "--remove",
      paramLabel = "NAME",
      description = "An active interceptor or provider to remove. May be repeated.")
  private List<String> removedNames = new ArrayList<>();

  @Option(
      names = "--parameter",
      paramLabel = "KEY=VALUE",
      description = "A module's setting. With several modules, write NAME.KEY=VALUE.")
  private Map<String, String> parameters = new LinkedHashMap<>();

  @Option(
      names = "--dry-run",
      description =
          "Run the modules beside the active ones and print both figures, but activate nothing.")
  private boolean dryRun;

  @Option(
      names = "--shadow",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Compare the modules with the active ones for at least this long, up to 10m. Default: 1s in a dry run, and otherwise only until they pass.")
  private @Nullable Duration shadow;

  @Option(
      names = "--declared-latency",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "A delay that the module adds on purpose, up to 1s. A module that adds over 25ms more to the p99 is refused, or rolled back within 60s.")
  private Duration declaredLatency = Duration.ZERO;

  @Override
  List<SwapRequest> createRequests(AdminClient client) throws IOException, UnavailableException {
    if (jarFiles.isEmpty() ? !jarModuleNames.isEmpty() : !builtInNames.isEmpty()) {
      throw new IllegalArgumentException(
          "expected either NAME... for built-in modules, or --jar FILE [--module NAME]");
    }
    Map<Path, Artifact> jars = new LinkedHashMap<>();
    for (Path file : jarFiles) {
      jars.put(file, readJar(file));
    }
    List<Candidate> modules = jars.isEmpty() ? selectBuiltIns(client) : selectJarModules(jars);
    MemberReport report = client.getStatus();
    boolean canCompare = report.upgrade().level() >= PendingSwap.COMPARISON_LEVEL;
    List<ModuleSpec> active = report.status().modules();
    List<ModuleSpec> specs = ModuleNames.createSpecs(modules, parameters, removedNames, active);
    SwapRequest request =
        SwapRequest.of(specs.toArray(ModuleSpec[]::new))
            .withExpectedModules(ModuleNames.listBaseModules(modules, specs, active))
            .withArtifacts(jars.values().toArray(Artifact[]::new))
            .withShadow(
                requireNonNullElse(shadow, dryRun && canCompare ? DRY_RUN_SHADOW : Duration.ZERO))
            .withDeclaredLatency(declaredLatency);
    // A member of an earlier release would ignore them.
    if (request.hasComparisonSettings() && !canCompare) {
      throw new IllegalArgumentException(PendingSwap.LEVEL_REFUSAL);
    }
    return List.of(dryRun ? request.asDryRun() : request);
  }

  private List<Candidate> selectBuiltIns(AdminClient client) throws UnavailableException {
    List<ModuleDescription> builtIns = client.listModules();
    if (builtInNames.isEmpty() && removedNames.isEmpty()) {
      throw new IllegalArgumentException(
          "expected --jar FILE or a built-in module: "
              + ModuleNames.describe(ModuleNames.toCandidates(builtIns)));
    }
    return ModuleNames.selectBuiltIns(builtInNames, builtIns);
  }

  private List<Candidate> selectJarModules(Map<Path, Artifact> jars) {
    List<Candidate> available = new ArrayList<>();
    jars.forEach(
        (file, jar) -> {
          List<Candidate> modules = listJarModules(file, jar);
          if (jarModuleNames.isEmpty() && modules.size() > 1) {
            throw new IllegalArgumentException(
                file
                    + " has several modules; select with --module: "
                    + ModuleNames.describe(modules));
          }
          available.addAll(modules);
        });
    return jarModuleNames.isEmpty()
        ? available
        : ModuleNames.select(jarModuleNames, available, Console.formatList(jarFiles));
  }

  /** Loads the jar here first, so that most mistakes are reported before any member sees it. */
  private static List<Candidate> listJarModules(Path file, Artifact jar) {
    try {
      return JarModuleLoader.loadFactories(jar).stream()
          .map(it -> new Candidate(it.describe(), it.describeServices(), jar.getHash()))
          .toList();
    } catch (ModuleLoader.Refused e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static Artifact readJar(Path file) throws IOException {
    if (Files.isDirectory(file) || Files.size(file) > Artifact.MAX_BYTES) {
      throw new IllegalArgumentException(
          file + " is not a file of at most " + Artifact.MAX_BYTES + " bytes");
    }
    return new Artifact(Files.readAllBytes(file));
  }
}
