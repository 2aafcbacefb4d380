/** Hosts with finite CPUs, links and disks, on which the work of a process takes virtual time. */
@NullMarked
package org.baton.simulator.cost;

import org.jspecify.annotations.NullMarked;
