/** The memory that the members of a node share: a fenced log, and each member's slot. */
@NullMarked
package org.baton.core.memory;

import org.jspecify.annotations.NullMarked;
