package org.baton.blackbox;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.baton.api.Snapshot;
import org.baton.api.View;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.Restored;

/**
 * The application's state: a hash of all deliveries, the number of callbacks, and who has sent its
 * final message.
 */
final class ReplicatedState {
  private static final int MAX_EXTRA_BYTES = 3 << 20;
  private static final int CHUNK_BYTES = 1 << 16;

  private final Set<Long> finishedSenders = ConcurrentHashMap.newKeySet();
  private final long minSnapshotBytes;
  private long hash;
  private long callbackCount;

  ReplicatedState(long minSnapshotBytes) {
    this.minSnapshotBytes = minSnapshotBytes;
  }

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
      for (byte[] chunk : createPadding(hashCopy)) {
        output.write(chunk);
      }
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
    for (byte[] chunk : createPadding(hash)) {
      if (!Arrays.equals(input.readNBytes(chunk.length), chunk)) {
        throw new IOException("the snapshot with the hash " + hash + " has wrong padding");
      }
    }
    if (input.read() >= 0) {
      throw new IOException("the snapshot with the hash " + hash + " continues after its padding");
    }
    return new Restored(index, hash, callbackCount);
  }

  /** Returns incompressible bytes that depend on {@code seed}, generated one chunk at a time. */
  private Iterable<byte[]> createPadding(long seed) {
    return () -> {
      SplittableRandom random = new SplittableRandom(seed);
      // The extra bytes often exceed the part of a snapshot that a member keeps in memory.
      long length = minSnapshotBytes + random.nextInt(MAX_EXTRA_BYTES);
      return Stream.iterate(
              length, remaining -> remaining > 0, remaining -> remaining - CHUNK_BYTES)
          .map(
              remaining -> {
                byte[] chunk = new byte[(int) Math.min(remaining, CHUNK_BYTES)];
                random.nextBytes(chunk);
                return chunk;
              })
          .iterator();
    };
  }
}
