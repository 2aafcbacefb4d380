/** The service framework: it wires modules together and runs their handlers. */
@NullMarked
package org.baton.core.stack;

import org.jspecify.annotations.NullMarked;
