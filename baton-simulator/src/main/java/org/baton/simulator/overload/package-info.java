/** Runs with the cost model, which demand steady progress during bursts and beside slow hosts. */
@NullMarked
package org.baton.simulator.overload;

import org.jspecify.annotations.NullMarked;
