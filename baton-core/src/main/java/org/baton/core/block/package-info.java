/** Blocks: their format, and the store that writes, holds and repairs them. */
@NullMarked
package org.baton.core.block;

import org.jspecify.annotations.NullMarked;
