/** Assembles the fixed modules into the stack of one member. */
@NullMarked
package org.baton.core;

import org.jspecify.annotations.NullMarked;
