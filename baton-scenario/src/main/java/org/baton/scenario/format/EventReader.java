package org.baton.scenario.format;

import static org.baton.scenario.format.ScenarioReader.MAX_MEMBERS;
import static org.baton.scenario.format.ScenarioReader.NETWORK_FIELDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.scenario.format.Event.Condition;
import org.baton.scenario.format.Event.Trigger;

/** Reads the {@code events} list of a scenario file. */
final class EventReader {
  private static final String COMMON_FIELDS =
      "action at_s on swap_id not_before_s after_ms target count fraction max_fraction scope"
          + " duration_ms stagger_ms repeat expect ";

  /** An action's name, its own fields, its own expectations, and its default target. */
  private enum ActionType {
    SWAP(
        "id module module_cycle implementation parameters concurrent_request_count faulty_target",
        "outcome",
        Target.Role.RANDOM),
    KILL("mode", "", Target.Role.RANDOM),
    PAUSE("", "", Target.Role.RANDOM),
    RESTART("build", "", Target.Role.ALL_REMOVED),
    UPGRADE("build", "", Target.Role.ALL),
    FINALIZE("", "", Target.Role.ALL),
    PARTITION("sides drop_direction", "", Target.Role.ALL),
    HEAL("", "", Target.Role.ALL),
    JOIN("", "", Target.Role.RANDOM),
    LEAVE("", "", Target.Role.RANDOM),
    SLOW_CONSUMER("delivery_rate_fraction", "", Target.Role.RANDOM),
    SLOW_CPU("cpu_fraction", "", Target.Role.RANDOM),
    SET_NETWORK("network " + NETWORK_FIELDS, "", Target.Role.ALL);

    final String fields;
    final String expectations;
    final Target.Role defaultTarget;

    ActionType(String fields, String expectations, Target.Role defaultTarget) {
      this.fields = fields;
      this.expectations = expectations;
      this.defaultTarget = defaultTarget;
    }
  }

  private final Duration runDuration;
  private final Set<String> swapIds = new HashSet<>();
  private final List<JsonValue> swapReferences = new ArrayList<>();
  private final List<JsonValue> memberIndexes = new ArrayList<>();

  private EventReader(Duration runDuration) {
    this.runDuration = runDuration;
  }

  static List<Event> readEvents(List<JsonValue> values, int members, Duration runDuration) {
    EventReader reader = new EventReader(runDuration);
    List<Event> events = new ArrayList<>();
    values.forEach(value -> events.add(reader.readEvent(value, events.size())));
    for (JsonValue reference : reader.swapReferences) {
      reference.require(
          reader.swapIds.contains(reference.asString()),
          "no swap event has the id " + reference.asString());
    }
    if (events.stream().noneMatch(event -> event.action() instanceof Action.Join)) {
      reader.memberIndexes.forEach(index -> index.asInt(0, members - 1));
    }
    return List.copyOf(events);
  }

  private Event readEvent(JsonValue value, int index) {
    if (value.find("action").isEmpty()) {
      value.allowFields(
          COMMON_FIELDS
              + Stream.of(ActionType.values()).map(t -> t.fields).collect(Collectors.joining(" ")));
    }
    ActionType type = value.get("action").asEnum(ActionType.class);
    value.allowFields(COMMON_FIELDS + type.fields);
    Action action = readAction(value, type, index);
    return new Event(
        index,
        readTrigger(value),
        value.find("after_ms").map(JsonValue::asMilliseconds).orElse(Duration.ZERO),
        action,
        readSelection(value, type),
        value.find("duration_ms").map(JsonValue::asMilliseconds),
        value.find("stagger_ms").map(JsonValue::asMilliseconds).orElse(Duration.ZERO),
        value.find("repeat").map(EventReader::readRepeat).orElse(Event.Repeat.ONCE),
        value
            .find("expect")
            .map(v -> readExpectation(v, type, action))
            .orElse(
                new EventExpectation(
                    Optional.empty(),
                    OptionalDouble.empty(),
                    Optional.empty(),
                    OptionalInt.empty(),
                    OptionalDouble.empty())));
  }

  private Trigger readTrigger(JsonValue value) {
    value.requireAtMostOne("at_s", "on");
    value.find("swap_id").ifPresent(swapReferences::add);
    if (value.find("on").isEmpty()) {
      value.require(value.find("at_s").isPresent(), "an event requires at_s or on");
      value.requireAtMostOne("at_s", "not_before_s");
      Duration time = value.get("at_s").asSeconds();
      value
          .get("at_s")
          .require(time.compareTo(runDuration) <= 0, "must not be later than duration_s");
      return new Trigger.At(time);
    }
    Condition condition = value.get("on").asEnum(Condition.class);
    return new Trigger.On(
        condition,
        condition.refersToSwap() ? value.get("swap_id").asString() : "",
        value.find("not_before_s").map(JsonValue::asSeconds).orElse(Duration.ZERO));
  }

  private Action readAction(JsonValue value, ActionType type, int index) {
    return switch (type) {
      case SWAP -> readSwap(value, index);
      case KILL ->
          new Action.Kill(
              value
                  .find("mode")
                  .map(v -> v.asEnum(Action.KillMode.class))
                  .orElse(Action.KillMode.PROCESS));
      case PAUSE -> new Action.Pause();
      case RESTART -> new Action.Restart(findBuild(value));
      case UPGRADE -> new Action.Upgrade(findBuild(value).orElse(Action.Build.NEW));
      case FINALIZE -> new Action.Finalize();
      case PARTITION -> readPartition(value);
      case HEAL -> new Action.Heal();
      case JOIN -> new Action.Join();
      case LEAVE -> new Action.Leave();
      case SLOW_CONSUMER ->
          new Action.SlowConsumer(value.get("delivery_rate_fraction").asNonNegative());
      case SLOW_CPU -> new Action.SlowCpu(value.get("cpu_fraction").asDouble(0.01, 1));
      case SET_NETWORK -> {
        Stream.of(NETWORK_FIELDS.split(" "))
            .forEach(name -> value.requireAtMostOne("network", name));
        yield new Action.SetNetwork(
            ScenarioReader.readNetwork(
                value.find("network").map(v -> v.allowFields(NETWORK_FIELDS)).orElse(value)));
      }
    };
  }

  private static Optional<Action.Build> findBuild(JsonValue value) {
    return value.find("build").map(v -> v.asEnum(Action.Build.class));
  }

  private Action.Swap readSwap(JsonValue value, int index) {
    String id = value.find("id").map(JsonValue::asString).orElse("event_" + index);
    value.require(swapIds.add(id), "an earlier swap event has the id " + id);
    value.find("module").ifPresent(EventReader::readModuleKinds);
    List<JsonValue> cycle =
        value
            .find("module_cycle")
            .map(JsonValue::asNonEmptyList)
            .orElseGet(() -> List.of(value.get("module")));
    Map<String, String> parameters = new TreeMap<>();
    value
        .find("parameters")
        .ifPresent(
            v ->
                v.getFields()
                    .forEach((name, parameter) -> parameters.put(name, parameter.asScalarText())));
    return new Action.Swap(
        id,
        cycle.stream().map(EventReader::readModuleKinds).toList(),
        value.find("implementation").map(JsonValue::asString).orElse("next"),
        Collections.unmodifiableMap(parameters),
        value.find("concurrent_request_count").map(v -> v.asInt(1, MAX_MEMBERS)).orElse(1),
        value.find("faulty_target").map(this::readTargets).orElse(List.of(Target.Role.RANDOM)));
  }

  private static List<ModuleKind> readModuleKinds(JsonValue value) {
    List<ModuleKind> kinds =
        value.asOneOrMore().stream().map(v -> v.asEnum(ModuleKind.class)).toList();
    value.require(Set.copyOf(kinds).size() == kinds.size(), "the list repeats a module kind");
    return kinds;
  }

  private Action.Partition readPartition(JsonValue value) {
    JsonValue list = value.get("sides");
    List<Action.Side> sides = list.asList().stream().map(this::readSide).toList();
    list.require(sides.size() >= 2, "a partition requires at least 2 sides");
    list.require(
        sides.stream().filter(Action.Side::remainder).count() <= 1,
        "only one side can be the remainder");
    list.require(
        sides.stream().mapToDouble(side -> side.fraction().orElse(0)).sum() <= 1 + 1e-9,
        "the sum of the fractions exceeds 1");
    return new Action.Partition(
        sides, value.find("drop_direction").map(v -> v.asChoice("to_first_side")).isPresent());
  }

  private Action.Side readSide(JsonValue value) {
    value
        .allowFields("fraction count remainder include")
        .requireAtMostOne("fraction", "count", "remainder");
    value.require(
        !value.getFields().isEmpty(), "a side requires fraction, count, remainder or include");
    return new Action.Side(
        findDouble(value, "fraction", JsonValue::asFraction),
        findCount(value),
        value.find("remainder").map(JsonValue::asBoolean).orElse(false),
        value.find("include").map(this::readTargets).orElse(List.of()));
  }

  private Event.Selection readSelection(JsonValue value, ActionType type) {
    value.requireAtMostOne("count", "fraction");
    return new Event.Selection(
        value.find("target").map(this::readTargets).orElse(List.of(type.defaultTarget)),
        findCount(value),
        findDouble(value, "fraction", JsonValue::asFraction),
        findDouble(value, "max_fraction", JsonValue::asFraction),
        value.find("scope").map(v -> v.asEnum(Event.Scope.class)).orElse(Event.Scope.MEMBER));
  }

  private List<Target> readTargets(JsonValue value) {
    return value.asOneOrMore().stream().map(this::readTarget).toList();
  }

  private Target readTarget(JsonValue value) {
    if (!value.isNumber()) {
      return value.asEnum(Target.Role.class);
    }
    memberIndexes.add(value);
    return new Target.Index(value.asInt(0, MAX_MEMBERS));
  }

  private static Event.Repeat readRepeat(JsonValue value) {
    value.allowFields("count every_s serialize");
    boolean serialize = value.find("serialize").map(JsonValue::asBoolean).orElse(false);
    return new Event.Repeat(
        value.get("count").asInt(1, 1_000_000),
        serialize && value.find("every_s").isEmpty()
            ? Duration.ZERO
            : value.get("every_s").asSeconds(),
        serialize);
  }

  private static EventExpectation readExpectation(JsonValue value, ActionType type, Action action) {
    value.allowFields("max_stall_ms eviction available_side max_resume_s " + type.expectations);
    int sideCount = action instanceof Action.Partition partition ? partition.sides().size() : 1;
    return new EventExpectation(
        value.find("outcome").map(v -> v.asEnum(EventExpectation.Outcome.class)),
        findDouble(value, "max_stall_ms", JsonValue::asNonNegative),
        value.find("eviction").map(v -> v.asEnum(EventExpectation.Eviction.class)),
        value.find("available_side").stream()
            .mapToInt(v -> v.isNull() ? EventExpectation.NO_SIDE : v.asInt(0, sideCount - 1))
            .findFirst(),
        findDouble(value, "max_resume_s", JsonValue::asNonNegative));
  }

  private static OptionalInt findCount(JsonValue value) {
    return value.find("count").stream().mapToInt(v -> v.asInt(1, MAX_MEMBERS)).findFirst();
  }

  private static OptionalDouble findDouble(
      JsonValue value, String name, ToDoubleFunction<JsonValue> reader) {
    return value.find(name).stream().mapToDouble(reader).findFirst();
  }
}
