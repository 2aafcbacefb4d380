package org.baton.core.storage.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.ModuleSpec;
import org.baton.core.state.Deployment;
import org.baton.core.storage.legacy.V2;
import org.baton.spi.codec.Codec;
import org.junit.jupiter.api.Test;

class V2MigrationTest {
  private static final V2.ModuleSpec FOUNDING = createDetector("founding");

  @Test
  void moduleThatWasRolledBackIsNoTargetOfARollback() {
    Deployment deployment = migrateHistory("first", "second", "first");

    assertThat(deployment.rollbackModules()).isEmpty();
    assertThat(deployment.installations().getFirst().fallback().name()).isEqualTo(FOUNDING.name());
  }

  @Test
  void moduleThatASwapReplacedRemainsTheTarget() {
    Deployment deployment = migrateHistory("first", "founding", "second", "third");

    assertThat(deployment.rollbackModules()).map(ModuleSpec::name).containsExactly("second");
    assertThat(deployment.installations().getFirst().fallback().name()).isEqualTo("second");
  }

  /** Migrates the state that version 2 had after it installed these detectors. */
  private static Deployment migrateHistory(String... names) {
    List<V2.SwapRecord> history = new ArrayList<>();
    for (String name : names) {
      history.add(
          new V2.SwapRecord(
              "swap-" + history.size(),
              "",
              List.of(createDetector(name)),
              V2.SwapState.COMPLETED,
              0,
              ""));
    }
    V2.ModuleSpec replaced = createDetector(names[names.length - 2]);
    var installation = new V2.Installation(createDetector(names[names.length - 1]), replaced, 1, 1);
    var deployment =
        new V2.Deployment(
            1,
            List.of(installation),
            List.of(FOUNDING),
            List.of(replaced),
            List.of(),
            Optional.empty(),
            history,
            0,
            0);
    var membership =
        new V2.Membership(1, List.of(), List.of(), new V2.Roles(List.of(), List.of()), List.of());
    var header =
        new V2.SnapshotHeader(
            new V2.GroupState(membership, deployment, Optional.empty()), Map.of());
    return V2Migration.decodeSnapshotHeader(
            Codec.ofFixedLayout(V2.SnapshotHeader.class).encode(header))
        .state()
        .deployment();
  }

  private static V2.ModuleSpec createDetector(String name) {
    return new V2.ModuleSpec(V2.ModuleKind.FAILURE_DETECTOR, name, Map.of(), "");
  }
}
