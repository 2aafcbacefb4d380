/** Copies the order module's output into the log, and enforces the ordering deadline. */
@NullMarked
package org.baton.core.endorser;

import org.jspecify.annotations.NullMarked;
