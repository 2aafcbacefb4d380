package org.baton.scenario.member;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.baton.api.Application;
import org.baton.api.Checkpoint;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.api.Snapshot;

/** A member's own checkpoint: a position, followed by a snapshot. It outlives the process. */
final class CheckpointFile {
  private final Path file;
  private Application application = _ -> {};
  private volatile boolean isDue;

  CheckpointFile(Path file) {
    this.file = file;
  }

  /** {@code outermost} has the whole state, which includes that of the history's recorder. */
  void setApplication(Application outermost) {
    application = outermost;
  }

  /** Makes the next message save the state. Thread-safe. */
  void requestSave() {
    isDue = true;
  }

  void onMessage(Message message) {
    if (isDue) {
      isDue = false;
      MessagePosition position = message.position();
      Snapshot snapshot = application.takeSnapshot();
      Thread.ofPlatform().name("checkpoint").start(() -> writeFile(position, snapshot));
    }
  }

  private void writeFile(MessagePosition position, Snapshot snapshot) {
    Path temporary = Path.of(file + ".tmp");
    try {
      try (var output =
          new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(temporary)))) {
        output.writeUTF(position.toString());
        snapshot.writeTo(output);
      }
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Optional<Checkpoint> findCheckpoint() {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try (DataInputStream input = openFile()) {
      return Optional.of(new Checkpoint(MessagePosition.parse(input.readUTF()), this::loadState));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void loadState() throws IOException {
    try (DataInputStream input = openFile()) {
      application.restore(MessagePosition.parse(input.readUTF()).index(), input);
    }
  }

  private DataInputStream openFile() throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
  }
}
