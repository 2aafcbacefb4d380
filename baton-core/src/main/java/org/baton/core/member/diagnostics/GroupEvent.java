package org.baton.core.member.diagnostics;

import java.util.Optional;
import org.baton.api.SwapRecord;

/** A line of the log about the group, written {@code ageMillis} ago. */
public record GroupEvent(long ageMillis, Kind kind, String text, Optional<SwapRecord> swap) {
  public enum Kind {
    VIEW,
    LEAVE,
    EVICTION,
    ROLES,
    SWAP_PHASE,
    SWAP_COMPLETED,
    SWAP_FAILED,
    /** The group replaced a failed module by itself. */
    ROLLBACK
  }
}
