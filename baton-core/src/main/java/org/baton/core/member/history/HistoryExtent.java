package org.baton.core.member.history;

import org.baton.api.MessagePosition;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.state.Generation;

/**
 * A group's history through all its generations, as far as one member knows it to be durable.
 *
 * @param end the last archived slot of the current generation
 */
public record HistoryExtent(Durability durability, ArchivePosition end) {
  public MessagePosition createPosition(Generation generation, long index) {
    return generation.createPosition(durability.record().groupId(), index);
  }
}
