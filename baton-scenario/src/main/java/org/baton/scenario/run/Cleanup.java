package org.baton.scenario.run;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;

/** Releases resources in reverse order: on close, or when a signal shuts the JVM down first. */
final class Cleanup implements Closeable {
  private final Deque<Closeable> resources = new ArrayDeque<>();
  private final Thread shutdownHook = new Thread(this::releaseResources, "cleanup");

  Cleanup() {
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  synchronized <T extends Closeable> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  Path createTemporaryDirectory() throws IOException {
    Path directory = Files.createTempDirectory("baton-scenario-");
    register(() -> deleteRecursively(directory));
    return directory;
  }

  static void deleteRecursively(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  private synchronized void releaseResources() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (IOException e) {
        System.err.println("cleanup failed: " + e);
      }
    }
  }

  @Override
  public void close() {
    releaseResources();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shuttingDown) {
      // The hook is running, and finds nothing left.
    }
  }
}
