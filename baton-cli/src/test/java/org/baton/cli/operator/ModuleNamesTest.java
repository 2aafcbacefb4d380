package org.baton.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.api.ModuleKind.RELIABLE_MULTICAST;
import static org.baton.api.ModuleKind.TOTAL_ORDER;

import java.util.List;
import java.util.Map;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.cli.operator.ModuleNames.Candidate;
import org.baton.spi.ModuleServices;
import org.baton.spi.Service;
import org.junit.jupiter.api.Test;

final class ModuleNamesTest {
  private static final Service<Runnable, Service.None, Service.None> SERVICE =
      Service.of(Runnable.class, Service.None.class, Service.None.class);
  private static final ModuleSpec ORDER =
      ModuleSpec.of(TOTAL_ORDER, "sequencer").withInterceptor(ModuleSpec.of(TOTAL_ORDER, "audit"));
  private static final List<ModuleSpec> ACTIVE =
      List.of(ModuleSpec.of(RELIABLE_MULTICAST, "tree"), ORDER);

  @Test
  void commandExpectsTheActiveModulesOfWhichItMayKeepAPart() {
    assertThat(listBaseModules(List.of("audit"))).containsExactly(ORDER);
    for (ModuleServices services :
        List.of(
            ModuleServices.ofInterceptor(),
            ModuleServices.ofProvider(SERVICE),
            ModuleServices.ofMainModule(SERVICE))) {
      assertThat(listBaseModules(List.of(), createCandidate(services))).containsExactly(ORDER);
    }
  }

  @Test
  void commandThatReplacesAllModulesOfAKindExpectsNone() {
    assertThat(listBaseModules(List.of(), createCandidate(ModuleServices.ofMainModule())))
        .isEmpty();
  }

  private static Candidate createCandidate(ModuleServices services) {
    return new Candidate(new ModuleDescription(TOTAL_ORDER, "new", 10), services, "");
  }

  private static List<ModuleSpec> listBaseModules(List<String> removedNames, Candidate... named) {
    List<Candidate> modules = List.of(named);
    List<ModuleSpec> specs = ModuleNames.createSpecs(modules, Map.of(), removedNames, ACTIVE);
    return ModuleNames.listBaseModules(modules, specs, ACTIVE);
  }
}
