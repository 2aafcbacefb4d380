/** How a process enters a group, through seeds or by founding it, and learns of its removal. */
@NullMarked
package org.baton.core.member.join;

import org.jspecify.annotations.NullMarked;
