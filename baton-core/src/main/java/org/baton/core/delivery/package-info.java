/** Executes decided slots: exactly-once FIFO delivery, and the sending side that feeds it. */
@NullMarked
package org.baton.core.delivery;

import org.jspecify.annotations.NullMarked;
