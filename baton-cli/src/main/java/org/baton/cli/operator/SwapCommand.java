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
import org.baton.core.platform.ModuleLoader;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.admin.AdminClient.UnavailableException;
import org.baton.runtime.loader.JarModuleLoader;
import org.baton.spi.ModuleFactory;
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
      "   or: baton swap [OPTIONS] --jar FILE [--module NAME]..."
    })
public final class SwapCommand extends ReplacementCommand {
  @Parameters(
      paramLabel = "NAME",
      description = "Modules on the members' class path, at most one of each kind.")
  private List<String> builtInNames = new ArrayList<>();

  @Option(names = "--jar", paramLabel = "FILE", description = "A module jar to distribute.")
  private @Nullable Path jarFile;

  @Option(
      names = "--module",
      paramLabel = "NAME",
      description = "A module of the jar. Required if the jar has several.")
  private List<String> jarModuleNames = new ArrayList<>();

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
    if (jarFile != null && builtInNames.isEmpty()) {
      Artifact jar = readJar(jarFile);
      return List.of(
          assembleRequest(selectJarModules(jar, jarFile), jar.getHash()).withArtifacts(jar));
    }
    if (jarFile != null || !jarModuleNames.isEmpty()) {
      throw new IllegalArgumentException(
          "expected either NAME... for built-in modules, or --jar FILE [--module NAME]");
    }
    List<ModuleDescription> builtIns = client.listModules();
    if (builtInNames.isEmpty()) {
      throw new IllegalArgumentException(
          "expected --jar FILE or a built-in module: " + ModuleNames.describe(builtIns));
    }
    return List.of(
        assembleRequest(ModuleNames.select(builtInNames, builtIns, "the class path"), ""));
  }

  private SwapRequest assembleRequest(List<ModuleDescription> modules, String artifactHash) {
    List<ModuleSpec> specs = ModuleNames.createSpecs(modules, parameters, artifactHash);
    SwapRequest request = SwapRequest.of(specs.toArray(ModuleSpec[]::new));
    return dryRun ? request.asDryRun() : request;
  }

  /** Loads the jar here first, so that most mistakes are reported before any member sees it. */
  private List<ModuleDescription> selectJarModules(Artifact jar, Path file) {
    List<ModuleDescription> modules;
    try {
      modules = JarModuleLoader.loadFactories(jar).stream().map(ModuleFactory::describe).toList();
    } catch (ModuleLoader.Refused e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
    if (!jarModuleNames.isEmpty()) {
      return ModuleNames.select(jarModuleNames, modules, file.toString());
    }
    if (modules.size() > 1) {
      throw new IllegalArgumentException(
          file + " has several modules; select with --module: " + ModuleNames.describe(modules));
    }
    return modules;
  }

  private static Artifact readJar(Path file) throws IOException {
    if (Files.isDirectory(file) || Files.size(file) > Artifact.MAX_BYTES) {
      throw new IllegalArgumentException(
          file + " is not a file of at most " + Artifact.MAX_BYTES + " bytes");
    }
    return new Artifact(Files.readAllBytes(file));
  }
}
