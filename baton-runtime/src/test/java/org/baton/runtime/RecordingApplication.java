package org.baton.runtime;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.baton.api.Application;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.Restart;
import org.baton.api.Snapshot;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.api.View;

/** An application whose state is the list of delivered messages. */
class RecordingApplication implements Application {
  record Delivery(long index, long senderId, long sequence, int payloadHash) {}

  final CompletableFuture<Member> member = new CompletableFuture<>();
  final CompletableFuture<Termination> termination = new CompletableFuture<>();
  final List<SwapRecord> swaps = new CopyOnWriteArrayList<>();
  volatile View view;
  volatile Restart restart;
  volatile boolean calledAfterTermination;
  private final List<Delivery> deliveries = Collections.synchronizedList(new ArrayList<>());

  Member getMember() {
    return member.join();
  }

  List<Delivery> getDeliveries() {
    return List.copyOf(deliveries);
  }

  int getDeliveryCount() {
    return deliveries.size();
  }

  @Override
  public void onMessage(Message message) {
    calledAfterTermination |= termination.isDone();
    deliveries.add(
        new Delivery(
            message.index(),
            message.sender().id(),
            message.sequence(),
            message.payload().hashCode()));
  }

  @Override
  public void onView(View newView) {
    calledAfterTermination |= termination.isDone();
    view = newView;
  }

  @Override
  public void onSwap(SwapRecord swap) {
    swaps.add(swap);
  }

  @Override
  public void onRestart(Restart newRestart) {
    restart = newRestart;
  }

  @Override
  public Snapshot takeSnapshot() {
    List<Delivery> state = getDeliveries();
    return output -> {
      DataOutputStream data = new DataOutputStream(output);
      for (Delivery delivery : state) {
        data.writeLong(delivery.index());
        data.writeLong(delivery.senderId());
        data.writeLong(delivery.sequence());
        data.writeInt(delivery.payloadHash());
      }
    };
  }

  @Override
  public void restore(long index, InputStream snapshot) throws IOException {
    DataInputStream data = new DataInputStream(snapshot);
    for (long i = 0; i < index; i++) {
      deliveries.add(
          new Delivery(data.readLong(), data.readLong(), data.readLong(), data.readInt()));
    }
  }

  @Override
  public void onTerminated(Termination cause) {
    calledAfterTermination |= !termination.complete(cause);
  }
}
