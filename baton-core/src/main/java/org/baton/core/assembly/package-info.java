/** Assembles the node side and the member side into one member, and drives its stacks. */
@NullMarked
package org.baton.core.assembly;

import org.jspecify.annotations.NullMarked;
