/** Which nodes are slow at the moment, and therefore neither write nor relay. */
@NullMarked
package org.baton.core.leaf;

import org.jspecify.annotations.NullMarked;
