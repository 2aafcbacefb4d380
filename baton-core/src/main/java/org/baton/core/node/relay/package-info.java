/** The pace of the log's slots, and the routes of slots, votes and decisions. */
@NullMarked
package org.baton.core.node.relay;

import org.jspecify.annotations.NullMarked;
