package org.baton.socket;

import java.net.ProtocolException;
import org.baton.api.Member;
import org.baton.api.MemberStatus;
import org.baton.api.MessageId;
import org.baton.core.assembly.ManagedMember;

/** Turns a client's frames into calls of its member. It never waits for the client or the group. */
final class RequestHandler {
  private final Member member;
  private final FrameWriter output;
  private final SnapshotRequests snapshots;
  private final ClientProgress progress;
  private final PendingReplies calls;
  private final SendRequests sends;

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
    Runnable onAccepted = () -> output.reportAccepted(member.getAcceptedSequence());
    sends = new SendRequests(member.createPipelinedSender(onAccepted), output);
  }

  void onFrame(Frame frame) throws ProtocolException {
    switch (frame.type()) {
      case SEND -> sends.onSend(frame);
      case SEND_NAMED -> sends.onNamedSend(frame);
      case OPEN_NAME -> sends.onOpenName(frame);
      case RETIRE_NAME -> sends.onRetireName(frame);
      case DISCARD_REFUSED -> sends.onDiscardRefused(frame);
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
