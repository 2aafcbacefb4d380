/** Reads past slots from the group's archives, for lagging members and for new archive members. */
@NullMarked
package org.baton.core.member.history;

import org.jspecify.annotations.NullMarked;
