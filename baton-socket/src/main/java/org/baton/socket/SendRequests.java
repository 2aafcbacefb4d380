package org.baton.socket;

import java.net.ProtocolException;
import java.util.HashMap;
import java.util.Map;
import org.baton.api.NameException;
import org.baton.api.NamedSender;
import org.baton.api.Refusal;
import org.baton.core.member.send.OwnedName;
import org.baton.core.member.send.PipelinedSender;

/**
 * Handles the frames that take one of the member's sequence numbers.
 *
 * <p>A refusal also covers the frames that the client has pipelined behind it. Otherwise they could
 * overtake the refused message, and would get other ids than the client has recorded.
 */
final class SendRequests {
  private record Ownership(OwnedName name, NameReporter reporter) {
    boolean wasOpened() {
      return reporter.isAnswered() && name.wasOpened();
    }
  }

  private final PipelinedSender sender;
  private final FrameWriter output;

  /** The last opening of each name, even a closed one: the client may not know of that yet. */
  private final Map<String, Ownership> ownerships = new HashMap<>();

  private long nextSequence = 1;

  /** {@code nextSequence} was refused, and the client has not used it again. */
  private boolean refused;

  SendRequests(PipelinedSender sender, FrameWriter output) {
    this.sender = sender;
    this.output = output;
  }

  void onSend(Frame frame) throws ProtocolException {
    if (readSequence(frame)) {
      recordResult(sender.offer(frame.body()));
    }
  }

  void onNamedSend(Frame frame) throws ProtocolException {
    boolean isNext = readSequence(frame);
    long number = frame.getLong();
    Ownership ownership = ownerships.get(frame.getString());
    if (number < 1) {
      throw new ProtocolException(
          "SEND_NAMED has number %s, expected 1 to %d"
              .formatted(Long.toUnsignedString(number), Long.MAX_VALUE));
    }
    if (ownership == null) {
      refuseUnopenedName(isNext);
    } else if (isNext && ownership.wasOpened()) {
      recordResult(sender.offer(ownership.name(), number, frame.body()));
    } else {
      ownership.name().recordRefused(number);
      refuseUnopenedName(isNext);
    }
  }

  void onOpenName(Frame frame) throws ProtocolException {
    boolean isNext = readSequence(frame);
    String text = frame.getString();
    frame.requireEnd();
    if (!isNext) {
      return;
    }
    output.requireOpeningCapacity();
    Ownership previous = ownerships.get(text);
    var reporter =
        previous == null ? new NameReporter(output) : previous.reporter().createSuccessor();
    try {
      OwnedName name = sender.createName(text, reporter);
      if (recordResult(sender.openName(name))) {
        reporter.replacePredecessor();
        ownerships.put(text, new Ownership(name, reporter));
      }
      if (ownerships.size() > 2 * NamedSender.MAX_NAME_COUNT) {
        ownerships.values().removeIf(ownership -> ownership.name().isFenced());
      }
    } catch (IllegalArgumentException _) {
      refuse("INVALID_NAME");
    } catch (NameException e) {
      if (e.getReason() == NameException.Reason.LEVEL_TOO_LOW) {
        output.addReply(NameReporter.encodeClosure(text, 0, true, e));
      }
      refuse(e.getReason().name());
    }
  }

  void onRetireName(Frame frame) throws ProtocolException {
    boolean isNext = readSequence(frame);
    Ownership ownership = ownerships.get(frame.getString());
    frame.requireEnd();
    if (ownership == null || !ownership.wasOpened()) {
      refuseUnopenedName(isNext);
    } else if (isNext) {
      recordResult(sender.retireName(ownership.name()));
    }
  }

  void onDiscardRefused(Frame frame) throws ProtocolException {
    frame.requireEnd();
    ownerships.values().forEach(ownership -> ownership.name().discardRefused());
  }

  /** Returns false if {@code frame} is pipelined behind a refused one. */
  private boolean readSequence(Frame frame) throws ProtocolException {
    long sequence = frame.getLong();
    if (sequence != nextSequence && !(refused && sequence > nextSequence)) {
      throw new ProtocolException(
          frame.type() + " has sequence " + sequence + ", expected " + nextSequence);
    }
    return sequence == nextSequence;
  }

  private void refuseUnopenedName(boolean isNext) throws ProtocolException {
    if (isNext) {
      refuse("NAME_NOT_OPEN");
    }
  }

  /** Returns false for a refusal. */
  private boolean recordResult(long result) throws ProtocolException {
    if (result < 0) {
      refuse(Refusal.fromCode(result).name());
      return false;
    }
    refused = false;
    nextSequence++;
    return true;
  }

  private void refuse(String reason) throws ProtocolException {
    refused = true;
    output.addReply(new FrameBuilder(FrameType.REFUSED).putLong(nextSequence).putString(reason));
  }
}
