package org.baton.core.state;

import org.baton.api.MessagePosition;

/**
 * Identifies one sequence of slots. The number alone does not: every group starts with 1, and a
 * group that returns to a backup uses its later numbers again.
 *
 * @param founderId the member that started it, or 0 if its archives have a format before 4
 */
public record Generation(long number, long founderId) {
  /** A forced generation outranks any that the missing members may have reached on their own. */
  public static final long MIN_FORCED_STEP = 1000;

  /** Precedes the generation's number in the departure of a member of its predecessor. */
  public static final String DEPARTURE_REASON_PREFIX = "the group restarted as generation ";

  public MessagePosition createPosition(long groupId, long index) {
    return new MessagePosition(groupId, number, founderId, index);
  }

  /** Otherwise only a {@link MemberSample} identifies its history. */
  public boolean hasFounder() {
    return founderId != 0;
  }
}
