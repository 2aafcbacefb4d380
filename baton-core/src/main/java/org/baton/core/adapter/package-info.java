/** Runs the order modules of SPI 1. */
@NullMarked
package org.baton.core.adapter;

import org.jspecify.annotations.NullMarked;
