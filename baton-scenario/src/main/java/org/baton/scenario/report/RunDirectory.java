package org.baton.scenario.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.baton.checker.history.FileHistorySink;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryCompactor;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The layout of a run's output directory. The directories of several machines merge by copying. */
public record RunDirectory(Path path) {
  static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  private static final int VERSION = 1;

  /** Returns the path of the unmodified copy of the scenario file. */
  public Path getScenarioFile() {
    return path.resolve("scenario.json");
  }

  /** Returns the directory of the same-seed run without swaps. */
  public RunDirectory getControlDirectory() {
    return new RunDirectory(path.resolve("control"));
  }

  /** {@code incarnation} is any number that differs between the histories of one member. */
  public Path getHistoryFile(int memberIndex, long incarnation) {
    return path.resolve("histories")
        .resolve("member-" + memberIndex + "-" + incarnation + ".history");
  }

  public Path getSubscriberFile(int index) {
    return path.resolve("subscribers").resolve("subscriber-" + index + ".history");
  }

  public void writeRunRecord(int hostIndex, RunRecord run) throws IOException {
    Files.createDirectories(path);
    Files.write(
        path.resolve("run-" + hostIndex + ".json"),
        JSON.writerWithDefaultPrettyPrinter()
            .writeValueAsBytes(new TreeMap<>(Map.of("version", VERSION, "run", run))));
  }

  /** Returns the records of all orchestrators; at least one. */
  List<RunRecord> readRunRecords() throws IOException {
    List<RunRecord> runs = new ArrayList<>();
    for (Path file : listFiles(path, "run-\\d+\\.json")) {
      try {
        JsonNode root = JSON.readTree(Files.readAllBytes(file));
        if (root.path("version").asInt(0) != VERSION || !root.has("run")) {
          throw new IOException(file + " is not a run record of format version " + VERSION);
        }
        runs.add(JSON.treeToValue(root.get("run"), RunRecord.class));
      } catch (JacksonException e) {
        throw new IOException(file + " is not a valid run record: " + e.getOriginalMessage(), e);
      }
    }
    return runs;
  }

  List<History> readHistories() throws IOException {
    return readHistories(listHistoryFiles());
  }

  List<History> readSubscriberHistories() throws IOException {
    Path directory = path.resolve("subscribers");
    return Files.exists(directory)
        ? readHistories(listFiles(directory, ".*\\.history"))
        : List.of();
  }

  private static List<History> readHistories(List<Path> files) throws IOException {
    List<History> histories = new ArrayList<>();
    for (Path file : files) {
      try {
        FileHistorySink.readHistory(file).ifPresent(histories::add);
      } catch (RuntimeException e) {
        throw new IOException(file + " is corrupt: " + e, e);
      }
    }
    return histories;
  }

  /** Shrinks the histories, whose processes must have ended, without changing any result. */
  public void compactHistories() throws IOException {
    for (Path file : listHistoryFiles()) {
      HistoryCompactor.compactFile(file);
    }
  }

  private List<Path> listHistoryFiles() throws IOException {
    return listFiles(path.resolve("histories"), ".*\\.history");
  }

  private static List<Path> listFiles(Path directory, String pattern) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException(directory + " is not a directory");
    }
    try (Stream<Path> entries = Files.list(directory)) {
      List<Path> files =
          entries.filter(f -> f.getFileName().toString().matches(pattern)).sorted().toList();
      if (files.isEmpty()) {
        throw new IOException(directory + " has no file that matches " + pattern);
      }
      return files;
    }
  }
}
