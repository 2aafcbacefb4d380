/** The send window, its cost model, and the credit that each sender derives from it. */
@NullMarked
package org.baton.core.credit;

import org.jspecify.annotations.NullMarked;
