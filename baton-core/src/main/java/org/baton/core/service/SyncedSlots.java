package org.baton.core.service;

import org.baton.spi.Service;

/** The advance of the durable point between two slots, and its announcement to other nodes. */
public interface SyncedSlots {
  Service<SyncedSlots, Service.None, Events> SERVICE =
      Service.of(SyncedSlots.class, Service.None.class, Events.class);

  /** Takes another node's announcement, which may be ahead of this node's execution. */
  void learnSyncedSlot(long slotIndex);

  /** The notifications. */
  interface Events {
    /** The slots up to {@code slotIndex} are durable. This node may not have executed them all. */
    void onSynced(long slotIndex);
  }
}
