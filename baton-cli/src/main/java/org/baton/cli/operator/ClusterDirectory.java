package org.baton.cli.operator;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.baton.monitor.OperatorJson;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

/**
 * The files of a local cluster: the record of its processes, and their credentials, data and logs.
 */
final class ClusterDirectory {
  static final String GROUP = "local";
  private static final Pattern PAGE_URL = Pattern.compile("http://127\\.0\\.0\\.1:\\d+/");
  private static final int FORMAT_VERSION = 1;

  private record State(int version, List<MemberProcess> members) {}

  @Option(
      names = "--cluster-directory",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:BATON_CLUSTER_DIRECTORY:-${sys:user.home}/.baton/cluster}",
      description =
          "The files of the local cluster. Default: $BATON_CLUSTER_DIRECTORY, or ~/.baton/cluster.")
  private Path directory;

  Path getCredentialsDirectory() {
    return resolve("credentials");
  }

  Path getDataDirectory(String memberName) {
    return resolve(memberName + ".data");
  }

  /** Deletes the data of the recorded members only, because the directory may hold other files. */
  void deleteRecordedData() throws IOException {
    for (MemberProcess member : readMembers()) {
      Path dataDirectory = getDataDirectory(member.name());
      if (Files.exists(dataDirectory)) {
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
          for (Path path : paths.toList().reversed()) {
            Files.delete(path);
          }
        }
      }
    }
  }

  Path getLogFile(String memberName) {
    return resolve(memberName + ".log");
  }

  /** The member's standard output, which has one line for each join. */
  Path getOutputFile(String memberName) {
    return resolve(memberName + ".out");
  }

  /** Excludes any other {@code up} or {@code down} until the result is closed. */
  FileChannel acquireLock() throws IOException {
    Files.createDirectories(directory);
    FileChannel lock = FileChannel.open(resolve("cluster.lock"), CREATE, WRITE);
    lock.lock();
    return lock;
  }

  /** Returns the recorded processes that are still running. */
  List<MemberProcess> readRunningMembers() throws IOException {
    return readMembers().stream().filter(member -> member.findHandle().isPresent()).toList();
  }

  private List<MemberProcess> readMembers() throws IOException {
    if (!Files.exists(getStateFile())) {
      return List.of();
    }
    State state;
    try {
      state = OperatorJson.MAPPER.readValue(Files.readAllBytes(getStateFile()), State.class);
    } catch (JacksonException e) {
      throw new IOException(getStateFile() + " is corrupt: " + e.getOriginalMessage(), e);
    }
    if (state.version() != FORMAT_VERSION) {
      throw new IOException(
          "%s has version %d; expected %d"
              .formatted(getStateFile(), state.version(), FORMAT_VERSION));
    }
    return state.members();
  }

  void writeMembers(List<MemberProcess> members) throws IOException {
    Path temporaryFile = resolve("cluster.json.tmp");
    Files.write(
        temporaryFile, OperatorJson.MAPPER.writeValueAsBytes(new State(FORMAT_VERSION, members)));
    Files.move(temporaryFile, getStateFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns the addresses of the running members that have joined. */
  List<String> readAddresses() throws IOException {
    List<String> addresses = new ArrayList<>();
    for (MemberProcess member : readRunningMembers()) {
      readAddress(member).ifPresent(addresses::add);
    }
    return addresses;
  }

  /** Returns empty until the member has joined. */
  Optional<String> readAddress(MemberProcess member) throws IOException {
    if (Files.notExists(getOutputFile(member.name()))) {
      return Optional.empty();
    }
    // The JVM also prints its own warnings to standard output.
    return Files.readString(getOutputFile(member.name()))
        .lines()
        .filter(line -> line.startsWith("{") && line.endsWith("}"))
        .findFirst()
        .map(line -> OperatorJson.MAPPER.readTree(line).required("address").asString());
  }

  /** Returns the URL of the web page, which a member logs before it joins. */
  Optional<String> readPageUrl(MemberProcess member) throws IOException {
    return PAGE_URL
        .matcher(Files.readString(getLogFile(member.name())))
        .results()
        .findFirst()
        .map(MatchResult::group);
  }

  private Path getStateFile() {
    return resolve("cluster.json");
  }

  private Path resolve(String fileName) {
    return directory.toAbsolutePath().resolve(fileName);
  }

  @Override
  public String toString() {
    return directory.toString();
  }
}
