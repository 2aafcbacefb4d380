/** A platform on virtual time: one event queue, a faulty network, and pausable processes. */
@NullMarked
package org.baton.simulator.platform;

import org.jspecify.annotations.NullMarked;
