package org.baton.blackbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The clients' network. Where the system permits it, each host has a network namespace, joined to
 * the others through a router namespace that can drop packets. Otherwise all share the loopback
 * interface. A namespace ends with the process that holds it, which ends with the driver.
 */
final class Network implements AutoCloseable {
  /** The port of the first client in each namespace. */
  static final int FIRST_PORT = 7800;

  private final List<String> addresses = new ArrayList<>();
  private final List<Process> holders = new ArrayList<>();
  private final List<String> dropRules = new ArrayList<>();
  private final Hosts hosts;
  private Process router;

  Network(Hosts hosts) throws IOException {
    this.hosts = hosts;
    String probe = "unshare -Urn ip link add veth0 type veth peer name veth1";
    if (new ProcessBuilder("sh", "-c", probe).start().onExit().join().exitValue() == 0) {
      createNamespaces();
    } else {
      selectLoopbackPorts(hosts.clientCount());
    }
  }

  /** Runs a program to its end, and throws unless it succeeds. */
  static void runProgram(List<String> command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IOException(command + " failed: " + output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean canDropPackets() {
    return router != null;
  }

  List<String> getAddresses() {
    return addresses;
  }

  /** Returns the start of a command that runs a program on the network of a client. */
  List<String> getCommandPrefix(int index) {
    return canDropPackets() ? enterNamespace(holders.get(hosts.getHost(index))) : List.of();
  }

  /** Silently drops packets from the hosts of {@code sources} to those of {@code destinations}. */
  void dropPackets(Collection<Integer> sources, Collection<Integer> destinations) {
    List<String> rules = new ArrayList<>();
    for (int source : hosts.listHosts(sources)) {
      for (int destination : hosts.listHosts(destinations)) {
        rules.add("from " + formatHost(source) + " to " + formatHost(destination) + " blackhole");
      }
    }
    changeRules("add", rules);
    dropRules.addAll(rules);
  }

  void healPartitions() {
    changeRules("del", dropRules);
    dropRules.clear();
  }

  @Override
  public void close() {
    holders.forEach(Process::destroyForcibly);
    if (router != null) {
      router.destroyForcibly();
    }
  }

  private void changeRules(String verb, List<String> rules) {
    runScript(router, rules.stream().map(rule -> "ip rule " + verb + " " + rule).toList());
  }

  private void createNamespaces() throws IOException {
    router = holdNamespace(List.of(), "-Urn");
    runScript(router, List.of("echo 1 > /proc/sys/net/ipv4/ip_forward"));
    for (int index = 0; index < hosts.hostCount(); index++) {
      Process holder = holdNamespace(enterNamespace(router), "-n");
      holders.add(holder);
      String link = "client" + index;
      String gateway = "198.19." + index + ".1";
      runScript(
          router,
          List.of(
              "ip link add " + link + " type veth peer name uplink netns " + holder.pid(),
              "ip address add " + gateway + "/24 dev " + link,
              "ip link set " + link + " up"));
      runScript(
          holder,
          List.of(
              "ip address add " + formatHost(index) + "/24 dev uplink",
              "ip link set lo up",
              "ip link set uplink up",
              "ip route add default via " + gateway));
    }
    for (int client = 0; client < hosts.clientCount(); client++) {
      addresses.add(
          formatHost(hosts.getHost(client)) + ":" + (FIRST_PORT + client / hosts.hostCount()));
    }
  }

  /** Uses ports below the ephemeral range, which no connection takes while a client is down. */
  private void selectLoopbackPorts(int clientCount) {
    int port = ThreadLocalRandom.current().nextInt(20_000, 30_000);
    for (; addresses.size() < clientCount; port++) {
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        addresses.add("127.0.0.1:" + port);
      } catch (IOException _) {
        // The port is in use.
      }
    }
  }

  static String formatHost(int index) {
    return "198.19." + index + ".2";
  }

  private static Process holdNamespace(List<String> prefix, String flags) throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(List.of("unshare", flags, "sh", "-c", "echo; exec cat"));
    Process holder = new ProcessBuilder(command).start();
    if (holder.getInputStream().read() < 0) {
      throw new IOException(command + " failed");
    }
    return holder;
  }

  private static List<String> enterNamespace(Process holder) {
    return List.of("nsenter", "-t", "" + holder.pid(), "-U", "-n", "--preserve-credentials");
  }

  private static void runScript(Process holder, List<String> lines) {
    List<String> command = new ArrayList<>(enterNamespace(holder));
    command.addAll(List.of("sh", "-ec", String.join("\n", lines)));
    runProgram(command);
  }
}
