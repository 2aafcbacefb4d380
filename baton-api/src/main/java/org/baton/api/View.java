package org.baton.api;

import java.util.List;

/**
 * The membership of the group.
 *
 * @param id increases with each view, not always by 1
 * @param index the index of the last message delivered before this view
 */
public record View(long id, long index, List<Peer> members) {
  public View {
    members = List.copyOf(members);
  }
}
