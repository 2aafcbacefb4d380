/** The files of a data directory: their formats, checksums and order of syncs. */
@NullMarked
package org.baton.core.archive.storage;

import org.jspecify.annotations.NullMarked;
