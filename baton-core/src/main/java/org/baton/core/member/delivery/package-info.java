/** Passes the durable part of the stream to the application's callbacks. */
@NullMarked
package org.baton.core.member.delivery;

import org.jspecify.annotations.NullMarked;
