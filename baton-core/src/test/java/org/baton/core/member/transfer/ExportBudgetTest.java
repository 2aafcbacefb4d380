package org.baton.core.member.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.BiConsumer;
import org.baton.core.stack.FixedModuleContext;
import org.baton.spi.ProtocolModule;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many readers download from one source whose reads are slow, and retry after each failure. */
final class ExportBudgetTest {
  private static final int MAX_UPLOAD_COUNT = 3;
  private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final Duration PERIOD = Duration.ofSeconds(30);

  record FileId(int index) {}

  private record TransferModule(FileTransfer<FileId> transfer) implements ProtocolModule {}

  private final FakeNetwork network = new FakeNetwork(1);
  private final FakeMember source = new FakeMember(network);
  private int lastFileIndex;
  private int downloadCount;

  /** Up to 1.5 s, nearly every read completes a download. Of slower ones, some do. */
  @ParameterizedTest
  @CsvSource({"50, 100, 290", "50, 500, 57", "8, 700, 40", "50, 1500, 18", "50, 4000, 2"})
  void slowSourceKeepsCompletingDownloads(int readerCount, int readMillis, int minDownloadCount) {
    source.backgroundDelayNanos = MILLISECONDS.toNanos(readMillis);
    installTransfer(
        source,
        (context, transfer) -> {
          var budget = new ExportBudget(context, source, source.getProtocolExecutor());
          transfer.setExportExecutors(_ -> budget.findExecutor());
        });
    for (int index = 0; index < readerCount; index++) {
      var reader = new FakeMember(network);
      scheduleDownload(reader, installTransfer(reader, (_, _) -> {}));
    }
    network.runFor(PERIOD);
    downloadCount = 0;

    network.runFor(PERIOD);

    assertThat(downloadCount).isGreaterThanOrEqualTo(minDownloadCount);
  }

  private void scheduleDownload(FakeMember reader, FileTransfer<FileId> transfer) {
    reader.schedule(
        network.random.nextLong(MAX_RETRY_DELAY_NANOS),
        () ->
            transfer.download(
                source.self,
                new FileId(++lastFileIndex),
                FileTransfer.Priority.FOREGROUND,
                _ -> {
                  downloadCount++;
                  scheduleDownload(reader, transfer);
                },
                _ -> scheduleDownload(reader, transfer)));
  }

  private static FileTransfer<FileId> installTransfer(
      FakeMember member, BiConsumer<FixedModuleContext, FileTransfer<FileId>> setUp) {
    return member
        .install(
            context -> {
              var transfer =
                  new FileTransfer<>(
                      context,
                      member.local,
                      member.getProtocolExecutor(),
                      FileId.class,
                      MAX_UPLOAD_COUNT,
                      _ -> output -> output.write(1));
              setUp.accept(context, transfer);
              return new TransferModule(transfer);
            })
        .transfer();
  }
}
