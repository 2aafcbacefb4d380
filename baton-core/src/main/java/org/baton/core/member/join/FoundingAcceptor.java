package org.baton.core.member.join;

import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.baton.api.Peer;
import org.baton.core.platform.Disk;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.storage.segment.RecordFiles;
import org.baton.core.system.LocalMember;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;

/** Answers founders for a member without a history, each time after its record is synced. */
final class FoundingAcceptor {
  private static final String FILE_NAME = "founding";
  private static final Codec<FoundingRecord> CODEC = Codec.of(FoundingRecord.class);

  private final LocalMember local;
  private final Channel<AdmissionMessage> channel;
  private final DiskQueue diskQueue;
  private final Consumer<String> onFailure;
  private FoundingRecord record = FoundingRecord.EMPTY;
  private boolean isUpdating;

  FoundingAcceptor(
      LocalMember local,
      Clock clock,
      Channel<AdmissionMessage> channel,
      Consumer<String> onFailure) {
    this.local = local;
    this.channel = channel;
    this.diskQueue = new DiskQueue(local.platform(), clock, local.platform().getProtocolExecutor());
    this.onFailure = onFailure;
  }

  boolean hasRecordedFounder() {
    return record.founder().isPresent();
  }

  /** Drops {@code request} during another update. Its sender repeats it. */
  void answerFounder(Peer source, AdmissionMessage.FoundingRequest request) {
    UnaryOperator<FoundingRecord> update =
        current -> current.applyRequest(request, source.equals(local.self()));
    Consumer<FoundingRecord> sendReply =
        updated -> {
          isUpdating = false;
          record = updated;
          channel.send(source, new AdmissionMessage.FoundingReply(request.address(), updated));
        };
    Disk disk = local.platform().getDisk().orElse(null);
    if (disk == null) {
      sendReply.accept(update.apply(record));
    } else if (!isUpdating) {
      isUpdating = true;
      diskQueue.run(
          () -> updateFile(disk, update),
          sendReply,
          cause ->
              onFailure.accept(
                  "cannot update the file '%s' in the data directory %s: %s"
                      .formatted(FILE_NAME, disk, cause)));
    }
  }

  private static FoundingRecord updateFile(Disk disk, UnaryOperator<FoundingRecord> update)
      throws IOException {
    FoundingRecord current =
        RecordFiles.read(disk, FILE_NAME).map(CODEC::decode).orElse(FoundingRecord.EMPTY);
    FoundingRecord updated = update.apply(current);
    if (!updated.equals(current)) {
      RecordFiles.write(disk, FILE_NAME, CODEC.encode(updated));
    }
    return updated;
  }
}
