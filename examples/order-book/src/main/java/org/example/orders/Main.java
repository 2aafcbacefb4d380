package org.example.orders;

import java.nio.file.Path;
import java.util.List;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.MemberConfig;
import org.example.orders.Replica.Execution;

/** A gateway that reads commands from standard input. */
final class Main {
  private static final String GROUP = "order-book";

  private Main() {}

  static void main(String[] arguments) throws InterruptedException {
    if (arguments.length < 2) {
      System.err.println("usage: order-book DIRECTORY HOST:PORT [--init | SEED_HOST:PORT ...]");
      System.exit(2);
    }
    List<String> seeds = List.of(arguments).subList(2, arguments.length);
    try {
      if (seeds.equals(List.of("--init"))) {
        initializeGroup(Path.of(arguments[0]), arguments[1]);
      } else {
        runGateway(createConfig(Path.of(arguments[0]), arguments[1], seeds));
      }
    } catch (RuntimeException e) {
      System.err.println("order-book: " + e.getMessage());
      System.exit(1);
    }
  }

  /** A separate run, so that a gateway which has lost its disk never founds a second group. */
  private static void initializeGroup(Path directory, String founderAddress) {
    Baton.createCredentials(directory.resolve("credentials"), GROUP);
    Baton.authorizeFounding(getDataDirectory(directory, founderAddress));
  }

  private static Path getDataDirectory(Path directory, String address) {
    return directory.resolve(address.replace(':', '-'));
  }

  private static MemberConfig createConfig(Path directory, String address, List<String> seeds) {
    return MemberConfig.builder(GROUP, address)
        .seeds(seeds)
        .credentials(Credentials.inDirectory(directory.resolve("credentials"), "member"))
        .dataDirectory(getDataDirectory(directory, address))
        .build();
  }

  private static void runGateway(MemberConfig config) throws InterruptedException {
    try (var gateway = new OrderGateway(config, config.seeds().isEmpty(), Main::printExecution)) {
      printBook(gateway);
      IO.println("commands: buy|sell QUANTITY PRICE [SECONDS], cancel ORDER_ID, book");
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        runCommand(gateway, line.strip());
      }
      gateway.getMember().leave().join();
    }
  }

  private static void runCommand(OrderGateway gateway, String line) throws InterruptedException {
    try {
      if (line.equalsIgnoreCase("book")) {
        printBook(gateway);
      } else if (!line.isEmpty()) {
        gateway.submitCommand(Command.parse(line));
        IO.println("ACCEPTED");
      }
    } catch (IllegalArgumentException e) {
      System.err.println(e.getMessage());
    }
  }

  private static void printBook(OrderGateway gateway) throws InterruptedException {
    IO.println("book " + gateway.listOrders());
  }

  private static void printExecution(Execution execution) {
    IO.println(execution.index() + ": " + execution.command());
    execution.trades().forEach(trade -> IO.println("  " + trade));
  }
}
