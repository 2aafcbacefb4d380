/** The input and the output of an order module, live or in a trial. */
@NullMarked
package org.baton.core.order;

import org.jspecify.annotations.NullMarked;
