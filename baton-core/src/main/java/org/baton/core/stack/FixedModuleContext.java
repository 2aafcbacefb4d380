package org.baton.core.stack;

import java.util.function.UnaryOperator;
import org.baton.spi.ModuleContext;
import org.baton.spi.Service;

/**
 * The context of a fixed module, which may also intercept services. An interceptor receives the
 * handle that passes a call on, and returns the handler that receives the calls instead. The
 * interceptor that was registered last runs first. A call that is passed on keeps its position at
 * the head of the queue. Queries are not intercepted.
 */
public interface FixedModuleContext extends ModuleContext {
  @Override
  <Q> void interceptRequests(Service<Q, ?, ?> service, UnaryOperator<Q> interceptor);

  @Override
  <N> void interceptNotifications(Service<?, ?, N> service, UnaryOperator<N> interceptor);
}
