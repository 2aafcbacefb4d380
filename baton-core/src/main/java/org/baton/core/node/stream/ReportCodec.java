package org.baton.core.node.stream;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.baton.core.service.MemberReport;
import org.baton.spi.codec.Codec;

/**
 * Encodes or decodes the reports of one member. A follower reports every few milliseconds, so the
 * bytes of the unchanged {@link MemberReport.Details} are reused.
 */
public final class ReportCodec {
  private static final Codec<MemberReport.Details> DETAILS_CODEC =
      Codec.of(MemberReport.Details.class);
  private static final int PROGRESS_BYTES = 7 * Long.BYTES + 2;

  private MemberReport.Details details = MemberReport.Details.INITIAL;
  private byte[] detailBytes = DETAILS_CODEC.encode(details);

  public byte[] encode(MemberReport report) {
    if (!report.details().equals(details)) {
      details = report.details();
      detailBytes = DETAILS_CODEC.encode(details);
    }
    return ByteBuffer.allocate(PROGRESS_BYTES + detailBytes.length)
        .putLong(report.consumedSlot())
        .putLong(report.releasedSlot())
        .putLong(report.consumedIndex())
        .putLong(report.snapshotDelayNanos())
        .putLong(report.sendWaitNanos())
        .putLong(report.demand())
        .put((byte) (report.isWaitingForCredit() ? 1 : 0))
        .put((byte) (report.restored() ? 1 : 0))
        .putLong(report.bufferedCount())
        .put(detailBytes)
        .array();
  }

  public MemberReport decode(long memberId, byte[] bytes) {
    if (!Arrays.equals(bytes, PROGRESS_BYTES, bytes.length, detailBytes, 0, detailBytes.length)) {
      detailBytes = Arrays.copyOfRange(bytes, PROGRESS_BYTES, bytes.length);
      details = DETAILS_CODEC.decode(detailBytes);
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    return new MemberReport(
        memberId,
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.get() != 0,
        input.get() != 0,
        details,
        input.getLong());
  }
}
