package org.baton.cli.operator;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.baton.api.Message;
import org.baton.core.storage.record.ArchivedMessages;
import org.baton.core.storage.segment.CorruptFileException;
import org.baton.runtime.disk.FileDisk;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton archive read}. */
@Command(
    name = "read",
    description = {
      "Print archived messages, one a line: index, sender, sequence number and payload.",
      "It stops at the last index that the directory knows to be durable.",
      "The member may be running. With --json, the payload is exact, in Base64."
    },
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The whole range was printed.",
      "1:The output is incomplete: the archive is corrupt, has a gap, ends before --to or before its generation does, or a write failed.",
      "2:Bad input, or the archive no longer has --from.",
      "3:Without --to: the directory has nothing at --from, and no member archives into it."
    })
final class ArchiveReadCommand implements Callable<Integer> {
  private static final int EXIT_NOT_ARCHIVING = 3;

  @Parameters(paramLabel = "DIRECTORY", description = "An archive member's data directory.")
  private Path directory;

  @Option(
      names = "--from",
      paramLabel = "INDEX",
      description =
          "The first index. Default: the oldest, and then the output continues after gaps.")
  private @Nullable Long fromIndex;

  @Option(
      names = "--to",
      paramLabel = "INDEX",
      description = "The last index, inclusive. Default: the last durable one.")
  private @Nullable Long toIndex;

  @Option(
      names = "--generation",
      paramLabel = "NUMBER",
      description = "Read the history from before a restart from disk. Default: the newest.")
  private @Nullable Long generation;

  @Option(
      names = "--unconfirmed",
      description =
          "Also print, marked as unconfirmed, the messages that are not known to be durable. The group may have given their indexes to other messages.")
  private boolean includesUnconfirmed;

  @Mixin private Console console;

  private long nextIndex;

  @Override
  public Integer call() throws IOException {
    long lastIndex = Objects.requireNonNullElse(toIndex, Long.MAX_VALUE);
    try (FileDisk disk = FileDisk.openReadOnly(directory)) {
      // Asked first, so that the last messages of a member that has just stopped are printed.
      boolean isArchiving = disk.isArchiving();
      ArchivedMessages messages = ArchivedMessages.open(disk, Optional.ofNullable(generation));
      long oldestIndex = messages.getFirstIndex();
      nextIndex = fromIndex != null ? fromIndex : oldestIndex;
      if (Math.min(nextIndex, lastIndex) < oldestIndex) {
        throw new IllegalArgumentException(
            "index %d is before %d, the oldest that %s retains"
                .formatted(Math.min(nextIndex, lastIndex), oldestIndex, directory));
      }
      if (lastIndex < nextIndex) {
        throw new IllegalArgumentException("--to " + lastIndex + " is below --from " + nextIndex);
      }
      if (messages.isSuperseded()) {
        console.printError(
            "the group has restarted since this archive ended, and "
                + messages
                    .findRecoveredIndex()
                    .map(
                        index -> "the messages after index " + index + " are in a later generation")
                    .orElse("may have replaced its last messages")
                + "; read a current archive member's directory");
      }
      if (!printRange(messages, lastIndex, new MessagePrinter(console))) {
        return AdminCommand.EXIT_FAILED;
      }
      return reportEnd(messages, isArchiving && !messages.isSuperseded());
    } catch (CorruptFileException | CancellationException e) {
      return reportIncomplete(String.valueOf(e.getMessage()));
    }
  }

  /** {@code isArchiving} tells whether a member appends to the generation that was read. */
  private int reportEnd(ArchivedMessages messages, boolean isArchiving) throws IOException {
    if (toIndex != null) {
      return nextIndex > toIndex
          ? ExitCode.OK
          : reportIncomplete(describeEnd(messages) + ", and --to is " + toIndex);
    }
    Optional<Long> endIndex = messages.findEndIndex();
    if (endIndex.isPresent() && nextIndex <= endIndex.get()) {
      return reportIncomplete(
          describeEnd(messages) + ", and its generation ends at index " + endIndex.get());
    }
    if (isArchiving) {
      return ExitCode.OK;
    }
    boolean isEmptyPoll = fromIndex != null && nextIndex == fromIndex;
    if (isEmptyPoll) {
      nextIndex = Math.min(nextIndex, findEnd(messages));
    }
    console.printError(
        "the output stops before index %d: %s, and the directory no longer archives; read any later messages from a running archive member's directory"
            .formatted(nextIndex, describeEnd(messages)));
    return isEmptyPoll ? EXIT_NOT_ARCHIVING : ExitCode.OK;
  }

  /** Returns the index after the last stored message. */
  private static long findEnd(ArchivedMessages messages) throws IOException {
    AtomicLong end = new AtomicLong(messages.listFirstIndexes().last());
    messages.readWithUnconfirmed(end.get(), Long.MAX_VALUE, (_, _) -> end.incrementAndGet());
    return end.get();
  }

  private String describeEnd(ArchivedMessages messages) throws IOException {
    AtomicBoolean hasNext = new AtomicBoolean();
    if (!includesUnconfirmed) {
      messages.readWithUnconfirmed(nextIndex, nextIndex, (_, _) -> hasNext.set(true));
    }
    return hasNext.get()
        ? "the messages from there on are not known to be durable (--unconfirmed prints them)"
        : "the archive ends there";
  }

  /** Returns false if it has reported missing messages. */
  private boolean printRange(ArchivedMessages messages, long lastIndex, MessagePrinter printer)
      throws IOException {
    for (boolean isComplete = true; ; isComplete = false) {
      try {
        printUpToGap(messages, lastIndex, printer);
        return isComplete;
      } catch (IOException e) {
        Long resumeIndex = messages.listFirstIndexes().higher(nextIndex);
        if (fromIndex != null || resumeIndex == null || resumeIndex > lastIndex) {
          reportIncomplete(String.valueOf(e.getMessage()));
          return false;
        }
        console.printError(
            "the output lacks the indexes %d to %d: %s"
                .formatted(nextIndex, resumeIndex - 1, e.getMessage()));
        nextIndex = resumeIndex;
      }
    }
  }

  private void printUpToGap(ArchivedMessages messages, long lastIndex, MessagePrinter printer)
      throws IOException {
    BiConsumer<Message, Boolean> consumer =
        (message, isConfirmed) -> {
          printer.printMessage(message, !isConfirmed);
          nextIndex = message.index() + 1;
        };
    try (Closeable _ = printer::flush) {
      if (includesUnconfirmed) {
        messages.readWithUnconfirmed(nextIndex, lastIndex, consumer);
      } else {
        messages.read(nextIndex, lastIndex, message -> consumer.accept(message, true));
      }
    } finally {
      nextIndex = console.hasOutputFailed() ? printer.getFailedIndex() : nextIndex;
    }
  }

  private int reportIncomplete(String cause) {
    console.printError("the output stops before index " + nextIndex + ": " + cause);
    return AdminCommand.EXIT_FAILED;
  }
}
