/** Holds a member's messages until they have a result. */
@NullMarked
package org.baton.core.member.send;

import org.jspecify.annotations.NullMarked;
