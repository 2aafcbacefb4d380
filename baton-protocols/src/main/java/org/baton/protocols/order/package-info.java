/** Total order modules, which pace proposals and route slots, votes and decisions. */
@NullMarked
package org.baton.protocols.order;

import org.jspecify.annotations.NullMarked;
