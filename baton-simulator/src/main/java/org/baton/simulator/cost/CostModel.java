package org.baton.simulator.cost;

/**
 * What work costs on a core of speed 1.
 *
 * @param wakeUpNanos for an iteration of the protocol thread's loop
 * @param frameNanos for writing a frame, and again for reading it
 * @param byteNanos likewise, for each of its bytes
 * @param handshakeNanos on each side of a new connection
 * @param deliveryNanos for passing one message to the application
 */
public record CostModel(
    long wakeUpNanos,
    long frameNanos,
    double byteNanos,
    long handshakeNanos,
    long deliveryNanos,
    Memory memory) {
  /**
   * What memory costs the protocol thread.
   *
   * @param writtenByteNanos for each byte that it writes to its node's memory
   * @param allocatedByteNanos for each byte by which it extends that memory
   * @param collectionIntervalBytes of frames and writes, between two garbage collections
   * @param collectionNanos for a collection, which pauses the whole process
   */
  public record Memory(
      double writtenByteNanos,
      double allocatedByteNanos,
      long collectionIntervalBytes,
      long collectionNanos) {
    public static final Memory FREE = new Memory(0, 0, Long.MAX_VALUE, 0);
  }

  public CostModel(
      long wakeUpNanos,
      long frameNanos,
      double byteNanos,
      long handshakeNanos,
      long deliveryNanos) {
    this(wakeUpNanos, frameNanos, byteNanos, handshakeNanos, deliveryNanos, Memory.FREE);
  }
}
