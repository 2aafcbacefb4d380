/** Both ends of a subscription. The runtime and the simulator supply connections and threads. */
@NullMarked
package org.baton.subscriber;

import org.jspecify.annotations.NullMarked;
