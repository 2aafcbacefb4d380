package org.baton.simulator.platform;

/**
 * The quality of all links.
 *
 * @param delayNanos the least one-way delay
 * @param jitterNanos the largest uniform addition to that delay
 * @param bytesPerSecond the bandwidth of each member's uplink
 * @param reorderRate the share of frames that are held for up to 200 ms, so that others pass them
 * @param retransmits a frame that meets a blocked link arrives after the heal, as over TCP
 */
public record NetworkConditions(
    long delayNanos,
    long jitterNanos,
    long bytesPerSecond,
    double lossRate,
    double duplicateRate,
    double reorderRate,
    boolean retransmits) {

  /** A healthy 1 Gbit/s network. */
  public static final NetworkConditions CLEAN =
      new NetworkConditions(200_000, 100_000, 125_000_000, 0, 0, 0, true);

  public NetworkConditions withErrorRates(double loss, double duplicate, double reorder) {
    return new NetworkConditions(
        delayNanos, jitterNanos, bytesPerSecond, loss, duplicate, reorder, retransmits);
  }
}
