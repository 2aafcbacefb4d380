package org.baton.core.member.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.spi.ProtocolModule;
import org.junit.jupiter.api.Test;

/** Readers that each request the next file at once share a source that serves two at a time. */
final class UploadQueueTest {
  private static final int MAX_UPLOAD_COUNT = 2;
  private static final Duration PERIOD = Duration.ofSeconds(30);

  record FileId(int index) {}

  private record TransferModule(FileTransfer<FileId> transfer) implements ProtocolModule {}

  private final FakeNetwork network = new FakeNetwork(1);
  private final FakeMember source = new FakeMember(network);
  private final FileTransfer<FileId> sourceTransfer = installTransfer(source);
  private final List<String> failures = new ArrayList<>();

  private final class Reader {
    final FakeMember member = new FakeMember(network);
    final FileTransfer<FileId> transfer = installTransfer(member);
    int fileCount;

    void downloadNextFile() {
      transfer.download(
          source.self,
          new FileId(fileCount),
          FileTransfer.Priority.FOREGROUND,
          _ -> {
            fileCount++;
            downloadNextFile();
          },
          failures::add);
    }
  }

  @Test
  void readersTakeEqualTurnsEvenIfAWaitExceedsTheTimeouts() {
    List<Reader> readers = startReaders(120);

    network.runFor(PERIOD);

    List<Integer> counts = readers.stream().map(it -> it.fileCount).toList();
    assertThat(failures).isEmpty();
    assertThat(Collections.min(counts)).isGreaterThanOrEqualTo(Collections.max(counts) - 1);
    assertThat(Collections.max(counts)).as("files within the limit on uploads").isBetween(2, 5);
  }

  @Test
  void urgentReadersPrecedeTheOthersWithoutStarvingThem() {
    List<Reader> urgent = startReaders(4);
    List<Reader> others = startReaders(20);
    sourceTransfer.setUrgentReceivers(
        peer -> urgent.stream().anyMatch(it -> it.member.self.equals(peer)));

    network.runFor(PERIOD);

    int maxOtherCount = others.stream().mapToInt(it -> it.fileCount).max().orElseThrow();
    assertThat(urgent).allMatch(it -> it.fileCount > 5 * maxOtherCount);
    assertThat(others).allMatch(it -> it.fileCount > 2);
  }

  @Test
  void crashedReadersLoseTheirTurns() {
    List<Reader> readers = startReaders(40);
    network.runFor(Duration.ofMillis(50));
    readers.subList(0, 39).forEach(it -> it.member.crashed = true);

    network.runFor(Duration.ofSeconds(3));

    assertThat(readers.getLast().fileCount).isPositive();
  }

  @Test
  void sourceThatStartsNoExportRefusesItsQueue() {
    List<Reader> readers = startReaders(10);
    network.runFor(Duration.ofSeconds(5));
    sourceTransfer.setExportExecutors(_ -> Optional.empty());

    network.runFor(Duration.ofSeconds(2));
    assertThat(failures).isEmpty();
    network.runFor(Duration.ofSeconds(2));

    assertThat(failures).hasSameSizeAs(readers);
  }

  /** A file takes 100 ms on its reader's link. */
  private List<Reader> startReaders(int readerCount) {
    network.bulkBytesPerSecond = 10_000;
    List<Reader> readers = Stream.generate(Reader::new).limit(readerCount).toList();
    readers.forEach(it -> it.member.schedule(0, it::downloadNextFile));
    return readers;
  }

  private static FileTransfer<FileId> installTransfer(FakeMember member) {
    return member
        .install(
            context ->
                new TransferModule(
                    new FileTransfer<>(
                        context,
                        member.local,
                        member.getProtocolExecutor(),
                        FileId.class,
                        MAX_UPLOAD_COUNT,
                        _ -> output -> output.write(new byte[1000]))))
        .transfer();
  }
}
