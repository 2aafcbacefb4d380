package org.baton.core.slot;

import static org.baton.core.system.Checksums.computeChecksum;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.baton.api.Roles;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.spi.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of a node's replicated state after its recent slots. They are equal in every release
 * that supports the state's feature level. Only a slot that changes the state computes one.
 */
public final class StateHashes {
  private static final int MAX_CHANGE_COUNT = 256;
  private static final Codec<GroupState> STATE_CODEC = Codec.of(GroupState.class);
  private static final Codec<Membership> MEMBERSHIP_CODEC = Codec.of(Membership.class);
  private static final Codec<Durability> DURABILITY_CODEC = Codec.of(Durability.class);
  private static final Membership NO_MEMBERS =
      new Membership(
          0, List.of(), List.of(), new Roles(List.of(), List.of()), List.of(), List.of());

  private final TreeMap<Long, Integer> hashesBySlot = new TreeMap<>();
  private @Nullable GroupState state;
  private int membershipHash;
  private int durabilityHash;
  private int hash;
  private long lastSlot;

  /**
   * Records the state after {@code slotIndex}. The two parts that list all members are hashed
   * separately, because a swap changes neither.
   *
   * @param epochIndex the index of the last message before the state's epoch
   */
  public void recordState(long slotIndex, GroupState next, long epochIndex) {
    int level = next.getLevel();
    GroupState previous = state != null && state.getLevel() == level ? state : null;
    if (previous == null || !previous.membership().equals(next.membership())) {
      membershipHash = computeChecksum(MEMBERSHIP_CODEC.encodeAtLevel(next.membership(), level));
    }
    if (previous == null || !previous.durability().equals(next.durability())) {
      durabilityHash =
          next.durability()
              .map(it -> computeChecksum(DURABILITY_CODEC.encodeAtLevel(it, level)))
              .orElse(0);
    }
    byte[] rest = STATE_CODEC.encodeAtLevel(next.withMembers(NO_MEMBERS, Optional.empty()), level);
    hash =
        computeChecksum(
            ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES + rest.length)
                .putInt(membershipHash)
                .putInt(durabilityHash)
                .putLong(epochIndex)
                .put(rest)
                .array());
    state = next;
    lastSlot = slotIndex;
    hashesBySlot.put(slotIndex, hash);
    if (hashesBySlot.size() > MAX_CHANGE_COUNT) {
      hashesBySlot.pollFirstEntry();
    }
  }

  /** The state has not changed up to {@code slotIndex}. */
  public void advanceTo(long slotIndex) {
    lastSlot = slotIndex;
  }

  /** Precedes the state of a snapshot. */
  public void clear() {
    hashesBySlot.clear();
    state = null;
  }

  public long getLastSlot() {
    return lastSlot;
  }

  public int getLastHash() {
    return hash;
  }

  /** Returns the hash after {@code slotIndex}, unless that slot is too old or not executed. */
  public Optional<Integer> findHash(long slotIndex) {
    return Optional.ofNullable(hashesBySlot.floorEntry(slotIndex))
        .filter(_ -> slotIndex <= lastSlot)
        .map(Map.Entry::getValue);
  }
}
