/** A data directory in memory, with the faults of a real disk. */
@NullMarked
package org.baton.simulator.disk;

import org.jspecify.annotations.NullMarked;
