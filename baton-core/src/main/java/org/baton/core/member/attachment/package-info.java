/** A member's use of its node's memory, and its watch on the delegate. */
@NullMarked
package org.baton.core.member.attachment;

import org.jspecify.annotations.NullMarked;
