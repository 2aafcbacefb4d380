/** Starts a member from its data directory, and restarts a stopped group as a new generation. */
@NullMarked
package org.baton.core.member.restart;

import org.jspecify.annotations.NullMarked;
