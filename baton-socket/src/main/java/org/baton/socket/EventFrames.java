package org.baton.socket;

import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.api.Restart;
import org.baton.api.View;

/** Writes the callbacks that the clients of members and of subscribers both receive. */
final class EventFrames implements Application {
  private final FrameWriter output;
  private boolean writesPositions;
  private boolean startsBatch = true;
  private String positionPrefix = "";

  EventFrames(FrameWriter output) {
    this.output = output;
  }

  /** Called before the first callback, for a client that knows {@link FrameType#HISTORY}. */
  void enablePositions() {
    writesPositions = true;
  }

  @Override
  public void onMessage(Message message) {
    // A batch lies within one generation.
    if (writesPositions && startsBatch) {
      writeHistory(message.position());
    }
    startsBatch = message.isEndOfBatch();
    output.addMessage(message);
  }

  private void writeHistory(MessagePosition position) {
    String text = position.toString();
    String prefix = text.substring(0, text.lastIndexOf(':') + 1);
    if (!prefix.equals(positionPrefix)) {
      positionPrefix = prefix;
      output.addEvent(new FrameBuilder(FrameType.HISTORY).putString(prefix));
    }
  }

  @Override
  public void onView(View view) {
    var frame = new FrameBuilder(FrameType.VIEW);
    frame.putLong(view.id()).putLong(view.index()).putInt(view.members().size());
    view.members().forEach(frame::putPeer);
    output.addEvent(frame);
  }

  @Override
  public void onRestart(Restart restart) {
    var frame = new FrameBuilder(FrameType.RESTART).putLong(restart.generation());
    output.addEvent(frame.putLong(restart.recoveredIndex()).putBoolean(restart.forced()));
  }

  @Override
  public void onTick(long timestampMicros) {
    output.addEvent(new FrameBuilder(FrameType.TICK).putLong(timestampMicros));
  }
}
