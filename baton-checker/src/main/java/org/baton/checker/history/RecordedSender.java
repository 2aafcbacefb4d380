package org.baton.checker.history;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.baton.api.NamedSendResult;
import org.baton.api.NamedSender;
import org.baton.checker.history.HistoryEvent.NamedSend.Stage;

/** Records the calls of one {@link NamedSender}, and their results. */
public final class RecordedSender {
  private final NamedSender sender;
  private final long owner;
  private final LongSupplier clock;
  private final Consumer<HistoryEvent> events;

  RecordedSender(
      NamedSender sender, long owner, LongSupplier clock, Consumer<HistoryEvent> events) {
    this.sender = sender;
    this.owner = owner;
    this.clock = clock;
    this.events = events;
  }

  public long getAcceptedNumber() {
    return sender.getAcceptedNumber();
  }

  /** No other send of this number may have the same {@code payload}. */
  public CompletableFuture<NamedSendResult> send(long number, byte[] payload) {
    int payloadHash = new PayloadHasher().hashPayload(ByteBuffer.wrap(payload));
    Consumer<Stage> recordStage =
        stage ->
            events.accept(
                new HistoryEvent.NamedSend(clock.getAsLong(), owner, number, payloadHash, stage));
    recordStage.accept(Stage.STARTED);
    return sender
        .send(number, payload)
        .thenApply(
            result -> {
              recordStage.accept(
                  switch (result) {
                    case NamedSendResult.Accepted _ -> Stage.ACCEPTED;
                    case NamedSendResult.Repeated _ -> Stage.REPEATED;
                    case NamedSendResult.Refused _ -> Stage.REFUSED;
                    case NamedSendResult.Unknown _ -> Stage.UNKNOWN;
                  });
              return result;
            });
  }

  public CompletableFuture<Void> retire() {
    events.accept(new HistoryEvent.RetirementRequested(clock.getAsLong(), sender.getName()));
    return sender.retire();
  }
}
