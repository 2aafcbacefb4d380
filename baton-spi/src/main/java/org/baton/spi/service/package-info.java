/** The services that swappable modules provide and require. */
@NullMarked
package org.baton.spi.service;

import org.jspecify.annotations.NullMarked;
