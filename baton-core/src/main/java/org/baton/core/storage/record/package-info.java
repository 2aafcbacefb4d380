/** The records that a data directory stores, and the catalog of its files. */
@NullMarked
package org.baton.core.storage.record;

import org.jspecify.annotations.NullMarked;
