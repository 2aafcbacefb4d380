/** The replicated log of slots: proposals, votes, decisions, rounds and repair. */
@NullMarked
package org.baton.core.node.log;

import org.jspecify.annotations.NullMarked;
