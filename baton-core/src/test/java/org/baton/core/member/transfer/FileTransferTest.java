package org.baton.core.member.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.baton.spi.ProtocolModule;
import org.junit.jupiter.api.Test;

/** A download waits for an export that writes no chunk only while the export makes progress. */
final class FileTransferTest {
  private static final byte[] FILE_BYTES = {1, 2, 3};
  private static final Duration EXPORT_DURATION = Duration.ofSeconds(100);

  record FileId(int index) {}

  private record TransferModule(FileTransfer<FileId> transfer) implements ProtocolModule {}

  private final FakeNetwork network = new FakeNetwork(1);
  private final List<InputStream> downloads = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();

  @Test
  void downloadWaitsForAnExportThatMakesProgress() throws IOException {
    startDownload(() -> true);

    network.runFor(EXPORT_DURATION.plusSeconds(1));

    assertThat(failures).isEmpty();
    try (InputStream input = downloads.getFirst()) {
      assertThat(input.readAllBytes()).isEqualTo(FILE_BYTES);
    }
  }

  @Test
  void downloadFailsOneIdleTimeoutAfterTheLastProgress() {
    startDownload(() -> network.getNanos() < SECONDS.toNanos(20));

    network.runFor(Duration.ofSeconds(24));
    assertThat(failures).isEmpty();
    network.runFor(Duration.ofSeconds(2));

    assertThat(failures).singleElement().asString().endsWith("it stopped sending");
  }

  private void startDownload(BooleanSupplier hasProgress) {
    var export = new MonitoredExport(output -> output.write(FILE_BYTES), hasProgress);
    var source = new FakeMember(network);
    installTransfer(source, export)
        .setExportExecutors(
            _ -> Optional.of(task -> source.schedule(EXPORT_DURATION.toNanos(), task)));
    var receiver = new FakeMember(network);
    FileTransfer<FileId> transfer = installTransfer(receiver, export);
    receiver.schedule(
        0,
        () ->
            transfer.download(
                source.self,
                new FileId(0),
                FileTransfer.Priority.FOREGROUND,
                downloads::add,
                failures::add));
  }

  private static FileTransfer<FileId> installTransfer(FakeMember member, MonitoredExport export) {
    return member
        .install(
            context ->
                new TransferModule(
                    new FileTransfer<>(
                        context,
                        member.local,
                        member.getProtocolExecutor(),
                        FileId.class,
                        1,
                        _ -> export)))
        .transfer();
  }
}
