/** Executes decided slots: exactly-once FIFO delivery, and the sending side that feeds it. */
@NullMarked
package org.baton.core.node.execution;

import org.jspecify.annotations.NullMarked;
