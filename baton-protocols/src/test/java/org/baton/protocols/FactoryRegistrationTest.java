package org.baton.protocols;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.spi.ModuleFactory;
import org.junit.jupiter.api.Test;

class FactoryRegistrationTest {
  @Test
  void registersTheModulesOfEachKind() {
    Map<ModuleKind, List<String>> names =
        ServiceLoader.load(ModuleFactory.class).stream()
            .map(provider -> provider.get().describe())
            .collect(
                Collectors.groupingBy(
                    ModuleDescription::kind,
                    Collectors.mapping(ModuleDescription::name, Collectors.toList())));

    assertThat(names)
        .containsEntry(ModuleKind.FAILURE_DETECTOR, List.of("heartbeat", "phi-accrual", "swim"))
        .containsEntry(
            ModuleKind.RELIABLE_MULTICAST,
            List.of("host-shared", "grid", "striped-tree", "mesh", "direct"))
        .containsEntry(
            ModuleKind.TOTAL_ORDER,
            List.of("sequencer", "rotating-sequencer", "multi-paxos", "timestamp-merge", "raft"));
  }
}
