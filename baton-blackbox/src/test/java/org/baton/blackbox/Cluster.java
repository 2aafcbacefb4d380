package org.baton.blackbox;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.Baton;
import org.baton.api.View;
import org.baton.blackbox.Event.Accepted;

/** The client processes of one run. */
final class Cluster implements AutoCloseable {
  /** The group did not reach a required state, so the run cannot continue. */
  static final class StalledException extends RuntimeException {
    StalledException(String condition) {
      super(condition);
    }
  }

  /** Resolves to the address of every network namespace, in the order of the hosts. */
  static final String NAME_OF_ALL_HOSTS = "members.test";

  final Driver.Settings settings;
  final Hosts hosts;
  final Network network;
  final List<Integer> indexes;

  private final Path sharedMemoryDirectory;
  private final Path directory;
  private final ClientProcess[] clients;
  private final int[] diskNumbers;
  private int startCount;

  Cluster(Driver.Settings settings, Path directory) throws IOException {
    this.settings = settings;
    this.directory = directory;
    hosts = settings.hosts();
    network = new Network(hosts);
    // Concurrent runs have the same group and host names, and must not share memory.
    Path memoryFileSystem = Path.of("/dev/shm");
    sharedMemoryDirectory =
        Files.createTempDirectory(
            Files.isDirectory(memoryFileSystem) ? memoryFileSystem : directory, "blackbox-");
    indexes = IntStream.range(0, hosts.clientCount()).boxed().toList();
    clients = new ClientProcess[indexes.size()];
    diskNumbers = new int[indexes.size()];
    Files.write(
        directory.resolve("hosts"),
        IntStream.range(0, hosts.hostCount())
            .mapToObj(host -> Network.formatHost(host) + " " + NAME_OF_ALL_HOSTS)
            .toList());
    Baton.createCredentials(directory.resolve("credentials"), Client.GROUP);
  }

  ClientProcess getClient(int index) {
    return clients[index];
  }

  Set<Long> getMemberIds(Collection<Integer> clientIndexes) {
    return clientIndexes.stream().map(i -> clients[i].self.id()).collect(Collectors.toSet());
  }

  List<Integer> listOthers(Collection<Integer> excluded) {
    return indexes.stream().filter(index -> !excluded.contains(index)).toList();
  }

  /** Returns the indexes of the leader and then its standbys, as {@code observer} knows them. */
  List<Integer> listCoordinators(int observer) {
    return clients[observer].roles.coordinators().stream()
        .map(peer -> network.getAddresses().indexOf(peer.address()))
        .toList();
  }

  List<Integer> listArchiveMembers() {
    Set<String> names =
        Stream.of(clients)
            .flatMap(client -> Stream.ofNullable(client.status))
            .findFirst()
            .orElseThrow()
            .archiveStatesByName()
            .keySet();
    return indexes.stream().filter(index -> names.contains("client" + index)).toList();
  }

  Path getSharedMemoryDirectory(int index) {
    return sharedMemoryDirectory.resolve("host" + hosts.getHost(index));
  }

  void signalClients(List<Integer> clientIndexes, String signal) {
    Network.runProgram(
        Stream.concat(
                Stream.of("sh", "-c", "kill -" + signal + " \"$@\"", "sh"),
                clientIndexes.stream().map(index -> "" + clients[index].getProcessId()))
            .toList());
  }

  void killClients(Collection<Integer> victims) {
    victims.forEach(index -> clients[index].killProcess());
    victims.forEach(index -> clients[index].awaitExit());
  }

  /** Gives the client a new data directory from its next start. */
  void replaceDisk(int index) {
    diskNumbers[index]++;
  }

  Path getDataDirectory(int index) {
    return directory.resolve("data" + index + "-" + diskNumbers[index]);
  }

  /** Returns the start of the command of a JVM on the network of a client. */
  static List<String> createJavaCommand(Network network, int index) {
    List<String> command = new ArrayList<>(network.getCommandPrefix(index));
    Collections.addAll(
        command,
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "@" + Path.of(System.getProperty("baton.home"), "bin", "jvm.options"),
        // Many JVMs share few cores.
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        "-cp",
        System.getProperty("java.class.path"));
    return command;
  }

  void startClient(int index) {
    startClient(index, network.getAddresses());
  }

  void startClient(int index, List<String> seeds) {
    List<String> command = createJavaCommand(network, index);
    Collections.addAll(
        command,
        "-XX:-UsePerfData",
        "-Xmx512m",
        "-XX:MaxDirectMemorySize=5g",
        "-Djava.io.tmpdir=" + directory,
        "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
        "-Dorg.slf4j.simpleLogger.showDateTime=true",
        "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS",
        Main.class.getName(),
        "client",
        "--driven",
        "--index=" + index,
        "--addresses=" + String.join(",", network.getAddresses()),
        "--seeds=" + String.join(",", seeds),
        "--host=host" + hosts.getHost(index),
        "--shared-memory=" + getSharedMemoryDirectory(index),
        "--credentials=" + directory.resolve("credentials"),
        "--output=" + directory.resolve("records"),
        "--seconds=86400",
        // Uneven senders: the rates are proportional to 1, 2, 3 and so on.
        "--rate="
            + Math.ceilDiv(
                2 * settings.rate() * (index + 1), clients.length * (clients.length + 1)),
        "--seed=" + (settings.seed() * 1000 + startCount++));
    if (settings.moduleJar() != null) {
      command.add("--jar=" + settings.moduleJar());
    }
    if (settings.archive()) {
      command.add("--data=" + getDataDirectory(index));
    }
    command.addAll(settings.clientOptions());
    try {
      Files.createDirectories(getSharedMemoryDirectory(index));
      clients[index] = new ClientProcess(command, directory.resolve("client" + index + ".log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until all clients are in one view, and each has had a new message accepted. */
  void awaitRecovery() {
    awaitCondition("a common view of all clients", this::haveCommonView);
    for (int index : indexes) {
      awaitEvent(index, Client.Instruction.REPORT_ACCEPTED, event -> event instanceof Accepted);
    }
    awaitCondition("a common view of all clients", this::haveCommonView);
  }

  Event awaitEvent(int index, Client.Instruction instruction, Predicate<Event> matcher) {
    return awaitMatch(index, instruction, clients[index].instruct(instruction, matcher));
  }

  /** Instructs all of {@code clientIndexes} at once, and waits for a matching event from each. */
  void awaitEvents(
      List<Integer> clientIndexes, Client.Instruction instruction, Predicate<Event> matcher) {
    Map<Integer, CompletableFuture<Event>> matches = new TreeMap<>();
    clientIndexes.forEach(
        index -> matches.put(index, clients[index].instruct(instruction, matcher)));
    matches.forEach((index, match) -> awaitMatch(index, instruction, match));
  }

  void awaitClients(
      List<Integer> clientIndexes, String description, Predicate<ClientProcess> condition) {
    if (!Waits.waitUntil(
        Client.TIMEOUT, () -> clientIndexes.stream().map(this::getClient).allMatch(condition))) {
      throw new StalledException(description + " at the clients " + clientIndexes);
    }
  }

  void finishRun() {
    clients[0].instruct(Client.Instruction.FINISH);
    awaitCondition("the end of the run", () -> Stream.of(clients).allMatch(c -> c.finished));
  }

  @Override
  public void close() {
    killClients(indexes.stream().filter(index -> clients[index] != null).toList());
    network.close();
    Network.runProgram(List.of("rm", "-r", sharedMemoryDirectory.toString()));
  }

  private static Event awaitMatch(
      int index, Client.Instruction instruction, CompletableFuture<Event> match) {
    try {
      return match.orTimeout(Client.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    } catch (CompletionException _) {
      throw new StalledException("the effect of " + instruction + " at client " + index);
    }
  }

  private void awaitCondition(String description, BooleanSupplier condition) {
    BooleanSupplier exited = () -> !Stream.of(clients).allMatch(ClientProcess::isAlive);
    if (!Waits.waitUntil(Client.TIMEOUT, () -> exited.getAsBoolean() || condition.getAsBoolean())
        || exited.getAsBoolean()) {
      throw new StalledException(
          description
              + "; the clients have "
              + Stream.of(clients).map(ClientProcess::describeState).toList());
    }
  }

  private boolean haveCommonView() {
    View view = clients[0].view;
    return view != null
        && view.members().size() == clients.length
        && Stream.of(clients)
            .allMatch(
                c ->
                    view.equals(c.view)
                        && c.roles != null
                        && c.status != null
                        && view.members().contains(c.self));
  }
}
