/** The application's side of a member: sending, delivery, and the life cycle. */
@NullMarked
package org.baton.core.member;

import org.jspecify.annotations.NullMarked;
