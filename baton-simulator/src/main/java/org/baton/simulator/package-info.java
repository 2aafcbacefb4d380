/** Runs the production stack on virtual time, under seeded faults. */
@NullMarked
package org.baton.simulator;

import org.jspecify.annotations.NullMarked;
