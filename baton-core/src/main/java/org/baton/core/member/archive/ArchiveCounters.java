package org.baton.core.member.archive;

import org.baton.core.system.Counters;

/** Registered before their first use, because an alert sees no increase in a new series. */
record ArchiveCounters(
    Counters.Counter syncs,
    Counters.Counter bytes,
    Counters.Counter snapshots,
    Counters.Counter snapshotFailures,
    Counters.Counter failures) {
  ArchiveCounters(Counters counters) {
    this(
        counters.register("archive_syncs"),
        counters.register("archive_bytes"),
        counters.register("archive_snapshots"),
        counters.register("archive_snapshot_failures"),
        counters.register("archive_failures"));
  }
}
