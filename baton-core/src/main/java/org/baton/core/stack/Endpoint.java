package org.baton.core.stack;

import org.jspecify.annotations.Nullable;

/** Where a call goes. It is resolved when the call leaves the queue, not when it is made. */
@FunctionalInterface
interface Endpoint {
  /** Returns the handler that runs {@code call} now, or null if the endpoint has taken the call. */
  @Nullable Handler route(Call call);
}
