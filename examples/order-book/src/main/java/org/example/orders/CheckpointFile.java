package org.example.orders;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.baton.api.Checkpoint;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.example.orders.OrderBook.RestingOrder;

/** A gateway's own copy of the book: the position of a message, then the orders after it. */
final class CheckpointFile {
  private static final System.Logger LOG = System.getLogger(CheckpointFile.class.getName());
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

  private final Path file;
  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);
  private long nextSaveNanos = System.nanoTime();

  CheckpointFile(Path file) {
    this.file = file;
  }

  /** Called in the callback for {@code message}. Copies the orders, and writes them later. */
  synchronized void saveIfDue(Message message, Supplier<List<RestingOrder>> orders) {
    if (write.isDone() && System.nanoTime() - nextSaveNanos >= 0) {
      nextSaveNanos = System.nanoTime() + SAVE_INTERVAL.toNanos();
      MessagePosition position = message.position();
      List<RestingOrder> copy = orders.get();
      write = CompletableFuture.runAsync(() -> writeFile(position, copy));
    }
  }

  /** A power loss leaves the previous file or the complete new one. */
  private void writeFile(MessagePosition position, List<RestingOrder> orders) {
    Path temporary = Path.of(file + ".tmp");
    List<String> lines =
        Stream.concat(Stream.of(position.toString()), orders.stream().map(RestingOrder::encode))
            .toList();
    try {
      Files.deleteIfExists(temporary);
      Files.writeString(
          temporary,
          String.join("\n", lines),
          StandardOpenOption.CREATE_NEW,
          StandardOpenOption.SYNC);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot save the checkpoint {0}: {1}", file, e);
    }
  }

  /** {@code loader} gets the encoded orders, if the group continues them. */
  synchronized Optional<Checkpoint> findCheckpoint(Consumer<Stream<String>> loader) {
    try {
      List<String> lines = Files.readAllLines(file, UTF_8);
      MessagePosition position = MessagePosition.parse(lines.isEmpty() ? "" : lines.getFirst());
      return Optional.of(new Checkpoint(position, () -> loader.accept(lines.stream().skip(1))));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException | IllegalArgumentException e) {
      LOG.log(Level.WARNING, "Ignoring the checkpoint {0}: {1}", file, e);
      return Optional.empty();
    }
  }

  /** Waits for a write in progress. */
  synchronized void close() {
    write.join();
  }
}
