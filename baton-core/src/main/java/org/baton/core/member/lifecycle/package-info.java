/** A member's states, from its start to its termination. */
@NullMarked
package org.baton.core.member.lifecycle;

import org.jspecify.annotations.NullMarked;
