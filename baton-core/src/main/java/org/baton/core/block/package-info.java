/** The format of blocks and runs, and their compression. */
@NullMarked
package org.baton.core.block;

import org.jspecify.annotations.NullMarked;
