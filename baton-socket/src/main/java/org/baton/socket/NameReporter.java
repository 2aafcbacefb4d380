package org.baton.socket;

import java.util.concurrent.atomic.AtomicBoolean;
import org.baton.api.NameException;
import org.baton.core.member.send.OwnedName;
import org.jspecify.annotations.Nullable;

/**
 * Reports one opening of a name, and its ownership.
 *
 * <p>The frames identify only the name, and the client's sends belong to its last opening. So an
 * opening that is replaced before its answer reports nothing: the client would take that result for
 * the successor's. It has had no sends.
 */
final class NameReporter implements OwnedName.Listener {
  private final FrameWriter output;
  private final AtomicBoolean isReplaced = new AtomicBoolean();
  private final AtomicBoolean isPredecessorReplaced;

  private volatile boolean isAnswered;

  NameReporter(FrameWriter output) {
    this(output, new AtomicBoolean());
  }

  private NameReporter(FrameWriter output, AtomicBoolean isPredecessorReplaced) {
    this.output = output;
    this.isPredecessorReplaced = isPredecessorReplaced;
  }

  /** Returns the reporter of the connection's next opening of the same name. */
  NameReporter createSuccessor() {
    return new NameReporter(output, isReplaced);
  }

  /** Called once this opening is queued, and not if it is refused. */
  void replacePredecessor() {
    isPredecessorReplaced.set(true);
  }

  boolean isAnswered() {
    return isAnswered;
  }

  @Override
  public void onOpened(OwnedName name) {
    reportChange(
        name,
        new FrameBuilder(FrameType.NAME_OPENED)
            .putString(name.getName())
            .putLong(name.getAcceptedNumber()));
  }

  @Override
  public void onAccepted(OwnedName name) {
    if (isAnswered) {
      output.reportAcceptedNumber(name.getName(), name.getAcceptedNumber());
    }
  }

  @Override
  public void onClosed(OwnedName name, @Nullable NameException failure) {
    reportChange(
        name, encodeClosure(name.getName(), name.getAcceptedNumber(), name.isEndKnown(), failure));
  }

  static FrameBuilder encodeClosure(
      String name, long acceptedNumber, boolean isEndKnown, @Nullable NameException failure) {
    return new FrameBuilder(FrameType.NAME_CLOSED)
        .putString(name)
        .putLong(acceptedNumber)
        .putBoolean(isEndKnown)
        .putString(failure == null ? "RETIRED" : failure.getReason().name())
        .putString(failure == null ? "" : String.valueOf(failure.getMessage()));
  }

  private void reportChange(OwnedName name, FrameBuilder change) {
    // The result can precede the return of the call that has queued the opening.
    replacePredecessor();
    if (isAnswered || !isReplaced.get()) {
      isAnswered = true;
      output.addOwnershipChange(name.getName(), change);
    }
  }
}
