package org.baton.socket;

import java.net.ProtocolException;
import java.util.HashMap;
import java.util.Map;
import org.baton.api.NameException;
import org.baton.api.NamedSender;
import org.baton.api.Refusal;
import org.baton.core.member.send.OwnedName;
import org.baton.core.member.send.PipelinedSender;
import org.jspecify.annotations.Nullable;

/**
 * Handles the frames that take one of the member's sequence numbers.
 *
 * <p>A refusal also covers the frames that the client has pipelined behind it. Otherwise they could
 * overtake the refused message, and would get other ids than the client has recorded.
 */
final class SendRequests {
  private final PipelinedSender sender;
  private final FrameWriter output;
  private final OwnedName.Listener reporter = new NameReporter();

  /** Includes closed names, because the client may not know of that yet. */
  private final Map<String, OwnedName> names = new HashMap<>();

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
    OwnedName name = findOpenedName(frame.getString());
    if (number < 1) {
      throw new ProtocolException(
          "SEND_NAMED has number %s, expected 1 to %d"
              .formatted(Long.toUnsignedString(number), Long.MAX_VALUE));
    }
    if (name == null) {
      refuseUnopenedName(isNext);
    } else if (isNext) {
      recordResult(sender.offer(name, number, frame.body()));
    } else {
      name.recordRefused(number);
    }
  }

  void onOpenName(Frame frame) throws ProtocolException {
    boolean isNext = readSequence(frame);
    String text = frame.getString();
    frame.requireEnd();
    if (!isNext) {
      return;
    }
    try {
      OwnedName name = sender.createName(text, reporter);
      if (recordResult(sender.openName(name))) {
        names.put(text, name);
      }
      if (names.size() > 2 * NamedSender.MAX_NAME_COUNT) {
        names.values().removeIf(OwnedName::isFenced);
      }
    } catch (IllegalArgumentException _) {
      refuse("INVALID_NAME");
    } catch (NameException e) {
      if (e.getReason() == NameException.Reason.LEVEL_TOO_LOW) {
        output.addReply(encodeClosure(text, 0, true, e));
      }
      refuse(e.getReason().name());
    }
  }

  void onRetireName(Frame frame) throws ProtocolException {
    boolean isNext = readSequence(frame);
    OwnedName name = findOpenedName(frame.getString());
    frame.requireEnd();
    if (name == null) {
      refuseUnopenedName(isNext);
    } else if (isNext) {
      recordResult(sender.retireName(name));
    }
  }

  void onDiscardRefused(Frame frame) throws ProtocolException {
    frame.requireEnd();
    names.values().forEach(OwnedName::discardRefused);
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

  private @Nullable OwnedName findOpenedName(String text) {
    OwnedName name = names.get(text);
    return name != null && name.wasOpened() ? name : null;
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

  private static FrameBuilder encodeClosure(
      String name, long acceptedNumber, boolean isEndKnown, @Nullable NameException failure) {
    return new FrameBuilder(FrameType.NAME_CLOSED)
        .putString(name)
        .putLong(acceptedNumber)
        .putBoolean(isEndKnown)
        .putString(failure == null ? "RETIRED" : failure.getReason().name())
        .putString(failure == null ? "" : String.valueOf(failure.getMessage()));
  }

  private final class NameReporter implements OwnedName.Listener {
    @Override
    public void onOpened(OwnedName name) {
      reportNumber(FrameType.NAME_OPENED, name);
    }

    @Override
    public void onAccepted(OwnedName name) {
      reportNumber(FrameType.NAME_ACCEPTED, name);
    }

    @Override
    public void onClosed(OwnedName name, @Nullable NameException failure) {
      output.addResult(
          encodeClosure(name.getName(), name.getAcceptedNumber(), name.isEndKnown(), failure));
    }

    private void reportNumber(FrameType type, OwnedName name) {
      output.addResult(
          new FrameBuilder(type).putString(name.getName()).putLong(name.getAcceptedNumber()));
    }
  }
}
