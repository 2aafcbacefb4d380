package org.baton.core.node.flow;

/**
 * Spreads a jump of the pace over time. Backlogged senders would otherwise refill the whole window
 * at once, and it would pass the links, the disks and the applications as one batch, in turn.
 */
final class ReleasePacer {
  /** Lets the window double in about one target delay. */
  private static final int MAX_RATE_FACTOR = 2;

  private long paceIndex;
  private long releasedIndex;

  /** The advance of the pace, decayed with the target delay as its time constant. */
  private double recentCount;

  /** Returns the index up to which senders may release. {@code delayFraction} has elapsed. */
  long advanceIndex(long newPaceIndex, boolean isWindowFilled, double delayFraction) {
    recentCount = recentCount * StrictMath.exp(-delayFraction) + (newPaceIndex - paceIndex);
    paceIndex = newPaceIndex;
    double count = Math.max(recentCount, (double) (paceIndex - releasedIndex));
    long maxIndex = releasedIndex + (long) Math.ceil(MAX_RATE_FACTOR * count * delayFraction);
    releasedIndex = isWindowFilled ? Math.min(paceIndex, maxIndex) : paceIndex;
    return releasedIndex;
  }

  /** Continues from another leader's index. */
  void skipTo(long index) {
    paceIndex = Math.max(paceIndex, index);
    releasedIndex = paceIndex;
  }
}
