package org.baton.checker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.IntStream;
import org.baton.api.Refusal;
import org.baton.checker.Checker;
import org.baton.checker.Fault;
import org.baton.checker.FaultLog;
import org.baton.checker.InvariantResult;
import org.baton.checker.TimeSpan;
import org.baton.checker.fixture.ScriptedGroup;
import org.baton.checker.fixture.ScriptedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  private static final int READY_COUNT = 200_000;

  @TempDir Path directory;

  /** Sends and delivers until it is killed, or for at most 50 million messages. */
  static final class Writer {
    private Writer() {}

    public static void main(String[] arguments) throws IOException {
      ScriptedGroup group = createGroup(Path.of(arguments[0]));
      while (group.lastIndex < 50_000_000) {
        group.multicast(group.get(0), 0);
        if (group.lastIndex == READY_COUNT) {
          System.out.println("ready");
        }
      }
    }
  }

  private static ScriptedGroup createGroup(Path file) throws IOException {
    FileHistorySink sink = new FileHistorySink(file);
    return new ScriptedGroup(1, (_, _) -> sink);
  }

  @Test
  void historyIsCompleteAndConsistentAfterSigkill() throws Exception {
    Path file = directory.resolve("killed.history");
    Process writer =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Writer.class.getName(),
                file.toString())
            .start();
    try {
      assertThat(writer.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("ready");
    } finally {
      writer.destroyForcibly().waitFor();
    }

    History history = FileHistorySink.readHistory(file).orElseThrow();
    long lastIndex = history.getDeliveries().getLastIndex();
    LongSummaryStatistics sends = new LongSummaryStatistics();
    history.getSends().forEachSend(send -> sends.accept(send.result()));
    assertThat(lastIndex).isGreaterThanOrEqualTo(READY_COUNT);
    assertThat(sends.getCount()).isBetween(lastIndex, lastIndex + 1);
    long startNanos = history.getStartNanos();
    FaultLog faultLog =
        new FaultLog(
            startNanos,
            startNanos + TimeSpan.SECOND,
            List.of(Fault.of(startNanos + TimeSpan.SECOND / 2, Fault.Kind.KILL, 0)));
    assertThat(Checker.check(List.of(history), faultLog).values())
        .allMatch(InvariantResult::passed);
  }

  @Test
  void concurrentSendsAreAllRecorded() {
    MemoryHistorySink sink = new MemoryHistorySink();
    ScriptedMember member = new ScriptedMember(0, 1, sink, () -> 0);
    member.refusal = Refusal.BACKPRESSURE;
    IntStream.range(0, 100_000)
        .parallel()
        .forEach(i -> member.recorder.offer(ByteBuffer.allocate(i % 100)));
    LongSummaryStatistics sizes = new LongSummaryStatistics();
    sink.readHistory()
        .getSends()
        .forEachSend(send -> sizes.accept(send.result() < 0 ? send.payloadBytes() : -1));
    assertThat(sizes.getCount()).isEqualTo(100_000);
    assertThat(sizes.getSum()).isEqualTo(1000 * 4950);
  }

  @Test
  void payloadHashDoesNotDependOnTheKindOfBuffer() {
    byte[] bytes = new byte[10_000];
    new Random(1).nextBytes(bytes);
    ByteBuffer heap = ByteBuffer.wrap(bytes).position(7);
    ByteBuffer direct = ByteBuffer.allocateDirect(bytes.length).put(bytes).position(7);
    PayloadHasher hasher = new PayloadHasher();
    int expected = hasher.hashPayload(heap);
    assertThat(List.of(heap.asReadOnlyBuffer(), direct, direct.asReadOnlyBuffer()))
        .allSatisfy(
            buffer -> {
              assertThat(hasher.hashPayload(buffer)).isEqualTo(expected);
              assertThat(buffer.position()).isEqualTo(7);
            });
  }

  @Test
  void emptyFileHasNoHistory() throws IOException {
    assertThat(FileHistorySink.readHistory(Files.createFile(directory.resolve("empty")))).isEmpty();
  }

  @Test
  void truncatedOrForeignFileIsRejected() throws IOException {
    Path file = directory.resolve("complete");
    createGroup(file).runTraffic(100, 1);
    byte[] content = Files.readAllBytes(file);
    Path truncated =
        Files.write(directory.resolve("truncated"), Arrays.copyOf(content, content.length - 1));
    assertThatThrownBy(() -> FileHistorySink.readHistory(truncated))
        .hasMessageContaining("is truncated");
    content[7]++;
    Path foreign = Files.write(directory.resolve("foreign"), content);
    assertThatThrownBy(() -> FileHistorySink.readHistory(foreign))
        .hasMessageContaining("format version 2");
  }
}
