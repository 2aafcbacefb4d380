package org.baton.socket;

import java.net.ProtocolException;
import org.baton.api.Member;
import org.baton.api.MemberStatus;
import org.baton.api.MessageId;
import org.baton.api.Refusal;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.member.send.PipelinedSender;

/** Turns a client's frames into calls of its member. It never waits for the client or the group. */
final class RequestHandler {
  private final Member member;
  private final FrameWriter output;
  private final SnapshotRequests snapshots;
  private final ClientProgress progress;
  private final PendingReplies calls;
  private final PipelinedSender sender;
  private long nextSequence = 1;

  /** {@code nextSequence} was refused, and the client has not used it again. */
  private boolean refused;

  RequestHandler(
      ManagedMember member,
      FrameWriter output,
      SnapshotRequests snapshots,
      ClientProgress progress) {
    this.member = member;
    this.output = output;
    this.snapshots = snapshots;
    this.progress = progress;
    this.calls = new PendingReplies(output);
    sender =
        member.createPipelinedSender(() -> output.reportAccepted(member.getAcceptedSequence()));
  }

  void onFrame(Frame frame) throws ProtocolException {
    switch (frame.type()) {
      case SEND -> onSend(frame);
      case RESOLVE -> onResolve(frame);
      case READ_BARRIER -> onReadBarrier(frame);
      case GET_STATUS -> onGetStatus(frame);
      case SNAPSHOT_CHUNK -> snapshots.onChunk(frame);
      case SNAPSHOT_END -> snapshots.onEnd(frame);
      case SNAPSHOT_FAILED -> snapshots.onFailed(frame);
      case SNAPSHOT_STARTED -> snapshots.onProgress(frame, SnapshotPipe::markStarted);
      case SNAPSHOT_CAPTURED -> snapshots.onProgress(frame, SnapshotPipe::markCaptured);
      case RESTORED -> snapshots.onRestored(frame);
      case CONSUMED -> progress.onConsumed(frame);
      default -> throw new ProtocolException(frame.type() + " is not a request");
    }
  }

  /**
   * A refusal also covers the sends that the client has pipelined behind it. Otherwise they could
   * overtake the refused message, and would get other ids than the client has recorded.
   */
  private void onSend(Frame frame) throws ProtocolException {
    long sequence = frame.getLong();
    if (refused && sequence > nextSequence) {
      return;
    }
    if (sequence != nextSequence) {
      throw new ProtocolException("SEND has sequence " + sequence + ", expected " + nextSequence);
    }
    long result = sender.offer(frame.body());
    if (result < 0) {
      Refusal reason = Refusal.fromCode(result);
      refused = true;
      output.addReply(
          new FrameBuilder(FrameType.REFUSED).putLong(sequence).putString(reason.name()));
    } else {
      refused = false;
      nextSequence++;
    }
  }

  private void onResolve(Frame frame) throws ProtocolException {
    var id = new MessageId(frame.getLong(), frame.getLong());
    frame.requireEnd();
    output.addReply(
        new FrameBuilder(FrameType.RESOLVED)
            .putLong(id.senderId())
            .putLong(id.sequence())
            .putString(member.resolve(id).name()));
  }

  /**
   * The callbacks have queued their frames before the barrier completes, so the reply follows them.
   */
  private void onReadBarrier(Frame frame) throws ProtocolException {
    long requestId = frame.getLong();
    frame.requireEnd();
    calls.replyWhenComplete(
        requestId,
        member.readBarrier(),
        index -> new FrameBuilder(FrameType.BARRIER_PASSED).putLong(requestId).putLong(index));
  }

  private void onGetStatus(Frame frame) throws ProtocolException {
    frame.requireEnd();
    MemberStatus status = member.getStatus();
    output.addReply(
        new FrameBuilder(FrameType.STATUS)
            .putBoolean(status.hasMajority())
            .putLong(status.orderedIndex())
            .putLong(status.archive().durableIndex()));
  }
}
