package org.baton.scenario.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.scenario.format.Scenario.Senders;
import org.baton.scenario.format.Scenario.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioReaderTest {
  /** Parses a minimal file whose line 3 is {@code fields}, with single quotes for double ones. */
  private static Scenario parse(String fields) {
    String text =
        "{'members': 4, 'duration_s': 20,\n'rate': [{'at_s': 0, 'messages_per_s': 100}],\n"
            + fields
            + "\n}";
    return ScenarioReader.parse("test.json", text.replace('\'', '"').getBytes(UTF_8));
  }

  @Test
  void shippedFilesAreReadAlsoWithCrlfAndByteOrderMark() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("..", "scenarios"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".json")))
          .isNotEmpty()
          .allSatisfy(
              file -> {
                String saved = "\uFEFF" + Files.readString(file).replace("\n", "\r\n\r\n");
                assertThat(ScenarioReader.parse("saved", saved.getBytes(UTF_8)))
                    .isEqualTo(ScenarioReader.read(file));
              });
    }
  }

  @Test
  void ignoresCommentsAndTrailingCommas() {
    assertThat(parse("/* a */ 'events': [{'at_s': 1, 'action': 'kill',},], // b"))
        .isEqualTo(parse("'events': [{'at_s': 1, 'action': 'kill'}]"));
  }

  @Test
  void absentFieldsHaveDefaults() {
    Scenario scenario = parse("'peak_load': {'any': ['value']}");
    assertThat(scenario.tls()).isTrue();
    assertThat(scenario.membersPerHost()).isEqualTo(1);
    assertThat(scenario.arrivals()).isEqualTo(new Scenario.Arrivals.Poisson());
    assertThat(scenario.rate())
        .containsExactly(
            new Scenario.RateSegment(
                Duration.ZERO,
                100,
                new Size.LogUniform(200, 2000),
                new Senders.Uniform(),
                Duration.ZERO));
  }

  @Test
  void fieldsThatNoShippedFileUsesAreRead() {
    Scenario scenario =
        parse(
            """
        'modules': {'total_order': 'multi-paxos'},
        'arrivals': {'distribution': 'microburst', 'burst_multiplier': 5, 'burst_duration_ms': 2, 'mean_burst_interval_ms': 50},
        'size': {'distribution': 'mixture', 'components': [{'weight': 3, 'distribution': 'fixed', 'bytes': 64}]},
        'events': [
          {'on': 'state_transfer_started', 'not_before_s': 2, 'action': 'kill', 'target': ['state_donor', 4], 'scope': 'host'},
          {'at_s': 1, 'action': 'join', 'count': 2},
          {'at_s': 1, 'action': 'set_network', 'duration_ms': 500, 'network': {'loss_percent': 2}},
          {'at_s': 1, 'action': 'slow_consumer', 'delivery_rate_fraction': 0},
          {'at_s': 1, 'action': 'partition', 'sides': [{'count': 1}, {'remainder': true}],
           'drop_direction': 'to_first_side', 'expect': {'available_side': null}}]
        """);
    assertThat(scenario.modules()).isEqualTo(Map.of(ModuleKind.TOTAL_ORDER, "multi-paxos"));
    assertThat(scenario.arrivals())
        .isEqualTo(
            new Scenario.Arrivals.Microburst(5, Duration.ofMillis(2), Duration.ofMillis(50)));
    assertThat(scenario.rate().getFirst().size())
        .isEqualTo(new Size.Mixture(List.of(new Size.Component(3, new Size.Fixed(64)))));
    List<Event> events = scenario.events();
    assertThat(events.get(0).trigger())
        .isEqualTo(
            new Event.Trigger.On(
                Event.Condition.STATE_TRANSFER_STARTED, "", Duration.ofSeconds(2)));
    assertThat(events.get(0).selection().targets())
        .containsExactly(Target.Role.STATE_DONOR, new Target.Index(4));
    assertThat(events.get(1).selection().count()).hasValue(2);
    assertThat(events.get(2).action())
        .isEqualTo(
            new Action.SetNetwork(
                new Scenario.Network(Duration.ZERO, Duration.ZERO, 2, Double.POSITIVE_INFINITY)));
    assertThat(events.get(3).action()).isEqualTo(new Action.SlowConsumer(0));
    assertThat(((Action.Partition) events.get(4).action()).oneWay()).isTrue();
    assertThat(events.get(4).expect().availableSide()).hasValue(EventExpectation.NO_SIDE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'sed': 1 | sed: unknown field
      'members': 5 | members: duplicate field
      'seed': '7' | seed: expected an integer
      'seed': 1.5 | but found 1.5
      'tls': null | tls: expected true or false, but found null
      'payload': 'xml' | expected one of random, fix, but found "xml"
      'seed' 1 | invalid JSON
      'size': {'distribution': 'uniform', 'min_bytes': 9, 'max_bytes': 8} | size.max_bytes: expected an integer from 9
      'network': {'loss_percent': 101} | expected a number from 0 to 100
      'network': {'bandwidth_mb_per_s': 0} | bandwidth_mb_per_s: expected a number from 0.001
      'expect': {'min_goodput_fraction': 70} | min_goodput_fraction: expected a number from 0 to 1,
      'events': [{'at_s': 1, 'action': 'slow_cpu', 'cpu_fraction': 20}] | cpu_fraction: expected a number from 0.01 to 1,
      'expect': {'invariants': ['order']} | expect.invariants[0]: expected one of total_order
      'events': [{'at_s': 1, 'acton': 'kill'}] | events[0].acton: unknown field
      'events': [{'at_s': 1, 'action': 'pause', 'mode': 'silent'}] | events[0].mode: unknown field
      'events': [{'action': 'kill'}] | requires at_s or on
      'events': [{'at_s': 21, 'action': 'kill'}] | later than duration_s
      'events': [{'at_s': 1, 'action': 'kill', 'target': 4}] | events[0].target: expected an integer from 0 to 3
      'events': [{'at_s': 1, 'action': 'swap'}] | required field module is missing
      'events': [{'on': 'swap_completed', 'swap_id': 'x', 'action': 'kill'}] | no swap event has the id x
      """)
  void errorNamesTheFieldAndItsLine(String fields, String expectedText) {
    assertThatThrownBy(() -> parse(fields))
        .isInstanceOf(ScenarioFormatException.class)
        .hasMessageStartingWith("test.json, line 3: ")
        .hasMessageContaining(expectedText);
  }
}
