/** The slots of the log, as they are proposed and as they are executed. */
@NullMarked
package org.baton.core.slot;

import org.jspecify.annotations.NullMarked;
