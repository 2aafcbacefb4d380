package org.baton.core.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.api.SwapRecord;
import org.baton.api.View;
import org.baton.core.archive.storage.ArchiveReader;
import org.baton.core.delivery.CopiedRun;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.state.GroupState;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;

/**
 * An entry of an archive: what the application received for one slot.
 *
 * @param state the state after the slot, if a restart depends on the change
 */
public record ArchivedSlot(
    List<Event> eventsBefore,
    List<CopiedRun> runs,
    List<Event> eventsAfter,
    Optional<GroupState> state) {
  private static final Codec<ArchivedSlot> CODEC = Codec.of(ArchivedSlot.class);

  /** A callback other than a message. */
  public sealed interface Event {}

  record ViewEvent(View view) implements Event {}

  record SwapEvent(SwapRecord swap) implements Event {}

  record RolesEvent(Roles roles) implements Event {}

  private record ArchivedMessage(long index, Peer sender, long sequence, ByteBuffer payload)
      implements Message {}

  static ArchivedSlot copy(ExecutedSlot slot, Optional<GroupState> state) {
    return new ArchivedSlot(
        captureEvents(slot.getEventsBefore()),
        slot.copyRuns(),
        captureEvents(slot.getEventsAfter()),
        state);
  }

  public static ArchivedSlot decode(ArchiveReader.Entry entry) throws IOException {
    byte[] bytes = new byte[entry.payload().remaining()];
    entry.payload().get(entry.payload().position(), bytes);
    try {
      return CODEC.decode(bytes);
    } catch (MalformedMessageException e) {
      throw new IOException("the entry of " + entry.position() + " has an unknown format", e);
    }
  }

  ByteBuffer encode() {
    return ByteBuffer.wrap(CODEC.encode(this));
  }

  boolean isEmpty() {
    return eventsBefore.isEmpty() && runs.isEmpty() && eventsAfter.isEmpty() && state.isEmpty();
  }

  long countMessageBytes() {
    return runs.stream().mapToLong(run -> run.messages().length).sum();
  }

  /** Repeats the callbacks. The first message has the index {@code previousIndex + 1}. */
  public void replayTo(Application application, long previousIndex) {
    eventsBefore.forEach(event -> replayEvent(event, application));
    long index = previousIndex;
    for (CopiedRun run : runs) {
      ByteBuffer bytes = ByteBuffer.wrap(run.messages()).asReadOnlyBuffer();
      for (int i = 0; i < run.messageCount(); i++) {
        int length = bytes.getInt();
        ByteBuffer payload = bytes.slice(bytes.position(), length);
        bytes.position(bytes.position() + length);
        application.onMessage(
            new ArchivedMessage(++index, run.sender(), run.firstSequence() + i, payload));
      }
    }
    eventsAfter.forEach(event -> replayEvent(event, application));
  }

  private static void replayEvent(Event event, Application application) {
    switch (event) {
      case ViewEvent(View view) -> application.onView(view);
      case SwapEvent(SwapRecord swap) -> application.onSwap(swap);
      case RolesEvent(Roles roles) -> application.onRoles(roles);
    }
  }

  private static List<Event> captureEvents(List<Consumer<Application>> callbacks) {
    EventCapture capture = new EventCapture(new ArrayList<>());
    callbacks.forEach(callback -> callback.accept(capture));
    return capture.events();
  }

  private record EventCapture(List<Event> events) implements Application {
    @Override
    public void onMessage(Message message) {
      throw new IllegalStateException("message " + message.index() + " is not an event");
    }

    @Override
    public void onView(View view) {
      events.add(new ViewEvent(view));
    }

    @Override
    public void onSwap(SwapRecord swap) {
      events.add(new SwapEvent(swap));
    }

    @Override
    public void onRoles(Roles roles) {
      events.add(new RolesEvent(roles));
    }
  }
}
