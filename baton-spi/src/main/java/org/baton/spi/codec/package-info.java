/** The binary encoding of control messages. */
@NullMarked
package org.baton.spi.codec;

import org.jspecify.annotations.NullMarked;
