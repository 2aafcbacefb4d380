package org.baton.core.state;

/**
 * How much of the log an archive holds, in terms of what a restart must not lose. Both numbers only
 * grow along the log.
 *
 * @param index the last message
 * @param installationId see {@link Deployment#getLastInstallationId}
 */
public record SyncPoint(long index, long installationId) implements Comparable<SyncPoint> {
  /** The point of a member without a complete archive. */
  public static final SyncPoint NONE = new SyncPoint(-1, -1);

  public static SyncPoint of(long index, GroupState state) {
    return new SyncPoint(index, state.deployment().getLastInstallationId());
  }

  public boolean includes(SyncPoint other) {
    return index >= other.index && installationId >= other.installationId;
  }

  public SyncPoint max(SyncPoint other) {
    return compareTo(other) >= 0 ? this : other;
  }

  @Override
  public int compareTo(SyncPoint other) {
    return index != other.index
        ? Long.compare(index, other.index)
        : Long.compare(installationId, other.installationId);
  }
}
