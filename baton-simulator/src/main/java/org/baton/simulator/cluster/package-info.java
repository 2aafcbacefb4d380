/** A simulated group: its members, load and faults, and the checks that end a run. */
@NullMarked
package org.baton.simulator.cluster;

import org.jspecify.annotations.NullMarked;
