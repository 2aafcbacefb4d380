/** Runs the order modules of SPI 1. */
@NullMarked
package org.baton.core.node.adapter;

import org.jspecify.annotations.NullMarked;
