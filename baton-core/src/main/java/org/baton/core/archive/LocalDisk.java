package org.baton.core.archive;

import org.baton.spi.Service;

/** The state of this member's data directory. */
public interface LocalDisk {
  Service<LocalDisk, Service.None, Events> SERVICE =
      Service.of(LocalDisk.class, Service.None.class, Events.class);

  DiskStatus getStatus();

  /** The notifications. */
  interface Events {
    /** The status has changed in a way that the leader may be waiting for. */
    void onDiskStatusChanged();
  }
}
