/** Checks member histories and a fault log against the group's invariants. */
@NullMarked
package org.baton.checker;

import org.jspecify.annotations.NullMarked;
