/** Emulates delay, loss and partitions on packets, between one network namespace per member. */
@NullMarked
package org.baton.scenario.network;

import org.jspecify.annotations.NullMarked;
