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
    long wakeUpNanos, long frameNanos, double byteNanos, long handshakeNanos, long deliveryNanos) {}
