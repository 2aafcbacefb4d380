package org.baton.blackbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.blackbox.Event.Started;
import org.baton.blackbox.Event.Terminated;

/** The record of one incarnation, or of the driver. */
record History(String name, List<Entry> entries) {
  /** Reads the records in a directory and its subdirectories. */
  static List<History> readDirectory(Path directory) throws IOException {
    List<History> histories = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file :
          files.filter(f -> f.toString().endsWith(Recorder.SUFFIX)).sorted().toList()) {
        histories.add(
            new History(
                directory.relativize(file).toString(),
                Recorder.readLines(file).parallel().map(Entry::parseLine).toList()));
      }
    }
    return histories;
  }

  <T extends Event> List<T> select(Class<T> type) {
    return streamEvents(type).toList();
  }

  <T extends Event> Optional<T> findFirst(Class<T> type) {
    return streamEvents(type).findFirst();
  }

  boolean contains(Class<? extends Event> type) {
    return findFirst(type).isPresent();
  }

  boolean hasLeft() {
    return streamEvents(Terminated.class)
        .anyMatch(e -> e.termination().cause() == Termination.Cause.LEFT);
  }

  /** Returns 0 for the driver, and for a client that was killed before it had a member. */
  long getMemberId() {
    return findFirst(Started.class).map(started -> started.self().id()).orElse(0L);
  }

  static Set<Long> getIds(View view) {
    return view.members().stream().map(Peer::id).collect(Collectors.toSet());
  }

  private <T extends Event> Stream<T> streamEvents(Class<T> type) {
    return entries.stream().map(Entry::event).filter(type::isInstance).map(type::cast);
  }
}
