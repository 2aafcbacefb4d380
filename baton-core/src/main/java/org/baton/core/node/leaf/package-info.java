/** Which nodes are slow at the moment, and therefore neither write nor relay. */
@NullMarked
package org.baton.core.node.leaf;

import org.jspecify.annotations.NullMarked;
