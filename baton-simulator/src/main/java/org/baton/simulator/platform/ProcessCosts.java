package org.baton.simulator.platform;

import java.util.function.Consumer;
import org.baton.api.Peer;

/**
 * The virtual time that the work of one process takes. Each {@code charge} method gets the time at
 * which a thread starts the work, and returns when it is done. By default, work is free.
 */
public interface ProcessCosts {
  ProcessCosts NONE = new ProcessCosts() {};

  /** One iteration of the protocol thread's loop. */
  default long chargeWakeUp(long startNanos) {
    return startNanos;
  }

  /** The protocol thread writes or reads {@code frame}. */
  default long chargeFrame(Frame frame, long startNanos) {
    return startNanos;
  }

  /** The protocol thread writes to its node's memory, or allocates more of it. */
  default long chargeMemory(long writtenBytes, long allocatedBytes, long startNanos) {
    return startNanos;
  }

  /** A worker compresses or decompresses {@code byteCount} bytes. */
  default long chargeCodecTask(int byteCount, long startNanos) {
    return startNanos;
  }

  /** Returns the first time from {@code startNanos} at which the host runs. */
  default long findRunnableNanos(long startNanos) {
    return startNanos;
  }

  /** The delivery thread passes one message to the application. */
  default long chargeDelivery(long startNanos) {
    return startNanos;
  }

  /** Passes {@code frame} to {@code network} once the links of both hosts have carried it. */
  default void transmitFrame(Frame frame, Consumer<Frame> network) {
    network.accept(frame);
  }

  /** {@code frame} waits in this process's socket until {@link #onFrameRead}. */
  default void onFrameArrived(Frame frame) {}

  default void onFrameRead(Frame frame) {}

  default void openConnections(Peer peer) {}

  default void closeConnections(Peer peer) {}

  default void discardBulkFrames(Peer peer, long maxAgeNanos) {}

  default void onProcessEnded() {}

  /** Runs {@code action} once the disk has taken what the calling task wrote. */
  default void runAfterWrites(Runnable action) {
    action.run();
  }
}
