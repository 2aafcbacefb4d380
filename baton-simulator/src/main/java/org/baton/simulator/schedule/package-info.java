/** Draws the settings, faults and swaps of a run from its seed. */
@NullMarked
package org.baton.simulator.schedule;

import org.jspecify.annotations.NullMarked;
