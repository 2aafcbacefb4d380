package org.baton.blackbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.api.View;
import org.baton.blackbox.Event.Finished;
import org.baton.blackbox.Event.RolesChanged;
import org.baton.blackbox.Event.Started;
import org.baton.blackbox.Event.StatusChanged;
import org.baton.blackbox.Event.Terminated;
import org.baton.blackbox.Event.ViewChanged;
import tools.jackson.core.JacksonException;

/** The driver's handle on one {@link Client} process, with its last reported state. */
final class ClientProcess {
  volatile Peer self;
  volatile View view;
  volatile Roles roles;
  volatile StatusChanged status;
  volatile boolean finished;

  private final Process process;
  private volatile Consumer<Event> listener = _ -> {};

  ClientProcess(List<String> command, Path logFile) throws IOException {
    process =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    Thread.ofPlatform().daemon().start(this::readEvents);
  }

  /** Sends an instruction. The future completes with the next event that matches. */
  CompletableFuture<Event> instruct(Client.Instruction instruction, Predicate<Event> matcher) {
    CompletableFuture<Event> match = new CompletableFuture<>();
    listener =
        event -> {
          if (matcher.test(event)) {
            match.complete(event);
          }
        };
    try {
      Writer input = process.outputWriter(UTF_8);
      input.write(instruction + "\n");
      input.flush();
    } catch (IOException e) {
      match.completeExceptionally(e);
    }
    return match;
  }

  void instruct(Client.Instruction instruction) {
    var _ = instruct(instruction, _ -> false);
  }

  boolean isDelegate() {
    StatusChanged current = status;
    return current != null && current.delegate();
  }

  long getProcessId() {
    return process.pid();
  }

  /** Sends SIGKILL, and returns at once. */
  void killProcess() {
    process.toHandle().destroyForcibly();
  }

  void awaitExit() {
    process.onExit().join();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  String describeState() {
    return isAlive() ? String.valueOf(view) : "exit code " + process.exitValue();
  }

  private void readEvents() {
    process.inputReader(UTF_8).lines().forEach(this::handleLine);
  }

  private void handleLine(String line) {
    Event event;
    try {
      event = Entry.parseLine(line).event();
    } catch (JacksonException _) {
      System.err.println("a client printed: " + line);
      return;
    }
    switch (event) {
      case Started started -> self = started.self();
      case ViewChanged change -> view = change.view();
      case RolesChanged change -> roles = change.roles();
      case StatusChanged change -> status = change;
      case Terminated _ -> {
        view = null;
        status = null;
      }
      case Finished _ -> finished = true;
      default -> {}
    }
    listener.accept(event);
  }
}
