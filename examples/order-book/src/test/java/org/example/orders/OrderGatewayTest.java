package org.example.orders;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.awaitility.Awaitility;
import org.awaitility.Durations;
import org.awaitility.core.ConditionFactory;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.example.orders.Command.Cancel;
import org.example.orders.Command.LimitOrder;
import org.example.orders.Command.Side;
import org.example.orders.OrderBook.RestingOrder;
import org.example.orders.Replica.Execution;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three gateways with TLS and archives, each with a trader that never pauses. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OrderGatewayTest {
  private static final String GROUP = "test";
  private static final int GATEWAY_COUNT = 3;
  private static final ConditionFactory WAIT = Awaitility.await().atMost(Durations.TWO_MINUTES);

  private final List<MemberConfig> configs = new ArrayList<>();
  private final List<OrderGateway> gateways = new CopyOnWriteArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicLong commandCount = new AtomicLong();
  private final AtomicLongArray acceptedCounts = new AtomicLongArray(GATEWAY_COUNT);
  private final Set<Command> acceptedCommands = ConcurrentHashMap.newKeySet();
  private final Set<Command> cancels = ConcurrentHashMap.newKeySet();

  /** The latest execution of each index, on any gateway. */
  private final Map<Long, Execution> executions = new ConcurrentSkipListMap<>();

  private final List<Execution> replacedExecutions = new CopyOnWriteArrayList<>();
  private volatile boolean tradingStopped;
  @TempDir private Path directory;

  @Test
  void booksStayIdenticalAcrossSwapsCrashesAndRejoins() throws Exception {
    Baton.createCredentials(directory, GROUP);
    List<Future<?>> traders = new ArrayList<>();
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      configs.add(createConfig(index));
      if (index == 0) {
        Baton.authorizeFounding(configs.getFirst().dataDirectory().orElseThrow());
      }
      gateways.add(new OrderGateway(configs.get(index), index == 0, this::recordExecution));
      traders.add(executor.submit(createTrader(index)));
      if (index > 0) {
        waitForTrading();
      }
    }

    Future<SwapRecord> swap =
        swapModules(
            ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos"),
            ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "direct"),
            ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim"));
    assertEquals(SwapRecord.State.COMPLETED, swap.get().state());
    waitForTrading();

    // The founder crashes during a swap, which may complete or abort.
    swap = swapModules(ModuleSpec.of(ModuleKind.TOTAL_ORDER, "rotating-sequencer"));
    crashAndRestart(0);
    swap.get();
    assertEquals(List.of(), replacedExecutions);
    assertEquals(
        1, gateways.get(0).getMember().getStatus().counters().get("local_checkpoints_resumed"));

    // A majority crashes. The group restarts from disk, and may reuse indexes that were never
    // accepted. Gateway 2 has to rejoin by itself, and to repeat its pending command.
    long survivorId = gateways.get(2).getMember().getSelf().id();
    crashAndRestart(0, 1);
    assertNotEquals(survivorId, gateways.get(2).getMember().getSelf().id());

    tradingStopped = true;
    for (Future<?> trader : traders) {
      trader.get();
    }
    WAIT.untilAsserted(this::assertBooksMatchTheOutcomes);

    // A read on another gateway sees a confirmed order at once, and an idle group expires it.
    List<RestingOrder> orders = gateways.get(1).listOrders();
    gateways.get(0).submitCommand(Command.parse("sell 1 1000"));
    assertEquals(orders.size() + 1, gateways.get(1).listOrders().size());
    gateways.get(0).submitCommand(Command.parse("sell 1 1001 1"));
    WAIT.until(() -> gateways.get(2).listOrders().size() == orders.size() + 1);
  }

  @AfterEach
  void closeGateways() {
    tradingStopped = true;
    gateways.forEach(OrderGateway::close);
    executor.close();
  }

  /** Compares every book with one that executes the whole history and restores no snapshot. */
  private void assertBooksMatchTheOutcomes() throws InterruptedException {
    var expected = new OrderBook();
    Set<Command> executed = new HashSet<>();
    executions.forEach(
        (index, execution) -> {
          assertEquals(
              expected.executeCommand(index, execution.timeMicros(), execution.command()),
              execution.trades());
          assertTrue(executed.add(execution.command()), () -> "duplicate " + execution);
        });
    assertTrue(executed.containsAll(acceptedCommands));
    assertFalse(expected.listOrders().isEmpty());
    for (OrderGateway gateway : gateways) {
      assertEquals(expected.listOrders(), gateway.listOrders());
    }
  }

  private void recordExecution(Execution execution) {
    Execution previous = executions.put(execution.index(), execution);
    if (previous != null && !previous.equals(execution)) {
      replacedExecutions.add(previous);
    }
  }

  private Callable<Void> createTrader(int index) {
    var random = new Random(index);
    return () -> {
      while (!tradingStopped) {
        Command command = createUniqueCommand(random);
        try {
          gateways.get(index).submitCommand(command);
          acceptedCommands.add(command);
          acceptedCounts.incrementAndGet(index);
        } catch (IllegalStateException e) {
          assertTrue(index != 2, () -> "gateway 2 never crashes, but " + e);
          Thread.sleep(10);
        }
      }
      return null;
    };
  }

  private Command createUniqueCommand(Random random) {
    long number = commandCount.incrementAndGet();
    var cancel = new Cancel(random.nextLong(executions.size() + 1));
    if (number % 5 == 0 && cancels.add(cancel)) {
      return cancel;
    }
    return new LimitOrder(
        random.nextBoolean() ? Side.BUY : Side.SELL, number, random.nextInt(90, 110), 0);
  }

  private void waitForTrading() {
    for (int index = 0; index < gateways.size(); index++) {
      int gatewayIndex = index;
      long expectedCount = acceptedCounts.get(index) + 20;
      WAIT.until(() -> acceptedCounts.get(gatewayIndex) >= expectedCount);
    }
  }

  private Future<SwapRecord> swapModules(ModuleSpec... modules) {
    Credentials operator = Credentials.inDirectory(directory, "operator");
    return gateways.get(2).getMember().swap(operator.sign(GROUP, SwapRequest.of(modules)));
  }

  private void crashAndRestart(int... indexes) {
    for (int index : indexes) {
      gateways.get(index).close();
    }
    for (int index : indexes) {
      gateways.set(index, new OrderGateway(configs.get(index), false, this::recordExecution));
    }
    waitForTrading();
  }

  private MemberConfig createConfig(int index) throws IOException {
    try (var freePort = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      return MemberConfig.builder(GROUP, "127.0.0.1:" + freePort.getLocalPort())
          .seeds(configs.stream().map(MemberConfig::bindAddress).toList())
          .credentials(Credentials.inDirectory(directory, "member"))
          .dataDirectory(directory.resolve("gateway" + index))
          .build();
    }
  }
}
