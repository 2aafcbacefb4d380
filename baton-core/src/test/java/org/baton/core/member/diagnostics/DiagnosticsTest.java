package org.baton.core.member.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.junit.jupiter.api.Test;

final class DiagnosticsTest {
  @Test
  void swapOfAProviderNamesOnlyThatProvider() {
    assertThat(listChangedNames(createModule("main", "old"), createModule("main", "new")))
        .containsExactly("new");
    assertThat(listChangedNames(createModule("main", "old"), createModule("other", "new")))
        .containsExactly("other");
  }

  private static ModuleSpec createModule(String name, String providerName) {
    var provider = new ModuleSpec.Component(providerName, Map.of(), "", "service");
    return new ModuleSpec(ModuleKind.TOTAL_ORDER, name, Map.of(), "", List.of(provider));
  }

  private static List<String> listChangedNames(ModuleSpec installed, ModuleSpec requested) {
    return Diagnostics.Swap.of(
            "id",
            List.of(requested),
            Diagnostics.SwapPhase.LOADING,
            SwapRequest.Mode.SWAP,
            List.of(installed))
        .changedNames();
  }
}
