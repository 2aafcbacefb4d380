package org.baton.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.cli.operator.ModuleNames.Candidate;
import org.baton.core.platform.ModuleLoader;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.loader.JarModuleLoader;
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
      description = "Load the modules and run their trial on every member, but activate nothing.")
  private boolean dryRun;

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
    List<ModuleSpec> specs =
        ModuleNames.createSpecs(
            modules, parameters, removedNames, client.getStatus().status().modules());
    SwapRequest request =
        SwapRequest.of(specs.toArray(ModuleSpec[]::new))
            .withArtifacts(jars.values().toArray(Artifact[]::new));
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
