/** The built-in swappable modules, which use nothing but the SPI. */
@NullMarked
package org.baton.protocols;

import org.jspecify.annotations.NullMarked;
