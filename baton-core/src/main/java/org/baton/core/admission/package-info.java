/** How a process enters a group: joining through seeds, and founding. */
@NullMarked
package org.baton.core.admission;

import org.jspecify.annotations.NullMarked;
