package org.baton.blackbox;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.baton.api.Artifact;
import org.baton.api.Baton;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;

/** Draws swap requests of every documented kind. */
final class SwapRequests {
  static final String JAR_MODULE = "atomic-broadcast";

  private static final String UNKNOWN_PARAMETER = "no_such_parameter";

  private final Random random;
  private final Artifact jar;

  /** {@code jar} has the example module, or is null. */
  SwapRequests(Random random, Artifact jar) {
    this.random = random;
    this.jar = jar;
  }

  SwapRequest drawRequest() {
    return switch (random.nextInt(10)) {
      case 0 -> SwapRequest.rollback();
      case 1 -> drawValidRequest().asDryRun();
      case 2 ->
          SwapRequest.of(
              drawModule(ModuleKind.RELIABLE_MULTICAST),
              drawModule(ModuleKind.TOTAL_ORDER).withParameters(Map.of(UNKNOWN_PARAMETER, "1")));
      default -> drawValidRequest();
    };
  }

  /** Replaces the modules of one, two or three kinds. */
  SwapRequest drawValidRequest() {
    if (jar != null && random.nextInt(4) == 0) {
      return createJarRequest();
    }
    List<ModuleKind> kinds = Arrays.asList(ModuleKind.values());
    Collections.shuffle(kinds, random);
    return SwapRequest.of(
        kinds.stream()
            .limit(random.nextInt(kinds.size()) + 1L)
            .map(kind -> drawModule(kind))
            .toArray(ModuleSpec[]::new));
  }

  SwapRequest createJarRequest() {
    String provider = random.nextBoolean() ? "raft-consensus" : "paxos-consensus";
    ModuleSpec module =
        jar.selectModule(ModuleKind.TOTAL_ORDER, JAR_MODULE)
            .withProvider("Consensus", jar.selectModule(ModuleKind.TOTAL_ORDER, provider));
    return SwapRequest.of(module).withArtifacts(jar);
  }

  static boolean mayComplete(SwapRequest request) {
    return request.mode() != SwapRequest.Mode.DRY_RUN
        && request.modules().stream()
            .noneMatch(module -> module.parameters().containsKey(UNKNOWN_PARAMETER));
  }

  private ModuleSpec drawModule(ModuleKind kind) {
    List<ModuleDescription> modules =
        Baton.listModules().stream().filter(module -> module.kind() == kind).toList();
    ModuleSpec module = ModuleSpec.of(kind, modules.get(random.nextInt(modules.size())).name());
    if (kind == ModuleKind.FAILURE_DETECTOR && random.nextInt(3) == 0) {
      // The limits of the documented range, at which the timing promises must hold too.
      return module.withParameters(Map.of("timeout_ms", random.nextBoolean() ? "20" : "600000"));
    }
    return module;
  }
}
