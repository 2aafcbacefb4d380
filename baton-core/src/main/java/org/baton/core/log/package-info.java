/** The replicated log of slots: proposals, votes, decisions, rounds and repair. */
@NullMarked
package org.baton.core.log;

import org.jspecify.annotations.NullMarked;
