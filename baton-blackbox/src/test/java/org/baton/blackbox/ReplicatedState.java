package org.baton.blackbox;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.baton.api.Snapshot;
import org.baton.api.View;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.Restored;

/**
 * The application's state: a hash of all deliveries, the number of callbacks, and who has sent its
 * final message.
 */
final class ReplicatedState {
  private static final int MAX_PADDING_BYTES = 3 << 20;

  private final Set<Long> finishedSenders = ConcurrentHashMap.newKeySet();
  private long hash;
  private long callbackCount;

  static long extendHash(long hash, Delivered delivery) {
    long multiplier = 0x9E3779B97F4A7C15L;
    return ((hash * multiplier + delivery.id().senderId()) * multiplier + delivery.id().sequence())
            * multiplier
        + delivery.digest();
  }

  void countCallback() {
    callbackCount++;
  }

  void applyDelivery(Delivered delivery) {
    hash = extendHash(hash, delivery);
    if (delivery.length() == Payloads.FINAL_LENGTH) {
      finishedSenders.add(delivery.id().senderId());
    }
  }

  boolean isRunEnding() {
    return !finishedSenders.isEmpty();
  }

  boolean haveAllFinished(View view) {
    return view.members().stream().allMatch(peer -> finishedSenders.contains(peer.id()));
  }

  Snapshot takeSnapshot() {
    long hashCopy = hash;
    long callbackCountCopy = callbackCount;
    List<Long> senders = List.copyOf(finishedSenders);
    return stream -> {
      DataOutputStream output = new DataOutputStream(stream);
      output.writeLong(hashCopy);
      output.writeLong(callbackCountCopy);
      output.writeInt(senders.size());
      for (long sender : senders) {
        output.writeLong(sender);
      }
      output.write(createPadding(hashCopy));
    };
  }

  /** Throws unless the snapshot is complete and intact. */
  Restored restoreSnapshot(long index, InputStream stream) throws IOException {
    DataInputStream input = new DataInputStream(stream);
    hash = input.readLong();
    callbackCount = input.readLong();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      finishedSenders.add(input.readLong());
    }
    if (!Arrays.equals(input.readAllBytes(), createPadding(hash))) {
      throw new IOException("the snapshot with the hash " + hash + " has wrong padding");
    }
    return new Restored(index, hash, callbackCount);
  }

  /** Makes snapshots span several chunks, and often exceed the part that stays in memory. */
  private static byte[] createPadding(long seed) {
    Random random = new Random(seed);
    byte[] padding = new byte[random.nextInt(MAX_PADDING_BYTES)];
    random.nextBytes(padding);
    return padding;
  }
}
