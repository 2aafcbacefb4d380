package org.example.orders;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.baton.api.Application;
import org.baton.api.Checkpoint;
import org.baton.api.Message;
import org.baton.api.Snapshot;
import org.example.orders.OrderBook.RestingOrder;
import org.example.orders.OrderBook.Trade;

/** The book of one incarnation of a member. Only delivered messages and ticks change it. */
final class Replica implements Application {
  /** {@code index} is the command's position in the group's order, and a new order's id. */
  record Execution(long index, long timeMicros, Command command, List<Trade> trades) {}

  private static final System.Logger LOG = System.getLogger(Replica.class.getName());

  private final CheckpointFile checkpoint;
  private final Consumer<Execution> executionListener;
  private OrderBook book = new OrderBook();

  Replica(CheckpointFile checkpoint, Consumer<Execution> executionListener) {
    this.checkpoint = checkpoint;
    this.executionListener = executionListener;
  }

  @Override
  public void onMessage(Message message) {
    Command command;
    try {
      command = Command.parse(UTF_8.decode(message.payload()).toString());
    } catch (IllegalArgumentException _) {
      // Every member delivers this message, so an exception would terminate all of them.
      LOG.log(Level.WARNING, "Ignoring message {0}: it is not a command", message.index());
      return;
    }
    executionListener.accept(executeCommand(message, command));
    checkpoint.saveIfDue(message, this::listOrders);
  }

  /**
   * Orders expire by the group's time, which is equal on all gateways, also while nobody trades.
   */
  @Override
  public synchronized void onTick(long timestampMicros) {
    book.expireOrders(timestampMicros);
  }

  /** Copies the orders now, because Baton writes the snapshot while the book changes. */
  @Override
  public Snapshot takeSnapshot() {
    List<RestingOrder> orders = listOrders();
    return output -> {
      for (RestingOrder order : orders) {
        output.write((order.encode() + "\n").getBytes(UTF_8));
      }
    };
  }

  @Override
  public void restore(long index, InputStream snapshot) {
    replaceBook(new BufferedReader(new InputStreamReader(snapshot, UTF_8)).lines());
  }

  /** Spares a restarted gateway the snapshot: it replays only what followed its checkpoint. */
  @Override
  public Optional<Checkpoint> findCheckpoint() {
    return checkpoint.findCheckpoint(this::replaceBook);
  }

  private synchronized void replaceBook(Stream<String> encodedOrders) {
    book = new OrderBook();
    encodedOrders.map(RestingOrder::parse).forEach(book::addOrder);
  }

  synchronized List<RestingOrder> listOrders() {
    return book.listOrders();
  }

  private synchronized Execution executeCommand(Message message, Command command) {
    long index = message.index();
    long timeMicros = message.timestampMicros();
    return new Execution(
        index, timeMicros, command, book.executeCommand(index, timeMicros, command));
  }
}
