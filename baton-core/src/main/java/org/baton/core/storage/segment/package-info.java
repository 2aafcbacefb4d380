/** The files of a data directory: segments, snapshots and small records, all with checksums. */
@NullMarked
package org.baton.core.storage.segment;

import org.jspecify.annotations.NullMarked;
