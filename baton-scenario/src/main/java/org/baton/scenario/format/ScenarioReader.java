package org.baton.scenario.format;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Member;
import org.baton.api.ModuleKind;
import org.baton.checker.Invariant;
import org.baton.core.state.Membership;
import org.baton.scenario.format.Scenario.ApplicationSettings;
import org.baton.scenario.format.Scenario.Arrivals;
import org.baton.scenario.format.Scenario.Network;
import org.baton.scenario.format.Scenario.Payload;
import org.baton.scenario.format.Scenario.RateSegment;
import org.baton.scenario.format.Scenario.Senders;
import org.baton.scenario.format.Scenario.Size;
import org.baton.scenario.format.Scenario.Subscribers;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads and validates scenario files. */
public final class ScenarioReader {
  static final int MAX_MEMBERS = Membership.MAX_MEMBERS;
  static final String NETWORK_FIELDS = "delay_ms jitter_ms loss_percent bandwidth_mb_per_s";
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_TRAILING_COMMA, JsonReadFeature.ALLOW_JAVA_COMMENTS)
          .build();

  private ScenarioReader() {}

  /**
   * Reads {@code file}.
   *
   * @throws ScenarioFormatException if the file is unreadable or invalid
   */
  public static Scenario read(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
      if (content.length > MAX_FILE_BYTES) {
        throw new ScenarioFormatException(file + ": the file exceeds " + MAX_FILE_BYTES + " bytes");
      }
      return parse(file.toString(), content);
    } catch (NoSuchFileException e) {
      throw new ScenarioFormatException(file + ": no such file");
    } catch (IOException e) {
      throw new ScenarioFormatException(file + ": cannot read the file: " + e);
    }
  }

  /** Parses {@code content}. Error messages start with {@code source}. */
  public static Scenario parse(String source, byte[] content) {
    try (JsonParser parser = MAPPER.createParser(content)) {
      if (parser.nextToken() == null) {
        throw new ScenarioFormatException(source + ": the file is empty");
      }
      JsonValue root = new JsonValue(source, "", parser);
      if (parser.nextToken() != null) {
        throw new JsonValue(source, "", parser).createError("content follows the scenario object");
      }
      return readScenario(root);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
      throw new ScenarioFormatException(
          source + line + ": invalid JSON: " + e.getOriginalMessage());
    }
  }

  private static Scenario readScenario(JsonValue root) {
    root.allowFields(
        "name peak_load members duration_s seed members_per_host modules tls archive_members rate"
            + " zones arrivals senders size payload network application subscribers events expect");
    int members = root.get("members").asInt(1, MAX_MEMBERS);
    root.get("duration_s").asPositive();
    Duration duration = root.get("duration_s").asSeconds();
    Payload payload = root.find("payload").map(v -> v.asEnum(Payload.class)).orElse(Payload.RANDOM);
    return new Scenario(
        root.find("name").map(JsonValue::asString).orElse("scenario"),
        members,
        duration,
        root.find("seed").map(v -> v.asLong(Long.MIN_VALUE, Long.MAX_VALUE)).orElse(1L),
        root.find("members_per_host").map(v -> v.asInt(1, MAX_MEMBERS)).orElse(1),
        root.find("zones").map(v -> v.asInt(1, MAX_MEMBERS)).orElse(0),
        root.find("modules").map(ScenarioReader::readModules).orElse(Map.of()),
        root.find("tls").map(JsonValue::asBoolean).orElse(true),
        root.find("archive_members").stream().mapToInt(v -> v.asInt(0, MAX_MEMBERS)).findFirst(),
        readRate(root, payload),
        root.find("arrivals").map(ScenarioReader::readArrivals).orElse(new Arrivals.Poisson()),
        payload,
        root.find("network")
            .map(v -> readNetwork(v.allowFields(NETWORK_FIELDS)))
            .orElse(Network.IDEAL),
        root.find("application")
            .map(ScenarioReader::readApplication)
            .orElse(new ApplicationSettings(0, 1, 0, Optional.empty())),
        root.find("subscribers").map(it -> readSubscribers(it, root)).orElse(Subscribers.NONE),
        EventReader.readEvents(
            root.find("events").map(JsonValue::asList).orElse(List.of()), members, duration),
        root.find("expect")
            .map(ScenarioReader::readLimits)
            .orElse(new Limits(List.of(), Map.of(), Optional.empty())));
  }

  private static Map<ModuleKind, String> readModules(JsonValue modules) {
    return modules
        .allowFields(JsonValue.joinNames(ModuleKind.class))
        .readEnumFields(ModuleKind.class, JsonValue::asString);
  }

  private static List<RateSegment> readRate(JsonValue root, Payload payload) {
    Size size =
        root.find("size")
            .map(v -> readSize(v, ""))
            .orElse(payload == Payload.FIX ? new Size.Corpus() : new Size.LogUniform(200, 2000));
    Senders senders =
        root.find("senders").map(ScenarioReader::readSenders).orElse(new Senders.Uniform());
    List<RateSegment> segments = new ArrayList<>();
    for (JsonValue entry : root.get("rate").asNonEmptyList()) {
      Duration start =
          entry.allowFields("at_s messages_per_s size senders drain_s").get("at_s").asSeconds();
      if (!segments.isEmpty()) {
        entry
            .get("at_s")
            .require(
                start.compareTo(segments.getLast().start()) > 0,
                "must be later than the previous entry's at_s");
      } else if (!start.isZero()) {
        segments.add(new RateSegment(Duration.ZERO, 0, size, senders, Duration.ZERO));
      }
      segments.add(
          new RateSegment(
              start,
              entry.get("messages_per_s").asNonNegative(),
              entry.find("size").map(v -> readSize(v, "")).orElse(size),
              entry.find("senders").map(ScenarioReader::readSenders).orElse(senders),
              entry.find("drain_s").map(JsonValue::asSeconds).orElse(Duration.ZERO)));
    }
    return List.copyOf(segments);
  }

  private static Arrivals readArrivals(JsonValue value) {
    value.allowFields("distribution burst_multiplier burst_duration_ms mean_burst_interval_ms");
    if (value
        .find("distribution")
        .map(v -> v.asChoice("poisson", "microburst"))
        .orElse("poisson")
        .equals("poisson")) {
      value.allowFields("distribution");
      return new Arrivals.Poisson();
    }
    value.get("burst_duration_ms").asPositive();
    value.get("mean_burst_interval_ms").asPositive();
    return new Arrivals.Microburst(
        value.get("burst_multiplier").asDouble(1, 1e6),
        value.get("burst_duration_ms").asMilliseconds(),
        value.get("mean_burst_interval_ms").asMilliseconds());
  }

  private static Senders readSenders(JsonValue value) {
    value.allowFields("distribution exponent reshuffle_every_s");
    String distribution = value.get("distribution").asChoice("uniform", "single", "zipf");
    if (distribution.equals("zipf")) {
      value.find("reshuffle_every_s").ifPresent(JsonValue::asPositive);
      return new Senders.Zipf(
          value.find("exponent").map(v -> v.asDouble(0, 100)).orElse(1.0),
          value.find("reshuffle_every_s").map(JsonValue::asSeconds));
    }
    value.allowFields("distribution");
    return distribution.equals("single") ? new Senders.Single() : new Senders.Uniform();
  }

  private static Size readSize(JsonValue value, String extraFields) {
    String common = extraFields + " distribution ";
    value.allowFields(common + "bytes min_bytes max_bytes components");
    String distribution =
        value.get("distribution").asChoice("fixed", "uniform", "log_uniform", "mixture", "corpus");
    return switch (distribution) {
      case "fixed" ->
          new Size.Fixed(
              value.allowFields(common + "bytes").get("bytes").asInt(0, Member.MAX_MESSAGE_BYTES));
      case "uniform", "log_uniform" -> {
        boolean uniform = distribution.equals("uniform");
        value.allowFields(common + "min_bytes max_bytes");
        int min = value.get("min_bytes").asInt(uniform ? 0 : 1, Member.MAX_MESSAGE_BYTES);
        int max = value.get("max_bytes").asInt(min, Member.MAX_MESSAGE_BYTES);
        yield uniform ? new Size.Uniform(min, max) : new Size.LogUniform(min, max);
      }
      case "mixture" ->
          new Size.Mixture(
              value.allowFields(common + "components").get("components").asNonEmptyList().stream()
                  .map(ScenarioReader::readComponent)
                  .toList());
      default -> {
        value.allowFields(common);
        yield new Size.Corpus();
      }
    };
  }

  private static Size.Component readComponent(JsonValue value) {
    Size size = readSize(value, "weight");
    return new Size.Component(value.get("weight").asPositive(), size);
  }

  static Network readNetwork(JsonValue value) {
    return new Network(
        value.find("delay_ms").map(JsonValue::asMilliseconds).orElse(Duration.ZERO),
        value.find("jitter_ms").map(JsonValue::asMilliseconds).orElse(Duration.ZERO),
        value.find("loss_percent").map(v -> v.asDouble(0, 100)).orElse(0.0),
        value
            .find("bandwidth_mb_per_s")
            .map(v -> v.asDouble(0.001, 1e6))
            .orElse(Network.IDEAL.bandwidthMbPerS()));
  }

  private static ApplicationSettings readApplication(JsonValue value) {
    value.allowFields(
        "state_bytes sender_thread_count send_from_callback_fraction checkpoint_at_s");
    return new ApplicationSettings(
        value.find("state_bytes").map(v -> v.asLong(0, 1L << 40)).orElse(0L),
        value.find("sender_thread_count").map(v -> v.asInt(1, 1024)).orElse(1),
        value.find("send_from_callback_fraction").map(JsonValue::asFraction).orElse(0.0),
        value.find("checkpoint_at_s").map(JsonValue::asSeconds));
  }

  private static Subscribers readSubscribers(JsonValue value, JsonValue root) {
    value.allowFields("count stop_at_s stop_duration_s");
    value.require(
        root.find("archive_members").filter(it -> it.asInt(0, MAX_MEMBERS) == 0).isEmpty(),
        "needs archive_members above 0");
    var subscribers =
        new Subscribers(
            value.get("count").asInt(1, 100),
            value.find("stop_at_s").map(JsonValue::asSeconds).orElse(Duration.ZERO),
            value.find("stop_duration_s").map(JsonValue::asSeconds).orElse(Duration.ZERO));
    value.require(
        subscribers.getResumeTime().compareTo(root.get("duration_s").asSeconds()) < 0,
        "must end its stop before duration_s");
    return subscribers;
  }

  private static Limits readLimits(JsonValue value) {
    value.allowFields("invariants resource_growth " + JsonValue.joinNames(Limits.Name.class));
    value.find("max_refused_fraction").ifPresent(JsonValue::asFraction);
    value.find("min_goodput_fraction").ifPresent(JsonValue::asFraction);
    return new Limits(
        value.find("invariants").map(JsonValue::asList).orElse(List.of()).stream()
            .map(name -> name.asEnum(Invariant.class))
            .toList(),
        value.readEnumFields(Limits.Name.class, JsonValue::asNonNegative),
        value.find("resource_growth").map(ScenarioReader::readResourceGrowth));
  }

  private static Limits.ResourceGrowth readResourceGrowth(JsonValue value) {
    value.allowFields(
        "baseline_swap_count final_swap_count " + JsonValue.joinNames(Limits.GrowthName.class));
    int baseline = value.get("baseline_swap_count").asInt(0, 1_000_000);
    return new Limits.ResourceGrowth(
        baseline,
        value.get("final_swap_count").asInt(baseline + 1, 1_000_001),
        value.readEnumFields(Limits.GrowthName.class, JsonValue::asNonNegative));
  }
}
