/** What passes between a delegate and its members: the node's log, the stream and the rings. */
@NullMarked
package org.baton.core.node.stream;

import org.jspecify.annotations.NullMarked;
