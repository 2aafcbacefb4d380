/** Verifies, fetches and loads a swap's modules on each member. */
@NullMarked
package org.baton.core.member.swap;

import org.jspecify.annotations.NullMarked;
