/** The module kit: checks a swappable module against its service's contract. */
@NullMarked
package org.baton.simulator.kit;

import org.jspecify.annotations.NullMarked;
