/** The service model: what a module is, and how it calls other modules. */
@NullMarked
package org.baton.spi;

import org.jspecify.annotations.NullMarked;
