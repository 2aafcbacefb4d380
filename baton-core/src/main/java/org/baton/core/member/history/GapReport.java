package org.baton.core.member.history;

import java.util.List;
import org.baton.spi.codec.Since;

/**
 * What one member knows about the messages that it lacks.
 *
 * @param unavailability why a directory that no source serves may retain them, or empty
 * @param memberAddresses all members, because a directory may run at a new address
 * @param firstTrimmedIndex the start of the latest range that this member's retention has deleted
 * @param lastTrimmedIndex the end of that range, or 0 if there is none
 */
@Since(3)
public record GapReport(
    String unavailability,
    List<String> memberAddresses,
    long firstTrimmedIndex,
    long lastTrimmedIndex) {
  public static final GapReport EMPTY = new GapReport("", List.of(), 0, 0);

  public boolean hasTrimmed(long index) {
    return firstTrimmedIndex <= index && index <= lastTrimmedIndex;
  }
}
