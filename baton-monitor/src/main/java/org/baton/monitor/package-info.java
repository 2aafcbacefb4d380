/**
 * Metrics, health probes and a read-only web page for a member. Start with {@link
 * org.baton.monitor.Monitor}.
 */
@NullMarked
package org.baton.monitor;

import org.jspecify.annotations.NullMarked;
