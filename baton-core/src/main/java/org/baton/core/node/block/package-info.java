/** The store that writes, holds and repairs blocks. */
@NullMarked
package org.baton.core.node.block;

import org.jspecify.annotations.NullMarked;
