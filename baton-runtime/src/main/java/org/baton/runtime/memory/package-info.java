/** Blocks in mapped files, shared by the members of one host. */
@NullMarked
package org.baton.runtime.memory;

import org.jspecify.annotations.NullMarked;
